// One page of records, in the list and on the map.
import type { LatLng } from "leaflet";
import { type About, type Item, itemURL, thumbnailURL } from "./api";
import { byId, type Child, colour, fill, h, painted } from "./dom";
import { day } from "./format";
import { frame, map } from "./map";
import { inContext, type Snippet, snippetProperty, within } from "./matched";
import { type Mark, Overlay } from "./overlay";

/** A record may be 4 MiB. The page shows this much of any one value, and links to the whole. */
const longestText = 2000;
/** It shows this much of the text that has the words of the search. */
const longestScan = 20_000;

const spelt = (value: unknown): string =>
  typeof value === "string" ? value : (JSON.stringify(value ?? undefined) ?? "");

function text(value: unknown): string {
  const whole = spelt(value);
  return whole.length > longestText ? `${whole.slice(0, longestText)}…` : whole;
}

const titleOf = (item: Item) => text(item.properties.title) || item.id;
const tagsOf = (value: unknown, most = 4) => (Array.isArray(value) ? value.slice(0, most).map(text) : []);

function when({ datetime, start_datetime: start, end_datetime: end }: Item["properties"]): string {
  const days = start && end ? [start, end] : [datetime];
  return [...new Set(days.map((instant) => day(text(instant))))].join(" to ");
}

/** The description, unless the node found the words of the search in some other text than the title. */
function context({ properties }: Item, snippet?: Snippet): Child[] {
  if (!snippet?.marks.length || snippet.property === "title") return [text(properties.description)];
  const value = properties[snippet.property];
  const whole = (Array.isArray(value) ? value.map(spelt).join(", ") : spelt(value)).slice(0, longestScan);
  return [snippet.property !== "description" && h("i", "", `${snippet.property}: `), ...within(whole, snippet)];
}

/** What keeps a record from some readers. */
function restrictions({ properties }: Item): string[] {
  const [visibility, embargo] = [text(properties["tidewater:visibility"]), text(properties["tidewater:embargo_until"])];
  return [
    ...(["", "public"].includes(visibility) ? [] : [visibility === "members" ? "members only" : "this archive only"]),
    ...(Date.parse(embargo) > Date.now() ? [`embargo until ${day(embargo)}`] : []),
  ];
}

function picture(item: Item): Child {
  const src = thumbnailURL(item);
  if (!src) return undefined;
  const image = h("img", { loading: "lazy", alt: "", src }); // the title and the caption are beside it
  image.onerror = () => (image.alt = "No picture came");
  return image;
}

function summary(item: Item, about: About): HTMLElement {
  const { instruments, keywords } = item.properties;
  const snippet = item.properties[snippetProperty] as Snippet | undefined;
  const tags = [...tagsOf(instruments), ...tagsOf(keywords), ...(item.geometry ? [] : ["no position"])];
  return h(
    "summary",
    "",
    picture(item),
    h("span", "title", ...inContext(titleOf(item), snippet?.title_marks ?? [])),
    h("span", "description", ...context(item, snippet)),
    h("span", "restrictions", ...restrictions(item).map((tag) => h("span", "tag", tag))),
    h(
      "span",
      "facts",
      h("time", "", when(item.properties)),
      h("b", "", about.title || item.collection),
      ...tags.map((tag) => h("span", "tag", tag)),
    ),
    h("span", "credit", [about.credit, about.license].filter(Boolean).join(" · ")),
  );
}

function link(href: string, label: string): HTMLElement {
  return h("a", { href, target: "_blank", rel: "noreferrer" }, label);
}

/** A browser can open only a web address. Any other, such as s3:// or a relative path, is shown to be copied. */
function asset(name: string, href: string): HTMLElement {
  return /^https?:\/\//i.test(href) ? link(href, name) : h("span", "asset", `${name}: `, h("code", "", text(href)));
}

