// Drawing a box or a polygon, by mouse, touch or keyboard.
import { type LatLng, latLngBounds, type LatLngBounds, type LeafletMouseEvent, polygon, Util } from "leaflet";
import type { AreaField } from "./area";
import { byId, colour } from "./dom";
import { map } from "./map";

type Tool = "box" | "polygon";

const hints: Record<Tool, string> = {
  box: "Drag, or click two corners. Space marks the centre of the map, and Esc cancels.",
  polygon: "Click each corner, then the last again or Enter. Space marks the centre of the map, and Esc cancels.",
};

const degrees = (value: number) => Util.formatNum(value, 4);
const onEarth = (lat: number) => degrees(Math.max(-90, Math.min(90, lat)));
const near = (a: LatLng, b: LatLng) => map.project(a).distanceTo(map.project(b)) < 8;

function boxText(box: LatLngBounds): string {
  const wrap = (lon: number) => degrees(Util.wrapNum(lon, [-180, 180], true));
  const [west, east] = box.getEast() - box.getWest() >= 360 ? [-180, 180] : [box.getWest(), box.getEast()].map(wrap);
  return [west, onEarth(box.getSouth()), east, onEarth(box.getNorth())].join();
}

export class Drawing {
  private tool?: Tool;
  private corners: LatLng[] = [];
  private sketch = polygon([], {
    color: colour("sea"),
    weight: 2,
    dashArray: "5 5",
    fillOpacity: 0.08,
    interactive: false,
  });

  constructor(private onArea: (field: AreaField, value: string) => void) {
    for (const tool of ["box", "polygon"] as const) {
      byId(`draw-${tool}`).onclick = () => this.take(this.tool === tool ? undefined : tool);
    }
    byId("use-view").onclick = () => onArea("bbox", boxText(map.getBounds()));
    // A box takes a corner from each end of a click, so that dragging draws one too.
    map.on("mousedown mouseup", (event) => this.tool === "box" && this.add((event as LeafletMouseEvent).latlng));
    map.on("click", ({ latlng }) => this.tool === "polygon" && this.add(latlng));
    map.on("mousemove", ({ latlng }) => this.preview(latlng));
    map.on("move", () => this.preview(map.getCenter()));
    map.on("keydown", ({ originalEvent }) => this.press(originalEvent));
  }

  /** Starts afresh with a tool, or with none. */
  take(tool?: Tool): void {
    this.tool = tool;
    this.corners = [];
    this.sketch.setLatLngs([]).addTo(map);
    for (const name of ["box", "polygon"]) byId(`draw-${name}`).ariaPressed = String(name === tool);
    byId("hint").textContent = tool ? hints[tool] : "";
    byId("chart").classList.toggle("drawing", Boolean(tool));
    map.dragging[tool === "box" ? "disable" : "enable"]();
    if (tool) {
      map.doubleClickZoom.disable();
      map.getContainer().focus();
    } else {
      setTimeout(() => this.tool || map.doubleClickZoom.enable(), 500); // a double click may have ended the drawing
    }
  }

  private press(event: KeyboardEvent): void {
    if (!this.tool) return;
    if (event.key === " ") this.add(map.getCenter());
    else if (event.key === "Enter") this.finishPolygon();
    else if (event.key === "Escape") this.take();
    else return;
    event.preventDefault();
  }

  private add(corner: LatLng): void {
    const [first, last] = [this.corners[0], this.corners.at(-1)];
    if (last && (near(corner, first) || near(corner, last))) return this.finishPolygon();
    this.corners.push(corner);
    this.preview(corner);
    if (this.tool === "box" && last) this.finish("bbox", boxText(latLngBounds(last, corner)));
  }

  private preview(pointer: LatLng): void {
    const [first] = this.corners;
    if (!first) return;
    if (this.tool === "polygon") this.sketch.setLatLngs([...this.corners, pointer]);
    else this.sketch.setLatLngs([first, [first.lat, pointer.lng], pointer, [pointer.lat, first.lng]]);
  }

  private finishPolygon(): void {
    if (this.corners.length < 3) return;
    this.finish("polygon", this.corners.flatMap(({ lng, lat }) => [degrees(lng), onEarth(lat)]).join());
  }

  private finish(field: AreaField, value: string): void {
    this.take();
    this.onArea(field, value);
  }
}
