// The area of a search: a named place, a box or a polygon.
import { distance } from "fastest-levenshtein";
import type { Geometry } from "geojson";
import { intersection, setPrecision, xor } from "polyclip-ts";
import * as api from "./api";
import { FieldError } from "./faults";
import { boxOf } from "./geometry";

export const areaFields = ["place", "bbox", "polygon"] as const;
/** A wide screen shows several copies of the world, and a polygon may be drawn on any. */
const farthest = 10 * 360;
export type AreaField = (typeof areaFields)[number];

/** Keyed by folded name. Places that share a name are joined. */
export type Places = Map<string, { name: string; geometries: Geometry[] }>;

/** Accents, optional vowel points and variation selectors, as a node ignores them. Other marks are part of a spelling. */
const ignoredMarks =
  /[\u0300-\u036f\u0591-\u05bd\u05bf\u05c1\u05c2\u05c4\u05c5\u05c7\u064b-\u065f\u0670\u1ab0-\u1aff\u1dc0-\u1dff\u20d0-\u20ff\ufe00-\ufe0f\ufe20-\ufe2f\u{e0100}-\u{e01ef}]/gu;

function fold(name: string): string {
  return name
    .normalize("NFKD")
    .toLowerCase()
    .replace(ignoredMarks, "")
    .replace(/[^\p{L}\p{N}\p{M}]+/gu, " ")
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
  const [place, polygon] = [fields.get("place"), fields.get("polygon")];
  if (place) return named(await places(), place);
  const bbox = boxIn(fields, "bbox");
  if (bbox) return boxShape(bbox);
  if (!polygon) return undefined;
  const flat = numbers(polygon);
  if (flat.length < 6 || flat.length % 2)
    throw new FieldError("place", "The link's polygon is not three or more pairs of numbers.");
  return polygonShape(flat.flatMap((lon, i): Ring => (i % 2 ? [] : [[lon, flat[i + 1]]])));
}

function named(places: Places, name: string): Geometry {
  const wanted = fold(name);
  const found = places.get(wanted);
  if (found) return { type: "GeometryCollection", geometries: found.geometries };
  const similar = [...places]
    .filter(([key]) => key.includes(wanted) || resembles(key, wanted))
    .sort(([a], [b]) => distance(a, wanted) - distance(b, wanted))
    .map(([, place]) => place.name);
  const advice = similar.length ? `Try ${similar.slice(0, 5).join(", ")}.` : "Draw the area on the map instead.";
  throw new FieldError("place", `This node knows no place named “${name}”. ${advice}`);
}

/** Whether a name, or one of its words, differs from what was typed in at most one letter of three, and three in all. */
const resembles = (name: string, typed: string): boolean =>
  [name, ...name.split(" ")].some((text) => distance(text, typed) <= Math.min(Math.floor(typed.length / 3), 3));

/** Reads the box in a field of a link, if it has that field. */
export function boxIn(fields: URLSearchParams, name: "bbox" | "tile"): api.Box | undefined {
  const text = fields.get(name);
  if (!text) return undefined;
  const [west, south, east, north, ...rest] = numbers(text);
  if (north === undefined || rest.length > 0) throw new FieldError("place", "The link's box is not four numbers.");
  return [west, south, east, north];
}

function numbers(list: string): number[] {
  const values = list.split(",").map(parseFloat);
  if (!values.every((v) => Math.abs(v) <= farthest))
    throw new FieldError("place", "The link's area is not a list of degrees.");
  return values;
}

/** As in the API, a box whose west is greater than its east crosses the antimeridian. */
export function boxShape([west, south, east, north]: api.Box): Geometry {
  if (east < west) east += 360;
  [south, north] = [south, north].map((lat) => Math.max(-90, Math.min(90, lat)));
  const parts = shiftsOf(west, east).map((shift) =>
    boxRing([Math.max(west + shift, -180), south, Math.min(east + shift, 180), north]),
  );
  return { type: "MultiPolygon", coordinates: parts.map((ring) => [ring]) };
}

type Ring = [lon: number, lat: number][];

const boxRing = ([west, south, east, north]: api.Box): Ring => [
  [west, south],
  [east, south],
  [east, north],
  [west, north],
  [west, south],
];

/** The multiples of 360° that bring each stretch of some longitudes, which may lie on copies of the world, within ±180°. */
function shiftsOf(west: number, east: number): number[] {
  if (west >= -180 && east <= 180) return [0];
  const first = Math.floor((west + 180) / 360);
  const last = Math.max(Math.ceil((east - 180) / 360), first);
  return Array.from({ length: last - first + 1 }, (_, i) => -360 * (first + i));
}

// With no tolerance the clipper can fail where three edges cross in one point.
setPrecision(1e-12);

/** What a ring encloses an odd number of times, which is how a node reads it. The clipper would fill its overlaps. */
function enclosedOddly(ring: Ring): ReturnType<typeof xor> {
  const [first, ...rest] = ring.slice(2, -1).map((corner, i) => [[ring[0], ring[i + 1], corner, ring[0]]]);
  return xor(first, ...rest);
}

/** Cuts a polygon, which may run onto the copies of the world on either side, into parts within ±180°. */
function polygonShape(corners: Ring): Geometry {
  const [west, south, east, north] = boxOf(corners);
  const shifts = shiftsOf(west, east);
  const coordinates = shifts.flatMap((shift) => {
    const ring: Ring = [...corners, corners[0]].map(([lon, lat]) => [lon + shift, lat]);
    return shifts.length === 1 && south >= -90 && north <= 90
      ? [[ring]]
      : intersection(enclosedOddly(ring), [boxRing([-180, -90, 180, 90])]);
  });
  if (coordinates.length === 0) throw new FieldError("place", "The area lies off the map, or has no inside.");
  return { type: "MultiPolygon", coordinates };
}
