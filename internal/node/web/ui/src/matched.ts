// Shows the words that the node marked in a record's text.
import { type Child, h } from "./dom";

/** Offsets in code points. */
type Marks = [from: number, to: number][];

export const snippetProperty = "tidewater:snippet";

export interface Snippet {
  property: string;
  text: string;
  marks: Marks;
  title_marks?: Marks;
  more_before?: boolean;
}

/** How much of a text stands before its first match. */
const leadIn = 24;

/** Marks a text, and puts what stands long before the first match in an element that a closed record hides. */
export function inContext(text: string, marks: Marks): Child[] {
  const points = [...text];
  const cut = (from: number, to?: number) => points.slice(from, to).join("");
  const shown = marks.filter(([, to]) => to <= points.length);
  const first = shown[0]?.[0] ?? 0;
  let done = first <= 1.5 * leadIn ? 0 : Math.min(points.indexOf(" ", first - leadIn) + 1 || first, first);
  const lead = done > 0 && h("span", "lead-in", h("span", "", cut(0, done)));
  const parts = shown.flatMap(([from, to]) => [cut(done, from), h("mark", "", cut(from, (done = to)))]);
  return [lead, ...parts, cut(done)];
}

/** Like inContext, for the text that a snippet is from. If that is cut short of the snippet, the snippet stands alone. */
export function within(whole: string, { text, marks, more_before }: Snippet): Child[] {
  const at = whole.indexOf(text);
  if (at < 0) return [more_before && "…", ...inContext(text, marks)];
  const before = [...whole.slice(0, at)].length;
  return inContext(
    whole,
    marks.map(([from, to]) => [before + from, before + to]),
  );
}
