// Writes coast.txt from land-50m.json of npm's world-atlas 2.0.2:
//   node coast.mjs land-50m.json > coast.txt
import { readFileSync } from "node:fs";

const step = 0.2; // degrees between points
const { arcs, transform: { scale, translate } } = JSON.parse(readFileSync(process.argv[2]));
const settled = ([lon, lat]) => lat > -56 && lat < 67 && Math.abs(lon) < 178;

function print(shore) {
  if (shore.length < 9) return;
  const points = shore.map((p) => p.map((degrees) => Math.round(degrees * 100)));
  console.log(points.flatMap((p, i) => (i ? [p[0] - points[i - 1][0], p[1] - points[i - 1][1]] : p)).join(" "));
}

console.log("# Made with Natural Earth (public domain), by way of world-atlas (ISC, Copyright 2013-2019 Michael Bostock).");
console.log("# One shoreline a line: longitude and latitude in hundredths of a degree, each pair relative to the one before.");
for (const arc of arcs) {
  let x = 0, y = 0, shore = [];
  for (const [dx, dy] of arc) {
    const to = [(x += dx) * scale[0] + translate[0], (y += dy) * scale[1] + translate[1]];
    if (!settled(to)) {
      print(shore);
      shore = [];
      continue;
    }
    if (!shore.length) shore.push(to);
    for (;;) {
      const from = shore.at(-1), gap = Math.hypot(to[0] - from[0], to[1] - from[1]);
      if (gap < step) break;
      shore.push(from.map((v, i) => v + ((to[i] - v) * step) / gap));
    }
  }
  print(shore);
}
