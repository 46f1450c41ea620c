// Saves all the matches of a search as a file.
import * as api from "./api";
import { byId, h } from "./dom";
import { counted, messageOf, number } from "./format";
import type { Conditions } from "./query";

/** A browser holds the whole file in memory. */
const mostRecords = 100_000;
const mostCharacters = 400e6;
const tooMany = "Narrow the search, or use “tidewater export”.";

type Format = "csv" | "geojson";

/** Quotes a cell, and keeps a spreadsheet from running its text as a formula. */
function cell(value: unknown): string {
  if (value === null || value === undefined) return "";
  if (typeof value === "number" || typeof value === "boolean") return `${value}`;
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return `"${/^[=+\-@\t\r]/.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

function csv(items: api.Item[]): string[] {
  const own = ["archive", "id", "longitude", "latitude", "geometry"];
  const names = [...new Set(items.flatMap((item) => Object.keys(item.properties)))];
  const rows = items.map(({ collection, id, geometry, properties }) => {
    const [lon, lat] = geometry?.type === "Point" ? geometry.coordinates : [];
    const values = names.map((name) => (Object.hasOwn(properties, name) ? properties[name] : undefined));
    return [collection, id, lon, lat, lon === undefined ? geometry : undefined, ...values];
  });
  const header = [...own, ...names.map((name) => (own.includes(name) ? `properties.${name}` : name))];
  return ["\ufeff", ...[header, ...rows].map((row) => `${row.map(cell).join()}\r\n`)]; // the mark tells Excel of UTF-8
}

function geojson(items: api.Item[], missing: Set<string>): string[] {
  const head = `{"type":"FeatureCollection","missing_archives":${JSON.stringify([...missing])},"features":[\n`;
  return [head, ...items.map((item, i) => (i ? ",\n" : "") + JSON.stringify(item)), "\n]}\n"];
}

async function save(format: Format, body: object, matched: number, signal: AbortSignal): Promise<string> {
  if (matched > mostRecords) throw new Error(`The page saves up to ${number(mostRecords)} records. ${tooMany}`);
  const [items, missing] = [new Array<api.Item>(), new Set<string>()];
  let [token, partial, characters] = ["", false, 0];
  do {
    byId("saving").textContent = `Fetched ${number(items.length)} of ${number(matched)}…`;
    const { features, coverage, links, description } = await api.search({ ...body, limit: 1000, token }, signal);
    if (coverage.status === "refused") throw new Error(description);
    items.push(...features);
    if ((characters += JSON.stringify(features).length) > mostCharacters) {
      throw new Error(`These records are too large for the page to save. ${tooMany}`);
    }
    for (const { archive } of coverage.missing) missing.add(archive);
    partial ||= coverage.status !== "complete";
    token = api.nextToken(links) ?? "";
  } while (token);
  const href = URL.createObjectURL(new Blob(format === "csv" ? csv(items) : geojson(items, missing)));
  h("a", { href, download: `tidewater${partial ? "-partial" : ""}.${format}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  const lacks = missing.size
    ? `it may lack records of ${[...missing].slice(0, 10).join(", ")}`
    : "the roster is in doubt";
  return `Saved ${counted(items.length, "record")}.${partial ? ` The file is partial: ${lacks}.` : ""}`;
}

/** Offers to save a search's matches, until the signal ends the offer. With none, it withdraws the offer. */
export function offerToSave(conditions?: Conditions & { sortby?: string }, matched = 0, signal?: AbortSignal): void {
  const [status, buttons] = [byId("saving"), [...byId("save").querySelectorAll("button")]];
  byId("save").hidden = matched === 0;
  status.textContent = "";
  const enable = (enabled: boolean) => buttons.forEach((button) => (button.disabled = !enabled));
  enable(true);
  for (const button of buttons) {
    button.onclick = async () => {
      enable(false);
      const body = { ...conditions, deadline_ms: api.longestDeadlineMs };
      const told = await save(button.value as Format, body, matched, signal!).catch(
        (e) => `Not saved. ${messageOf(e)}`,
      );
      if (signal!.aborted) return;
      status.textContent = told;
      enable(true);
    };
  }
}
