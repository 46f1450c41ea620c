// The area of a search: a named place, a box or a polygon.
import type { Geometry, Position } from "geojson";
import { bounds, point, PolyUtil } from "leaflet";
import * as api from "./api";
import { FieldError } from "./faults";

export const areaFields = ["place", "bbox", "polygon"] as const;
export type AreaField = (typeof areaFields)[number];

/** Keyed by folded name. Places that share a name are joined. */
export type Places = Map<string, { name: string; geometries: Geometry[] }>;

function fold(name: string): string {
  return name
    .normalize("NFKD")
    .toLowerCase()
    .replace(/\p{M}/gu, "")
    .replace(/[^\p{L}\p{N}]+/gu, " ")
    .trim();
}

export async function loadPlaces(): Promise<Places> {
  const file = await api.places();
  const places: Places = new Map();
  for (const { properties, geometry } of file.type === "FeatureCollection" ? file.features : [file]) {
    const name = properties?.name ?? properties?.NAME;
    if (typeof name !== "string" || !geometry) continue;
    const place = places.get(fold(name)) ?? { name, geometries: [] };
    place.geometries.push(geometry);
    places.set(fold(name), place);
  }
  return places;
}

export async function areaOf(fields: URLSearchParams, places: () => Promise<Places>): Promise<Geometry | undefined> {
  const [place, bbox, polygon] = areaFields.map((name) => fields.get(name));
  if (place) return named(await places(), place);
  if (bbox) {
    const [west, south, east, north, ...rest] = numbers(bbox);
    if (north === undefined || rest.length > 0) throw new FieldError("place", "The link's box is not four numbers.");
    return boxShape([west, south, east, north]);
  }
  if (!polygon) return undefined;
  const flat = numbers(polygon);
  if (flat.length < 6 || flat.length % 2)
    throw new FieldError("place", "The link's polygon is not three or more pairs of numbers.");
  return splitAtAntimeridian(flat.flatMap((lon, i) => (i % 2 ? [] : [[lon, flat[i + 1]]])));
}

function named(places: Places, name: string): Geometry {
  const wanted = fold(name);
  const found = places.get(wanted);
  if (found) return { type: "GeometryCollection", geometries: found.geometries };
  const similar = [...places].filter(([key]) => key.includes(wanted)).map(([, place]) => place.name);
  const advice = similar.length ? `Try ${similar.slice(0, 5).join(", ")}.` : "Draw the area on the map instead.";
  throw new FieldError("place", `This node knows no place named “${name}”. ${advice}`);
}

function numbers(list: string): number[] {
  const values = list.split(",").map(parseFloat);
  if (!values.every((v) => Math.abs(v) <= 540))
    throw new FieldError("place", "The link's area is not a list of degrees.");
  return values;
}

/** As in the API, a box whose west is greater than its east crosses the antimeridian. */
export function boxShape([west, south, east, north]: api.Box): Geometry {
  if (east < west) east += 360;
  return splitAtAntimeridian([
    [west, south],
    [east, south],
    [east, north],
    [west, north],
  ]);
}

/** Cuts a ring, which may run onto the copies of the world on either side, into parts within ±180°. */
function splitAtAntimeridian(ring: Position[]): Geometry {
  const coordinates = [0, -360, 360].flatMap((shift) => {
    const shifted = ring.map(([lon, lat]) => point(lon + shift, lat));
    const part = PolyUtil.clipPolygon(shifted, bounds([-180, -90], [180, 90])).map(({ x, y }) => [x, y]);
    const onlyTouches = shift !== 0 && part.every(([lon]) => lon === part[0][0]);
    return part.length < 3 || onlyTouches ? [] : [[[...part, part[0]]]];
  });
  if (coordinates.length === 0) throw new FieldError("place", "The area lies off the map.");
  return { type: "MultiPolygon", coordinates };
}
