// Turns the fields of the form, which are also those of a link, into a search.
import type { Geometry } from "geojson";
import syntax from "../../../../client/syntax.json";
import type { Box } from "./api";
import { boxIn } from "./area";
import { FieldError } from "./faults";
import { straightened } from "./filter";

// client/plain.go explains these patterns, and uses them as plainWords does.
const anyOf = (alternatives: Record<string, string>): string => Object.values(alternatives).join("|");
const typedTerm = new RegExp(anyOf(syntax.term), "gu");
const foreignSyntax = new RegExp(anyOf(syntax.foreign), "u");
const address = new RegExp(anyOf(syntax.address), "u");
const minus = new RegExp(anyOf(syntax.minus), "u");
const foreignAcross = new RegExp(anyOf(syntax.across), "u");

function plainShape(character: string): string {
  return Object.entries(syntax.shapes).find(([, others]) => others.includes(character))?.[0] ?? character;
}

function refuse(foreign: string): never {
  throw new FieldError(
    "q",
    `“${foreign.trim()}” is not syntax that a search of words has: there are AND, OR, NOT, -word, parentheses, "phrases" and prefix*. ` +
      "To test a property, use the Filter field. To find it as text, put it in double quotes.",
  );
}

/** Quotes each plain word, since words side by side are a phrase to the API, and refuses syntax that the API lacks. */
function plainWords(typed: string): string {
  const text = [...typed].map(plainShape).join("");
  const across = foreignAcross.exec(text.replace(typedTerm, (term) => (term.startsWith('"') ? '""' : term)));
  if (across) refuse(across[0]);
  return text.replace(typedTerm, (term) => {
    if (/^(AND|OR|NOT)$|^"/.test(term)) return term;
    const word = term.replace(minus, "");
    const sign = word === term ? "" : "-";
    if (foreignSyntax.test(word) && !address.test(word)) refuse(term);
    return sign + (word.includes("*") || !/[\p{L}\p{N}]/u.test(word) ? word.replaceAll(",", ".") : `"${word}"`);
  });
}

/** The first or last instant of a year, month or day in UTC. An instant is checked here, since the node would not say which end is wrong. */
function instant(text: string, field: "since" | "until"): string {
  if (text === "") return "..";
  const day = /^(\d{4}-\d\d-\d\d)T([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d+)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$/i.exec(
    text,
  )?.[1];
  const date = new Date(day ?? text);
  if (!/^(?!0000)\d{4}(-\d\d){0,2}$/.test(day ?? text) || !date.toJSON()?.startsWith(day ?? text)) {
    throw new FieldError(field, `“${text}” is not a time such as 2022, 2022-03, 2022-03-15 or 2022-03-15T12:00:00Z.`);
  }
  if (day) return text;
  if (field === "since") return date.toJSON();
  if (text.length === "2022".length) date.setUTCMonth(11, 31);
  if (text.length === "2022-03".length) date.setUTCMonth(date.getUTCMonth() + 1, 0);
  return `${date.toJSON().slice(0, 10)}T23:59:59.999999Z`;
}

/** Cuts a period of the timeline to the dates that were searched, since its first and last bars may reach beyond them. */
export function cutTo(searched: URLSearchParams, since: string, until: string): [since: string, until: string] {
  const inner = (field: "since" | "until", bar: string, sign: number) => {
    const given = searched.get(field)?.trim() ?? "";
    return sign * (Date.parse(instant(given, field)) - Date.parse(instant(bar, field))) > 0 ? given : bar;
  };
  return [inner("since", since, 1), inner("until", until, -1)]; // a blank is no date, and so is never the inner one
}

/** The entries of a field that is a list with commas. One in double quotes may have commas of its own. */
export function listOf(fields: URLSearchParams, name: string): string[] {
  const entries = fields
    .getAll(name)
    .join(",")
    .matchAll(/\s*["“]([^"”]*)["”]\s*(?=,|$)|[^,]+/g);
  return [...entries].map(([whole, quoted]) => quoted ?? whole.trim()).filter(Boolean);
}

/** What a search and an aggregation share. */
export interface Conditions {
  q: string;
  stem: boolean | string[];
  match?: "any";
  synonyms?: true;
  intersects?: Geometry;
  /** A tile, whose matches are those that it counts. */
  centroid_bbox?: Box;
  datetime?: string;
  filter?: string;
  [parameter: string]: unknown;
}

export function conditionsOf(fields: URLSearchParams, area: Geometry | undefined, deadlineMs: number): Conditions {
  const text = (name: string) => fields.get(name)?.trim() ?? "";
  const list = (name: string): string[] => listOf(fields, name);
  const [since, until] = [instant(text("since"), "since"), instant(text("until"), "until")];
  if (Date.parse(since) > Date.parse(until)) throw new FieldError("until", `“${text("until")}” is earlier than Since.`);
  const interval = `${since}/${until}`;
  return {
    q: plainWords(text("q")),
    stem: !fields.has("exact") && (list("stem").length === 0 || list("stem")),
    synonyms: fields.has("synonyms") || undefined,
    match: fields.has("any") ? "any" : undefined,
    [fields.has("within") ? "within" : "intersects"]: area,
    centroid_bbox: boxIn(fields, "tile"),
    datetime: interval === "../.." ? undefined : interval,
    filter: straightened(text("filter")) || undefined,
    instruments: list("instruments"),
    keywords: list("keywords"),
    collections: list("collections"),
    exclude_collections: list("exclude_collections"),
    min_coverage: 0, // a partial answer is shown, and marked
    deadline_ms: deadlineMs,
  };
}

/** The parameters that say which page is wanted. */
export function pageOf(fields: URLSearchParams): { sortby: string; limit: number; token: string } {
  const text = (name: string) => fields.get(name)?.trim() ?? "";
  const usual = fields.has("any") && text("q") ? "relevance" : "newest";
  return { sortby: text("sort") || usual, limit: Number(text("limit") || 25), token: text("token") };
}

/** Says how to write a date that stands bare in a filter. */
export function bareDateIn(filter: string): string | undefined {
  const date = /(?:[<>=]|BETWEEN)\s*(\d{4}-\d\d-\d\d(T[\d:.]+Z)?)/i.exec(filter.replace(/'[^']*'/g, ""));
  return date ? `A time is written as ${date[2] ? "TIMESTAMP" : "DATE"}('${date[1]}').` : undefined;
}

/** Names a likely slip in a search that matches nothing. */
export function slipIn({ q, filter = "" }: Conditions): string | undefined {
  const operator = /"(and|or|not)"/i.exec(q)?.[1];
  if (operator)
    return `“${operator}” was searched for as a word. As an operator it is written ${operator.toUpperCase()}.`;
  const wildcard = /LIKE\s*(?:CASEI\s*\(\s*)?'([^']*[*?][^']*)'/i.exec(filter)?.[1];
  if (wildcard) {
    return `In LIKE, % stands for any text and _ for one character: '${wildcard.replaceAll("*", "%").replaceAll("?", "_")}'.`;
  }
  const quoted = /[<>=]\s*'([-+]?\.?\d[\d.]*)'/.exec(filter)?.[1];
  return quoted && `In quotes, '${quoted}' is text, and matches no number. To compare numbers, write ${quoted}.`;
}
