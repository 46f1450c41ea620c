// The records that a search of an area cannot find, since they have no position.
import { type Page, request } from "./api";
import { areaFields } from "./area";
import { byId, fill, h } from "./dom";
import { counted } from "./format";
import type { Conditions } from "./query";

const lacksFootprint = "geometry IS NULL";

export const clearUnplaced = (): void => fill(byId("unplaced"));

/** Counts them by a request of its own, so that the archives which only that needs do not make the answer partial. */
export async function showUnplaced(conditions: Conditions, fields: string[][], signal: AbortSignal): Promise<void> {
  const headers = { "Content-Type": "application/json" };
  const body = JSON.stringify({
    ...conditions,
    unplaced: true,
    limit: 1,
    sortby: "newest",
    fields: { include: ["id"] },
  });
  const page = await request<Page>("../search", { method: "POST", headers, body, signal }).catch(() => undefined);
  if (!page?.numberUnplaced || signal.aborted) return;
  const listing = new URLSearchParams(fields);
  for (const name of [...areaFields, "tile", "within"]) listing.delete(name);
  listing.set("filter", conditions.filter ? `(${conditions.filter}) AND ${lacksFootprint}` : lacksFootprint);
  const count = `${page.coverage.status === "complete" ? "" : "at least "}${counted(page.numberUnplaced, "record")}`;
  fill(byId("unplaced"), `Left out for having no position: ${count}. `, h("a", { href: `#${listing}` }, "List them"));
}
