// Drawing a box or a polygon, by mouse, touch or keyboard.
import { circleMarker, type LatLng, latLngBounds, type LatLngBounds, layerGroup, polygon, Util } from "leaflet";
import type { AreaField } from "./area";
import { byId, colour } from "./dom";
import { map } from "./map";

type Tool = "box" | "polygon";

const touchHints: Record<Tool, string> = { box: "Drag, or tap two corners.", polygon: "Tap each corner, then Done." };
const hints: Record<Tool, string> = {
  box: "Drag, or click two corners. Space marks the centre of the map, and Esc cancels.",
  polygon:
    "Mark each corner, then Done or Enter. Space marks the centre of the map, Backspace undoes, and Esc cancels.",
};

const degrees = (value: number) => Util.formatNum(value, 4);
const onEarth = (lat: number) => degrees(Math.max(-90, Math.min(90, lat)));
const near = (a: LatLng, b: LatLng) => map.project(a).distanceTo(map.project(b)) < 8;

export function boxText(box: LatLngBounds): string {
  const wrap = (lon: number) => degrees(Util.wrapNum(lon, [-180, 180], true));
  const [west, east] = box.getEast() - box.getWest() >= 360 ? [-180, 180] : [box.getWest(), box.getEast()].map(wrap);
  return [west, onEarth(box.getSouth()), east, onEarth(box.getNorth())].join();
}

export class Drawing {
  private tool?: Tool;
  private finished = -Infinity;
  private corners: LatLng[] = [];
  private dots = layerGroup().addTo(map);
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
    byId("draw-done").onclick = () => this.finishPolygon();
    byId("draw-undo").onclick = () => this.undo();
    // A box takes a corner from each end of a click, so that dragging draws one too. Only pointer events follow a finger.
    for (const type of ["pointerdown", "pointermove", "pointerup"] as const) {
      map.getContainer().addEventListener(type, (event) => {
        if (!event.isPrimary || event.button > 0 || (event.target as Element).closest(".leaflet-control")) return;
        const at = map.mouseEventToLatLng(event);
        if (type === "pointermove") this.preview(at);
        else if (this.tool === "box") this.add(at);
      });
    }
    map.on("click", ({ latlng }) => this.tool === "polygon" && this.add(latlng));
    map.on("move", () => this.preview(map.getCenter()));
    map.on("keydown", ({ originalEvent }) => this.press(originalEvent));
  }

  /** Starts afresh with a tool, or with none. */
  take(tool?: Tool): void {
    this.tool = tool;
    this.sketch.addTo(map);
    this.setCorners([]);
    map.closePopup();
    for (const name of ["box", "polygon"]) byId(`draw-${name}`).ariaPressed = String(name === tool);
    byId("hint").textContent = tool ? (matchMedia("(hover: none)").matches ? touchHints : hints)[tool] : "";
    byId("chart").classList.toggle("drawing", Boolean(tool));
    byId("chart").dataset.tool = tool ?? "";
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
    else if (event.key === "Backspace") this.undo();
    else if (event.key === "Escape") this.take();
    else return;
    event.preventDefault();
  }

  private add(corner: LatLng): void {
    const [first, last] = [this.corners[0], this.corners.at(-1)];
    if (last && (near(corner, first) || near(corner, last))) return this.finishPolygon();
    this.setCorners([...this.corners, corner]);
    if (this.tool === "box" && last) this.finish("bbox", boxText(latLngBounds(last, corner)));
  }

  private undo(): void {
    this.setCorners(this.corners.slice(0, -1));
    map.getContainer().focus({ preventScroll: true });
  }

  private setCorners(corners: LatLng[]): void {
    this.corners = corners;
    this.sketch.setLatLngs(corners);
    this.dots.clearLayers();
    for (const corner of corners)
      this.dots.addLayer(circleMarker(corner, { ...this.sketch.options, dashArray: "", radius: 3 }));
    byId<HTMLButtonElement>("draw-undo").disabled = corners.length === 0;
    byId<HTMLButtonElement>("draw-done").disabled = corners.length < 3;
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

  /** Whether a click on the map belongs to a drawing, as the one that ends it does. */
  get busy(): boolean {
    return Boolean(this.tool) || performance.now() - this.finished < 500;
  }

  private finish(field: AreaField, value: string): void {
    this.finished = performance.now();
    this.take();
    this.onArea(field, value);
  }
}
