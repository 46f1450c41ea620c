// The text of the Filter field, which is CQL2 as text or as JSON. The nodes parse it.
import { queryables } from "./api";

const string = /'(?:\\.|[^'\\])*'/su.source;
const straight = `${string}|` + /"(?:\\.|[^"\\])*"/u.source;
const isJSON = (filter: string): boolean => filter.startsWith("{");

/** Straightens the quotes that a phone has curled around a string. Those inside a string are part of it. */
export function straightened(filter: string): string {
  const curled = /[‘’](.*?)[‘’'](?![\p{L}\p{N}])|[“”](.*?)[“”"]/u.source;
  return filter.replace(new RegExp(`${straight}|${curled}`, "gu"), (whole, single?: string, double?: string) =>
    single !== undefined ? `'${single.replaceAll("'", "''")}'` : double !== undefined ? `"${double}"` : whole,
  );
}

/** The names in a filter that the node has accepted. In text, those are the words that are no keyword or function. */
function namesIn(filter: string): string[] {
  if (isJSON(filter)) return [...filter.matchAll(/"property"\s*:\s*"([^"\\]*)"/g)].map(([, name]) => name);
  const keyword = /^(AND|OR|NOT|IS|NULL|IN|I?LIKE|BETWEEN|TRUE|FALSE|EMPTY|Z)$/i;
  return [
    ...filter.matchAll(
      new RegExp(`${string}|` + /\d[\w.]*|"([^"]*)"|([\p{L}_][\p{L}\p{N}_:.]*)(\s*(?:Z\s*)?\()?/u.source, "gisu"),
    ),
  ].flatMap(([, quoted, word, call]) => quoted ?? (word && !call && !keyword.test(word) ? word : []));
}

/** Warns of a name that no archive lists, so that a mistyped one does not pass for a search with no matches. */
export async function warningOf(filter = ""): Promise<string | undefined> {
  const names = namesIn(filter).filter((name) => !name.startsWith("tidewater:"));
  const listed = names.length > 0 && (await queryables().catch(() => undefined));
  if (!listed) return undefined;
  const unknown = names.map((name) => name.replace(/^properties\./, "")).find((name) => !listed.includes(name));
  if (unknown === undefined) return undefined;
  const near = listed.find((name) => name.toLowerCase() === unknown.toLowerCase());
  return `No archive lists a property named “${unknown}”.${near ? ` Did you mean “${near}”?` : ""}`;
}
