import type { Geometry, LineString, Point, Polygon, Position } from "geojson";
import type { Box } from "./api";

export type Part = Point | LineString | Polygon;

/** The connected parts of a geometry, without the empty ones. */
export function partsOf(geometry: Geometry): Part[] {
  switch (geometry.type) {
    case "GeometryCollection":
      return geometry.geometries.flatMap(partsOf);
    case "MultiPoint":
      return geometry.coordinates.flatMap((coordinates) => partsOf({ type: "Point", coordinates }));
    case "MultiLineString":
      return geometry.coordinates.flatMap((coordinates) => partsOf({ type: "LineString", coordinates }));
    case "MultiPolygon":
      return geometry.coordinates.flatMap((coordinates) => partsOf({ type: "Polygon", coordinates }));
  }
  return geometry.coordinates.length > 0 ? [geometry] : [];
}

export function positionsOf(part: Part): Position[] {
  if (part.type === "Point") return [part.coordinates];
  return part.type === "Polygon" ? part.coordinates.flat() : part.coordinates;
}

export function boxOf(positions: Position[]): Box {
  const box: Box = [Infinity, Infinity, -Infinity, -Infinity];
  for (const [lon, lat] of positions) {
    box[0] = Math.min(box[0], lon);
    box[1] = Math.min(box[1], lat);
    box[2] = Math.max(box[2], lon);
    box[3] = Math.max(box[3], lat);
  }
  return box;
}

/** The multiple of 360° that brings a box nearest to a longitude. */
export function shiftTowards(lon: number, box: Box): number {
  return 360 * Math.round((lon - (box[0] + box[2]) / 2) / 360);
}

/** The box around boxes, centred on Greenwich or on the antimeridian, whichever is narrower. */
export function enclose(boxes: Box[]): Box {
  const [atlantic, pacific] = [0, 180].map((lon) =>
    boxOf(
      boxes.flatMap((box) => {
        const shift = shiftTowards(lon, box);
        return [
          [box[0] + shift, box[1]],
          [box[2] + shift, box[3]],
        ];
      }),
    ),
  );
  return pacific[2] - pacific[0] < Math.min(atlantic[2] - atlantic[0], 180) ? pacific : atlantic;
}
