// Saves all the matches of a search as a file.
import * as api from "./api";
import { changesSince, Copy, readAgain, startOf } from "./catchup";
import { byId, h } from "./dom";
import { isExactNumber } from "./exact";
import { labels } from "./faults";
import { counted, messageOf, number } from "./format";
import { Pager } from "./pager";
import type { Conditions } from "./query";

/** A browser holds the whole file in memory. */
const mostRecords = 100_000;
const mostCharacters = 400e6;
const tooMany = "Narrow the search, or use “tidewater export”.";
const overLimit = `The page saves up to ${number(mostRecords)} records. ${tooMany}`;

type Format = "csv" | "geojson";

/** Quotes a cell, and keeps a spreadsheet from running its text as a formula, even one that cuts it at semicolons. */
function cell(value: unknown): string {
  if (value === null || value === undefined) return "";
  if (typeof value === "number" || typeof value === "boolean" || isExactNumber(value)) return JSON.stringify(value);
  const cut = /[;\t\r\n](?=['"]*[-+@＋－＠]|['" ]*[=＝])/gu;
  const text = typeof value === "string" ? value.replace(cut, "$&'") : JSON.stringify(value).replace(cut, "\\u003b");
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

async function save(
  format: Format,
  body: Conditions,
  matched: number,
  signal: AbortSignal,
  progress: (text: string) => void,
): Promise<string> {
  if (matched > mostRecords) throw new Error(overLimit);
  const [copy, pager] = [new Copy(), new Pager(body, signal)];
  const { missing } = pager;
  let [partial, characters] = [false, 0];
  const tell = () => progress(`Fetched ${number(copy.size)} of ${number(Math.max(matched, copy.size))}…`);
  const take = ({ features, coverage, description }: api.Page, deleted?: api.Name[]): void => {
    if (coverage.status === "refused") throw new Error(description);
    copy.apply(features, deleted);
    if (copy.size > mostRecords) throw new Error(overLimit);
    if ((characters += JSON.stringify(features).length) > mostCharacters) {
      throw new Error(`These records are too large for the page to save. ${tooMany}`);
    }
    tell();
  };
  tell();
  let page = await pager.page("");
  const start = api.nextToken(page.links ?? []) ? await startOf(pager) : undefined; // one page is a snapshot
  if (start) page = await pager.page("");
  for (;;) {
    take(page);
    partial ||= page.coverage.status !== "complete";
    const token = api.nextToken(page.links);
    if (!token) break;
    page = await pager.page(token);
  }
  for await (const changes of start ? changesSince(start, pager, copy) : []) {
    take(changes, changes.deleted);
    partial ||= missing.size > 0 || changes.coverage.roster_in_doubt === true;
  }
  for await (const changes of readAgain(pager, copy)) {
    take(changes, changes.deleted);
    partial ||= changes.coverage.status !== "complete";
  }
  partial ||= missing.size > 0;
  const items = copy.all();
  const href = URL.createObjectURL(new Blob(format === "csv" ? csv(items) : geojson(items, partial, missing)));
  h("a", { href, download: `tidewater${partial ? "-partial" : ""}.${format}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  const lacks = missing.size
    ? `it may lack records of ${[...missing].slice(0, 10).join(", ")}`
    : page.coverage.unconfirmed_since
      ? "this node is cut off, so its records are unconfirmed"
      : "the roster is in doubt";
  return `Saved ${counted(items.length, "record")}.${partial ? ` The file is partial: ${lacks}.` : ""}`;
}

/** The search whose matches can be saved. */
export interface Offer {
  body: Conditions & { sortby?: string };
  matched: number;
  /** The fields of its first page, which tell it from other searches. */
  search: string;
  /** Whether the form has been changed since. */
  edited: () => boolean;
}

let offer: Offer | undefined;
/** The latest save. It goes on whatever is searched meanwhile, and a failure stays in sight until the next. */
let latest: { search: string; state: "running" | "ended" | "failed"; text: string } | undefined;

function report(search: string, state: NonNullable<typeof latest>["state"], text: string): void {
  latest = { search, state, text };
  show();
}

/** What tells a search from another, to follow the word "search". */
function described(search = ""): string {
  const fields = new URLSearchParams(search);
  const [words, switches] = [
    fields.get("q"),
    {
      exact: "exact forms",
      within: "wholly inside",
      bbox: "a drawn box",
      polygon: "a drawn polygon",
      tile: "one tile",
    },
  ];
  const others = [
    ...Object.entries(labels).flatMap(([name, label]) =>
      name !== "q" && fields.get(name) ? `${label} ${fields.get(name)}` : [],
    ),
    ...Object.entries(switches).flatMap(([name, label]) => (fields.has(name) ? label : [])),
  ];
  return (words ? ` for “${words}”` : "") + (others.length > 0 ? ` (${others.join(", ")})` : "");
}

function show(): void {
  const running = latest?.state === "running";
  const whose = latest?.search === offer?.search ? "" : `Your earlier search${described(latest?.search)}: `;
  byId("saving").textContent = latest ? whose + latest.text : "";
  byId("save").hidden = !offer?.matched && !latest;
  byId("cancel-save").hidden = !running;
  for (const button of byId("save").querySelectorAll<HTMLButtonElement>("button[value]")) {
    [button.hidden, button.disabled] = [!offer?.matched, running];
    button.onclick = () => offer && start(button.value as Format, offer);
  }
}

async function start(format: Format, { body, matched, search, edited }: Offer): Promise<void> {
  if (edited()) return report(search, "ended", "Not saved. The form has changed: press Search first.");
  const controller = new AbortController();
  byId("cancel-save").onclick = () => controller.abort();
  try {
    const progress = (text: string) => report(search, "running", text);
    report(search, "ended", await save(format, { ...body }, matched, controller.signal, progress));
  } catch (error) {
    if (controller.signal.aborted) report(search, "ended", "Not saved. You cancelled it.");
    else report(search, "failed", `Not saved. ${messageOf(error)}`);
  }
}

/** Offers to save a search's matches. With none, it withdraws the offer. */
export function offerToSave(next?: Offer): void {
  if (offer && latest?.state === "ended") latest = undefined; // it has been in sight
  offer = next;
  show();
}
