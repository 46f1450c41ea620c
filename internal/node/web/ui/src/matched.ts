// Marks the words of a search in a record's text. It only guides the eye: the nodes decide what matches.
import { type Child, h } from "./dom";

const word = /[\p{Script=Han}\p{Script=Hiragana}]|[\p{L}\p{N}\p{M}]+/gu;
/** How much of a text stands before its first match. */
const leadIn = 24;

const fold = (text: string): string => text.normalize("NFKD").toLowerCase().replace(/\p{M}/gu, "");

/** Cuts off the commonest English endings, which is near enough to the nodes' stemmer. */
const root = (folded: string): string =>
  folded
    .replace(/(?<=...)(ies|ied|ings?|ed|es|(?<!s)s)$/, "")
    .replace(/(?<=...)[ey]$/, "")
    .replace(/(.)\1$/, "$1");

/** A word of a search, with the star that makes it a prefix. */
const searchedWord = new RegExp(`(?:${word.source})\\*?`, "gu");

type Phrase = string[];

/** The phrases of a search as it is sent, without those that must not occur. */
function phrasesOf(q: string): Phrase[] {
  const [phrases, negated] = [new Array<Phrase>(), [false]];
  let not = false;
  for (const [term] of q.matchAll(/"[^"]*"|[()-]|[^\s(),"]+/g)) {
    const unwanted: boolean = negated.at(-1) !== not;
    if (term === "(") negated.push(unwanted);
    else if (term === ")") negated.length = Math.max(negated.length - 1, 1);
    else if (!unwanted && !/^(AND|OR|NOT|-)$/.test(term)) {
      phrases.push(fold(term).match(searchedWord) ?? []);
    }
    not = (term === "NOT" || term === "-") && !not;
  }
  return phrases.filter((words) => words.length > 0);
}

export class Marker {
  private phrases: Phrase[];

  constructor(
    q = "",
    private stem = false,
  ) {
    this.phrases = phrasesOf(q);
  }

  /** Where the phrases stand in a text, in order. */
  private find(text: string): [from: number, to: number][] {
    if (this.phrases.length === 0) return [];
    const words = [...text.matchAll(word)];
    const folded = words.map(([text]) => fold(text));
    const found: [number, number][] = [];
    for (let at = 0; at < words.length; at++) {
      const length = Math.max(...this.phrases.map((p) => (this.standsAt(p, folded, at) ? p.length : 0)));
      if (length === 0) continue;
      const [first, last] = [words[at], words[(at += length - 1)]];
      found.push([first.index, last.index + last[0].length]);
    }
    return found;
  }

  private standsAt(words: Phrase, text: string[], at: number): boolean {
    return words.every((wanted, i) => {
      const found = text[at + i] ?? "";
      if (wanted.endsWith("*")) return found.startsWith(wanted.slice(0, -1));
      return found === wanted || (this.stem && found[0] === wanted[0] && root(found) === root(wanted));
    });
  }

  has(text: string): boolean {
    return this.find(text).length > 0;
  }

  mark(text: string): Child[] {
    let done = 0;
    const parts = this.find(text).flatMap(([from, to]) => [
      text.slice(done, from),
      h("mark", "", text.slice(from, (done = to))),
    ]);
    return [...parts, text.slice(done)];
  }

  /** Like mark, but puts what stands long before the first match in an element that a closed record hides. */
  inContext(text: string): Child[] {
    const first = this.find(text)[0]?.[0] ?? 0;
    if (first <= 1.5 * leadIn) return this.mark(text);
    const cut = Math.min(text.indexOf(" ", first - leadIn) + 1 || first, first);
    return [h("span", "lead-in", h("span", "", text.slice(0, cut))), ...this.mark(text.slice(cut))];
  }
}
