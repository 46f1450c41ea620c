// Checks the archives that a search names. The API takes an unknown name for an archive with no matches.
import { network } from "./api";
import { FieldError } from "./faults";
import { listOf } from "./query";

const mostSuggestions = 5;

/** Throws unless each name in a field is a member's. */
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
