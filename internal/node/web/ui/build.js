// Writes ../assets, or with --check fails unless they are what it would write.
import { mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { basename, dirname } from "node:path";
import { gunzipSync, gzipSync } from "node:zlib";
import { buildSync } from "esbuild";
import { coastline } from "./coastline.js";

const assets = "../assets";

const { outputFiles } = buildSync({
  entryPoints: { app: "src/main.ts" },
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  external: ["*.png"], // icons of Leaflet controls that the page does not use
  outdir: assets,
  write: false,
});

const licences = [
  "leaflet/LICENSE",
  "fastest-levenshtein/LICENSE.md",
  "world-atlas/LICENSE",
  "polyclip-ts/LICENSE",
  "splaytree-ts/LICENSE",
  "bignumber.js/LICENCE.md",
].map((path) => `${dirname(path)}\n\n${readFileSync(`node_modules/${path}`, "utf8")}`);
const credit = "The coastline is from Natural Earth (naturalearthdata.com), which is in the public domain.\n";

/** @type {Map<string, Buffer>} */
const files = new Map([["licences.txt.gz", Buffer.from([credit, ...licences].join("\n----\n\n"))]]);
for (const { path, contents } of outputFiles) files.set(`${basename(path)}.gz`, Buffer.from(contents));
for (const name of ["index.html", "icon.svg"]) files.set(`${name}.gz`, readFileSync(`src/${name}`));
for (const name of ["land-50m.json", "land-10m.json"])
  files.set(`${name}.gz`, Buffer.from(JSON.stringify(coastline(`node_modules/world-atlas/${name}`))));

if (process.argv.includes("--check")) {
  // Contents are compared, since versions of zlib compress differently.
  const held = new Map(readdirSync(assets).map((name) => [name, gunzipSync(readFileSync(`${assets}/${name}`))]));
  for (const name of new Set([...files.keys(), ...held.keys()])) {
    const [want, got] = [files.get(name), held.get(name)];
    if (!want || !got?.equals(want))
      throw new Error(`assets/${name} is out of date: run "npm run build" and commit it`);
  }
} else {
  rmSync(assets, { recursive: true, force: true });
  mkdirSync(assets);
  for (const [name, contents] of files) writeFileSync(`${assets}/${name}`, gzipSync(contents, { level: 9 }));
}
