// Saves all the matches of a search as a file.
import * as api from "./api";
import { byId, h } from "./dom";
import { isExactNumber } from "./exact";
import { counted, messageOf, number } from "./format";
import type { Conditions } from "./query";

/** A browser holds the whole file in memory. */
const mostRecords = 100_000;
const mostCharacters = 400e6;
const [largestPage, attempts] = [1000, 3];
const tooMany = "Narrow the search, or use “tidewater export”.";
const overLimit = `The page saves up to ${number(mostRecords)} records. ${tooMany}`;

type Format = "csv" | "geojson";

/** Quotes a cell, and keeps a spreadsheet from running its text as a formula. */
function cell(value: unknown): string {
  if (value === null || value === undefined) return "";
  if (typeof value === "number" || typeof value === "boolean" || isExactNumber(value)) return JSON.stringify(value);
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return `"${/^['\s\p{Cc}]*[=+\-@＝＋－＠]/u.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

function csv(items: api.Item[]): string[] {
  const own = ["archive", "id", "longitude", "latitude", "geometry"];
  const names = [...new Set(items.flatMap((item) => Object.keys(item.properties)))];
  const last = items.some(({ assets }) => Object.keys(assets ?? {}).length > 0) ? ["assets"] : [];
  const rows = items.map(({ collection, id, geometry, properties, assets }) => {
    const [lon, lat, height] = geometry?.type === "Point" ? geometry.coordinates : [];
    const values = names.map((name) => (Object.hasOwn(properties, name) ? properties[name] : undefined));
    return [
      collection,
      id,
      lon,
      lat,
      lon === undefined || height !== undefined ? geometry : undefined,
      ...values,
      ...last.map(() => assets),
    ];
  });
  const header = [
    ...own,
    ...names.map((name) => ([...own, ...last].includes(name) ? `properties.${name}` : name)),
    ...last,
  ];
  return ["\ufeff", ...[header, ...rows].map((row) => `${row.map(cell).join()}\r\n`)]; // the mark tells Excel of UTF-8
}

function geojson(items: api.Item[], partial: boolean, missing: Set<string>): string[] {
  const coverage = JSON.stringify({ status: partial ? "partial" : "complete" }); // a sync of the file goes by this
  const head = `{"type":"FeatureCollection","coverage":${coverage},"missing_archives":${JSON.stringify([...missing])},"features":[\n`;
  return [head, ...items.map((item, i) => (i ? ",\n" : "") + JSON.stringify(item)), "\n]}\n"];
}

/** Asks for a page. If an archive newly goes missing it asks for fewer, since a page of large records may be too much. */
async function nextPage(body: object, limit: number, missing: Set<string>): Promise<[api.Page, limit: number]> {
  for (let attempt = 1; ; attempt++, limit = Math.ceil(limit / 16)) {
    const page = await api.searchExactly({ ...body, limit });
    const { status, missing: lacking } = page.coverage;
    if (attempt === attempts || (status !== "refused" && lacking.every(({ archive }) => missing.has(archive))))
      return [page, limit];
  }
}

async function save(format: Format, body: object, matched: number): Promise<string> {
  if (matched > mostRecords) throw new Error(overLimit);
  const [items, missing] = [new Array<api.Item>(), new Set<string>()];
  let [token, partial, characters, limit] = ["", false, 0, largestPage];
  do {
    byId("saving").textContent = `Fetched ${number(items.length)} of ${number(Math.max(matched, items.length))}…`;
    const [{ features, coverage, links, description }, sufficed] = await nextPage({ ...body, token }, limit, missing);
    limit = Math.min(2 * sufficed, largestPage);
    if (coverage.status === "refused") throw new Error(description);
    items.push(...features);
    if (items.length > mostRecords) throw new Error(overLimit);
    if ((characters += JSON.stringify(features).length) > mostCharacters) {
      throw new Error(`These records are too large for the page to save. ${tooMany}`);
    }
    for (const { archive } of coverage.missing) missing.add(archive);
    partial ||= coverage.status !== "complete";
    token = api.nextToken(links) ?? "";
  } while (token);
  const href = URL.createObjectURL(new Blob(format === "csv" ? csv(items) : geojson(items, partial, missing)));
  h("a", { href, download: `tidewater${partial ? "-partial" : ""}.${format}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  const lacks = missing.size
    ? `it may lack records of ${[...missing].slice(0, 10).join(", ")}`
    : "the roster is in doubt";
  return `Saved ${counted(items.length, "record")}.${partial ? ` The file is partial: ${lacks}.` : ""}`;
}

/** A save is running. It goes on to its end, whatever is searched meanwhile. */
let saving = false;

/** Offers to save a search's matches. With none, it withdraws the offer. */
export function offerToSave(conditions?: Conditions & { sortby?: string }, matched = 0): void {
  const [status, buttons] = [byId("saving"), [...byId("save").querySelectorAll("button")]];
  const setSaving = (running: boolean) => buttons.forEach((button) => (button.disabled = saving = running));
  byId("save").hidden = matched === 0 && !saving;
  if (!saving) status.textContent = "";
  for (const button of buttons) {
    button.hidden = matched === 0;
    button.onclick = async () => {
      setSaving(true);
      const body = { ...conditions, deadline_ms: api.longestDeadlineMs };
      status.textContent = await save(button.value as Format, body, matched).catch((e) => `Not saved. ${messageOf(e)}`);
      setSaving(false);
    };
  }
}
