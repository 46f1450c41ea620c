// Saves all the matches of a search as a file.
import * as api from "./api";
import { byId, h } from "./dom";
import { isExactNumber } from "./exact";
import { counted, messageOf, number } from "./format";
import { Pager } from "./pager";
import type { Conditions } from "./query";

/** A browser holds the whole file in memory. */
const mostRecords = 100_000;
const mostCharacters = 400e6;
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
  // A name that already has the prefix gets another, so that no two columns share a name.
  const reserved = (name: string) => [...own, "assets"].includes(name.replace(/^(properties\.)+/, ""));
  const header = [...own, ...names.map((name) => (reserved(name) ? `properties.${name}` : name)), ...last];
  return ["\ufeff", ...[header, ...rows].map((row) => `${row.map(cell).join()}\r\n`)]; // the mark tells Excel of UTF-8
}

function geojson(items: api.Item[], partial: boolean, missing: Set<string>): string[] {
  const coverage = JSON.stringify({ status: partial ? "partial" : "complete" }); // a sync of the file goes by this
  const head = `{"type":"FeatureCollection","coverage":${coverage},"missing_archives":${JSON.stringify([...missing])},"features":[\n`;
  return [head, ...items.map((item, i) => (i ? ",\n" : "") + JSON.stringify(item)), "\n]}\n"];
}

async function save(format: Format, body: object, matched: number, signal: AbortSignal): Promise<string> {
  if (matched > mostRecords) throw new Error(overLimit);
  const [items, pager] = [new Array<api.Item>(), new Pager(body, signal)];
  const { missing } = pager;
  let [token, partial, characters] = ["", false, 0];
  do {
    byId("saving").textContent = `Fetched ${number(items.length)} of ${number(Math.max(matched, items.length))}…`;
    const { features, coverage, links, description } = await pager.page(token);
    if (coverage.status === "refused") throw new Error(description);
    items.push(...features);
    if (items.length > mostRecords) throw new Error(overLimit);
    if ((characters += JSON.stringify(features).length) > mostCharacters) {
      throw new Error(`These records are too large for the page to save. ${tooMany}`);
    }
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

/** Cancels the save that is running, if one is. It goes on whatever is searched meanwhile. */
let running: AbortController | undefined;

/** Offers to save a search's matches. With none, it withdraws the offer. */
export function offerToSave(conditions?: Conditions & { sortby?: string }, matched = 0): void {
  const [status, cancel] = [byId("saving"), byId("cancel-save")];
  const buttons = [...byId("save").querySelectorAll<HTMLButtonElement>("button[value]")];
  const setRunning = (controller?: AbortController) => {
    running = controller;
    cancel.hidden = !running;
    for (const button of buttons) button.disabled = Boolean(running);
  };
  byId("save").hidden = matched === 0 && !running;
  if (!running) status.textContent = "";
  cancel.onclick = () => running?.abort();
  for (const button of buttons) {
    button.hidden = matched === 0;
    button.onclick = async () => {
      const controller = new AbortController();
      const { signal } = controller;
      setRunning(controller);
      const failed = (error: unknown) => `Not saved. ${signal.aborted ? "You cancelled it." : messageOf(error)}`;
      status.textContent = await save(button.value as Format, { ...conditions }, matched, signal).catch(failed);
      setRunning();
    };
  }
}
