import type { Geometry, Position } from "geojson";
import {
  circleMarker,
  type LatLng,
  latLng,
  layerGroup,
  type Path,
  type PathOptions,
  type Point,
  polygon,
  polyline,
} from "leaflet";
import type { Box } from "./api";
import { h } from "./dom";
import { boxOf, type Part, partsOf, positionsOf, shiftTowards } from "./geometry";
import { map } from "./map";

export interface Mark {
  geometry: Geometry;
  style: PathOptions;
  /** A mark with a label can be pointed at. */
  label?: string;
  onClick?: () => void;
}

interface Piece {
  mark: Mark;
  part: Part;
  box: Box;
  /** The longer side of the box, in degrees. */
  size: number;
}

/** A footprint that would be smaller than this many pixels is drawn as a dot. */
const dotSize = 9;

/** A set of marks, each drawn on the copy of the world that is nearest to the view. */
export class Overlay {
  private group = layerGroup().addTo(map);
  private pieces: Piece[] = [];
  private drawn: [Mark, Path][] = [];
  private layout = "";

  /** An overlay that is "behind" never covers another. */
  constructor(private depth: "behind" | "in front" = "in front") {
    map.on("moveend", () => this.draw());
  }

  show(marks: Mark[]): void {
    this.pieces = marks.flatMap((mark) =>
      partsOf(mark.geometry).map((part) => {
        const box = boxOf(positionsOf(part));
        return { mark, part, box, size: Math.max(box[2] - box[0], box[3] - box[1]) };
      }),
    );
    this.pieces.sort((a, b) => b.size - a.size); // small ones on top, where they can be clicked
    this.layout = "stale";
    this.draw();
  }

  private draw(): void {
    const [centre, dotDegrees] = [map.getCenter().lng, (dotSize * 180) / 256 / 2 ** map.getZoom()];
    const placed = this.pieces.map(({ box, size }) => [shiftTowards(centre, box), size < dotDegrees] as const);
    if (placed.join() === this.layout) return;
    this.layout = placed.join();
    this.group.clearLayers();
    this.drawn = this.pieces.map((piece, i) => {
      const path = pathOf(piece, ...placed[i]);
      const { label, onClick } = piece.mark;
      // Leaflet would read a string as HTML.
      if (label) path.bindTooltip(() => h("span", "", label), { sticky: true });
      if (onClick) path.on("click", onClick);
      this.group.addLayer(path);
      if (this.depth === "behind") path.bringToBack();
      return [piece.mark, path];
    });
  }

  /** The marks under a point, the smallest first. */
  marksAt(at: LatLng): Mark[] {
    const point = map.latLngToLayerPoint(at);
    // This is the test by which Leaflet finds the topmost path under a click.
    const hit = (path: Path) => (path as unknown as { _containsPoint(p: Point): boolean })._containsPoint(point);
    return [...new Set(this.drawn.flatMap(([mark, path]) => (hit(path) ? [mark] : [])).reverse())];
  }
}

function pathOf({ mark, part, box, size }: Piece, shift: number, isDot: boolean): Path {
  const at = ([lon, lat]: Position) => latLng(lat, lon + shift);
  const style = { interactive: Boolean(mark.label), ...mark.style };
  if (isDot || part.type === "Point") {
    const dot = { radius: 4 + (style.weight ?? 0), color: "#fff", weight: 1.5, opacity: 1, dashArray: "" };
    const centre = at([(box[0] + box[2]) / 2, (box[1] + box[3]) / 2]);
    return circleMarker(centre, { ...style, ...dot, fill: true, fillColor: style.color, fillOpacity: 0.95 });
  }
  if (part.type === "LineString") return polyline(part.coordinates.map(at), { ...style, fill: false });
  // Tints as wide as a sea would add up and hide the map.
  return polygon(
    part.coordinates.map((ring) => ring.map(at)),
    size > 40 ? { ...style, fill: false } : style,
  );
}
