// Counts by map tile, drawn as shaded cells under the records.
import { DomUtil, type LatLng } from "leaflet";
import type { Box, Bucket } from "./api";
import { colour, h } from "./dom";
import { shiftTowards } from "./geometry";
import { map } from "./map";

export interface Cell {
  box: Box;
  count: number;
}

/** The zoom of tiles that are 11 to 22 pixels wide on a map whose world is 512 pixels wide at zoom 0. */
export const zoomFor = (mapZoom: number): number => Math.round(mapZoom + 5);

/** The bounds of a Web Mercator tile, "zoom/column/row". The first and last rows reach the poles. */
export function tileBox(key: string): Box {
  const [zoom, x, y] = key.split("/").map(Number);
  const side = 2 ** zoom;
  const lon = (column: number) => (column / side) * 360 - 180;
  const lat = (row: number) =>
    row === 0 ? 90 : row === side ? -90 : (Math.atan(Math.sinh(Math.PI * (1 - (2 * row) / side))) * 180) / Math.PI;
  return [lon(x), lat(y + 1), lon(x + 1), lat(y)];
}

export class Density {
  private canvas = h("canvas", "density");
  private cells: Cell[] = [];

  constructor() {
    const pane = map.createPane("density");
    pane.style.zIndex = "350"; // between the coast and the records
    pane.append(this.canvas);
    map.on("moveend resize", () => this.draw());
    map.on("zoomstart", () => (this.canvas.hidden = true));
  }

  /** Takes buckets with the largest first. */
  show(buckets: Bucket[]): void {
    this.cells = buckets.map(({ key, frequency }) => ({ box: tileBox(key), count: frequency }));
    this.draw();
  }

  cellAt(point: LatLng): Cell | undefined {
    const { lng, lat } = point.wrap();
    return this.cells.find(({ box }) => box[0] <= lng && lng < box[2] && box[1] < lat && lat <= box[3]);
  }

  private draw(): void {
    const { canvas, cells } = this;
    const [size, centre] = [map.getSize(), map.getCenter().lng];
    [canvas.width, canvas.height, canvas.hidden] = [size.x, size.y, false];
    DomUtil.setPosition(canvas, map.containerPointToLayerPoint([0, 0]));
    const pen = canvas.getContext("2d")!;
    pen.fillStyle = colour("density");
    for (const { box, count } of cells) {
      const shift = shiftTowards(centre, box);
      const from = map.latLngToContainerPoint([box[3], box[0] + shift]);
      const to = map.latLngToContainerPoint([box[1], box[2] + shift]);
      // By the logarithm, since a harbour may hold a thousand times what the shore beside it does.
      pen.globalAlpha = 0.22 + (0.7 * Math.log(count)) / Math.log(Math.max(cells[0].count, 2));
      pen.fillRect(from.x, from.y, Math.max(to.x - from.x - 1, 2), Math.max(to.y - from.y - 1, 2));
    }
  }
}
