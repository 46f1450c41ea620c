// Turns a file of world-atlas into the form that src/coast.ts reads. Parsing the atlas's own form, with an
// array for each vertex, would hold up the page for a third of a second.
import { readFileSync } from "node:fs";
import { feature } from "topojson-client";

/** @param {string} path @returns {import("./src/coast").Coastline} */
export function coastline(path) {
  /** @type {import("topojson-specification").Topology<{land: import("topojson-specification").GeometryCollection}>} */
  const topology = JSON.parse(readFileSync(path, "utf8"));
  if (!topology.transform) throw new Error(`${path} is not on a grid`);
  const { scale, translate } = topology.transform;
  const rings = feature(topology, topology.objects.land)
    .features.flatMap(({ geometry }) => (geometry.type === "MultiPolygon" ? geometry.coordinates.flat() : []))
    .map((ring) => {
      const onGrid = flatten(ring).flatMap((point) =>
        [0, 1].map((i) => Math.round((point[i] - translate[i]) / scale[i])),
      );
      return onGrid.map((value, i) => value - (onGrid[i - 2] ?? 0));
    });
  return { scale, translate, rings };
}

/** The atlas is spherical: its rings jump at the antimeridian, and Antarctica's goes round the pole. @param {number[][]} points */
function flatten(points) {
  for (let i = 1; i < points.length; i++) points[i][0] -= 360 * Math.round((points[i][0] - points[i - 1][0]) / 360);
  const [first, last] = [points[0][0], points[points.length - 1][0]];
  if (Math.abs(first - last) > 180) points.push([last, -90], [first, -90]);
  return points;
}
