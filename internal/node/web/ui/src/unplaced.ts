// The records that a search of an area cannot find, since they have no position.
import { type Coverage, post } from "./api";
import { areaFields } from "./area";
import { byId, fill, h } from "./dom";
import { counted } from "./format";
import type { Conditions } from "./query";

interface Total {
  aggregations?: { value: number }[];
  coverage: Coverage;
}

export const clearUnplaced = (): void => fill(byId("unplaced"));

/** Counts them by a request of its own, so that the archives which only that needs do not make the answer partial. */
export async function showUnplaced(
  conditions: Conditions,
  fields: string[][],
  answer: Coverage,
  signal: AbortSignal,
): Promise<void> {
  const filter = conditions.filter ? `(${conditions.filter}) AND geometry IS NULL` : "geometry IS NULL";
  const body = { ...conditions, intersects: undefined, within: undefined, centroid_bbox: undefined, filter };
  const total = await post<Total>("../aggregate?aggregations=total_count", body, signal).catch(() => undefined);
  const records = total?.aggregations?.[0]?.value;
  const whole = total?.coverage.status === "complete";
  if (signal.aborted || (!records && (whole || answer.status !== "complete"))) return;
  const listing = new URLSearchParams(fields);
  for (const name of [...areaFields, "tile", "within"]) listing.delete(name);
  listing.set("filter", filter);
  const count = records
    ? `${whole ? "" : "at least "}${counted(records, "record")}`
    : "not known, since an archive that may hold some is missing";
  fill(byId("unplaced"), `Left out for having no position: ${count}. `, h("a", { href: `#${listing}` }, "List them"));
}
