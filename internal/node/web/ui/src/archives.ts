// The archives that a search names, and those that its records come from.
import { type About, network } from "./api";
import { FieldError } from "./faults";
import { listOf } from "./query";

const mostSuggestions = 5;

/** Throws unless each name in a field is a member's. The API takes an unknown name for an archive with no matches. */
export async function checkArchives(fields: URLSearchParams, field: string): Promise<void> {
  const named = listOf(fields, field).filter((name) => name !== "all");
  if (named.length === 0) return;
  const members = (await network()).members.map(({ archive }) => archive);
  const unknown = named.find((name) => !members.includes(name));
  if (unknown === undefined) return;
  const near = members.filter((name) => name.toLowerCase().includes(unknown.toLowerCase())).slice(0, mostSuggestions);
  const advice = near.length > 0 ? `Try ${near.join(", ")}.` : "Network lists the members.";
  throw new FieldError(field, `No member is named “${unknown}”. ${advice}`);
}

const aboutLastsMs = 60_000;
let held: { at: number; about: Promise<Map<string, About | undefined>> } | undefined;

/** What each archive says of itself, or nothing if the node cannot tell just now. */
export function aboutArchives(): Promise<Map<string, About | undefined>> {
  if (held && Date.now() - held.at < aboutLastsMs) return held.about;
  const about = network().then(
    ({ members }) => new Map(members.map(({ archive, about }) => [archive, about])),
    () => ((held = undefined), new Map<string, About>()),
  );
  held = { at: Date.now(), about };
  return about;
}