function particulars(item: Item, about: About): HTMLElement {
  const { title, description, [snippetProperty]: snippet, ...others } = item.properties;
  const properties = Object.entries(others).slice(0, 200);
  const archive = [item.collection, about.description, about.contact].filter(Boolean).join(" · ");
  const rows: [string, unknown][] = [
    ["id", item.id],
    ...properties.map(([name, value]): [string, unknown] => [
      name === "id" || name === "archive" ? `properties.${name}` : name,
      value,
    ]),
    ["archive", archive],
  ];
  const assets = Object.entries(item.assets ?? {}).filter(([, value]) => typeof value?.href === "string");
  const { geometry } = item;
  return h(
    "div",
    "particulars",
    h("dl", "", ...rows.flatMap(([name, value]) => [h("dt", "", name), h("dd", "", text(value))])),
    h(
      "p",
      "",
      geometry ? h("button", { type: "button", onclick: () => reveal(geometry) }, "Zoom to it") : undefined,
      link(itemURL(item), "Whole record"),
      ...assets.slice(0, 50).map(([name, { href }]) => asset(name, href)),
    ),
  );
}

function reveal(geometry: NonNullable<Item["geometry"]>): void {
  frame([geometry]);
  map.getContainer().scrollIntoView({ block: "nearest" });
}

const footprints = new Overlay();
const highlight = new Overlay();
const list = byId("records");
let opened: Item | undefined;

const gallery = byId("gallery");
const isGallery = (): boolean => gallery.ariaPressed === "true" && !gallery.hidden;
gallery.onclick = () => {
  gallery.ariaPressed = String(!isGallery());
  list.classList.toggle("gallery", isGallery());
};

function point(item: Item | undefined): void {
  const style = { color: colour("ink"), weight: 3, fillOpacity: 0.15 };
  highlight.show(item?.geometry ? [{ geometry: item.geometry, style }] : []);
}

function row(item: Item, about: About = {}): HTMLDetailsElement {
  const details = h("details", { name: "record" }, summary(item, about));
  details.onmouseenter = () => point(item);
  details.onmouseleave = () => point(opened);
  details.addEventListener("focusin", () => point(item));
  details.ontoggle = () => {
    if (details.open && details.childElementCount === 1) details.append(particulars(item, about));
    if (details.open) opened = item;
    else if (opened === item) opened = undefined;
  };
  return details;
}

/** A record of the page, and how to open it in the list. */
export interface Listed {
  title: string;
  open: () => void;
}

const listed = new Map<Mark, Listed>();
let shown: Item[] = [];
/** More rows than this cannot be in sight, so the rest are made after the first paint. */
const firstRows = 50;

export function showRecords(items: Item[], about?: Map<string, About | undefined>): void {
  const rows: HTMLDetailsElement[] = [];
  const listUpTo = (end: number) => {
    const more = items.slice(rows.length, end).map((item) => row(item, about?.get(item.collection)));
    rows.push(...more);
    list.append(...more.map((details) => h("li", "", details)));
  };
  fill(list);
  gallery.hidden = !items.some(thumbnailURL);
  list.classList.toggle("gallery", isGallery());
  listUpTo(firstRows);
  shown = items;
  void painted().then(() => shown === items && listUpTo(items.length));
  list.scrollTop = 0;
  point((opened = undefined));
  const style = { color: colour("record"), weight: 1.5, fillOpacity: 0.12 };
  listed.clear();
  items.forEach((item, i) => {
    const title = titleOf(item).slice(0, 80);
    const open = () => {
      listUpTo(items.length);
      rows[i].open = true;
      rows[i].querySelector("summary")!.focus();
    };
    if (item.geometry) listed.set({ geometry: item.geometry, style, label: title }, { title, open });
  });
  footprints.show([...listed.keys()]);
}

/** The records of the page that are drawn at a point, however many cover one another. */
export const recordsAt = (at: LatLng): Listed[] => footprints.marksAt(at).map((mark) => listed.get(mark)!);
