// One page of records, in the list and on the map.
import { type Item, itemURL } from "./api";
import { byId, colour, fill, h } from "./dom";
import { day } from "./format";
import { frame, map } from "./map";
import { Overlay } from "./overlay";

/** A record may be 4 MiB. The page shows this much of any one value, and links to the whole. */
const longestText = 2000;

function text(value: unknown): string {
  const whole = typeof value === "string" ? value : (JSON.stringify(value ?? undefined) ?? "");
  return whole.length > longestText ? `${whole.slice(0, longestText)}…` : whole;
}

const titleOf = (item: Item) => text(item.properties.title) || item.id;
const tagsOf = (value: unknown) => (Array.isArray(value) ? value.slice(0, 4).map(text) : []);

function when({ datetime, start_datetime: start, end_datetime: end }: Item["properties"]): string {
  const days = start && end ? [start, end] : [datetime];
  return [...new Set(days.map((instant) => day(text(instant))))].join(" to ");
}

function summary(item: Item): HTMLElement {
  const { description, instruments, keywords } = item.properties;
  const tags = [...tagsOf(instruments), ...tagsOf(keywords), ...(item.geometry ? [] : ["no position"])];
  return h(
    "summary",
    "",
    h("span", "title", titleOf(item)),
    h("span", "description", text(description)),
    h(
      "span",
      "facts",
      h("time", "", when(item.properties)),
      h("b", "", item.collection),
      ...tags.map((tag) => h("span", "tag", tag)),
    ),
  );
}

function link(href: string, label: string): HTMLElement {
  return h("a", { href, target: "_blank", rel: "noreferrer" }, label);
}

function particulars(item: Item): HTMLElement {
  const { title, description, ...others } = item.properties;
  const rows = Object.entries({ id: item.id, ...others }).slice(0, 200);
  const assets = Object.entries(item.assets ?? {}).filter(([, asset]) => /^https?:\/\//i.test(text(asset?.href)));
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
      ...assets.slice(0, 50).map(([name, asset]) => link(asset.href, name)),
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

function point(item: Item | undefined): void {
  const style = { color: colour("ink"), weight: 3, fillOpacity: 0.15 };
  highlight.show(item?.geometry ? [{ geometry: item.geometry, style }] : []);
}

function row(item: Item): HTMLDetailsElement {
  const details = h("details", { name: "record" }, summary(item));
  details.onmouseenter = () => point(item);
  details.onmouseleave = () => point(opened);
  details.addEventListener("focusin", () => point(item));
  details.ontoggle = () => {
    if (details.open && details.childElementCount === 1) details.append(particulars(item));
    if (details.open) opened = item;
    else if (opened === item) opened = undefined;
  };
  return details;
}

export function showRecords(items: Item[]): void {
  const rows = items.map(row);
  fill(list, ...rows.map((details) => h("li", "", details)));
  list.scrollTop = 0;
  point((opened = undefined));
  const style = { color: colour("record"), weight: 1.5, fillOpacity: 0.12 };
  footprints.show(
    items.flatMap((item, i) => {
      const onClick = () => {
        if (byId("chart").classList.contains("drawing")) return;
        rows[i].open = true;
        rows[i].querySelector("summary")!.focus();
      };
      return item.geometry ? [{ geometry: item.geometry, style, label: titleOf(item).slice(0, 80), onClick }] : [];
    }),
  );
}
