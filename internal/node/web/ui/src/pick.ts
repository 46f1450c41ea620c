// What a click on the map offers: the records of the page that lie there, and all the matches in that tile.
import { type LatLng, popup } from "leaflet";
import type { Box } from "./api";
import type { Cell } from "./density";
import { h } from "./dom";
import { counted, number } from "./format";
import { openPopup, underTools } from "./map";
import type { Listed } from "./records";

export function pick(at: LatLng, records: Listed[], cell: Cell | undefined, list: (box: Box) => void): void {
  const more = cell && cell.count > records.length;
  if (records.length === 1) records[0].open();
  if (records.length <= 1 && !more) return;
  const button = (label: string, onclick: () => void) => h("button", { type: "button", onclick }, label);
  const content = h(
    "div",
    "pick",
    more && button(`Search this tile (${number(cell.count)} centred in it)`, () => list(cell.box)),
    records.length > 1 && h("b", "", `${counted(records.length, "record")} of this page`),
    ...(records.length > 1 ? records.map(({ title, open }) => button(title, open)) : []),
  );
  openPopup(
    popup({ minWidth: 180, autoPanPaddingTopLeft: [8, underTools()] })
      .setLatLng(at)
      .setContent(content),
  );
}
