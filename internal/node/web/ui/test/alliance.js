// Starts and loads the cluster that .ci/map wrote, which also stops it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

const { TIDEWATER = "", CLUSTER = "" } = process.env;
assert(TIDEWATER && CLUSTER, "run this through .ci/map");

/** @type {{archive: string, url: string, token: string, dir: string}[]} */
export const nodes = JSON.parse(readFileSync(`${CLUSTER}/cluster.json`, "utf8")).nodes;
/** The last node is private, and takes this. */
export const readerToken = "a-token-for-readers-of-the-map";
export const markup = `<img src="icon.svg" id="injected"><b>bold</b>`;

/** @param {number} lon @param {number} lat */
const at = (lon, lat) => ({ type: "Point", coordinates: [lon, lat] });

/** @param {string} id @param {object | null} geometry @param {string} datetime @param {string} title @param {object} more */
function record(id, geometry, datetime, title, more = {}) {
  return { type: "Feature", id, geometry, properties: { datetime, title, ...more } };
}

/** Twenty surveys in the bay, one a year from 2005. @param {number} month */
function surveys(month) {
  return Array.from({ length: 20 }, (_, i) =>
    record(
      `s${i}`,
      at(-76.2 + month / 20, 37.1 + i / 10),
      `${2005 + i}-0${month}-15T12:00:00Z`,
      `Erosion of bluff ${month}.${i}`,
      {
        instruments: [i % 4 ? "sonar" : "lidar"],
      },
    ),
  );
}

const holdings = [
  surveys(1),
  surveys(2),
  surveys(3),
  [
    record("west", at(179, -17), "2020-01-01T00:00:00Z", "Reef west"),
    record("east", at(-179, -17), "2020-12-31T23:59:59.5Z", "Reef east"),
  ],
  [
    {
      ...record(`a/b?${markup}`, at(10, 54), "2020-01-01T00:00:00Z", markup, {
        description: markup,
        keywords: [markup],
        [markup]: { markup },
      }),
      assets: {
        script: { href: "javascript:void 0" },
        scan: { href: "s3://bucket/scan.laz" },
        report: { href: "https://example.org/report.pdf" },
      },
    },
    ...["First", "Second", "Third"].map((nth) =>
      record(nth, at(5, 60), "2018-03-04T00:00:00Z", `=${nth} mooring`, {
        description: `${"The log goes on and on. ".repeat(20)}Then the Chains parted in a gale.`,
      }),
    ),
    record(
      "bend",
      {
        type: "LineString",
        coordinates: [
          [30, -40],
          [40, -40],
          [40, -30],
        ],
      },
      "2019-01-01T00:00:00Z",
      "Dogleg",
    ),
    record("nowhere", null, "2019-01-01T00:00:00Z", "Ledger"),
    `{"type":"Feature","id":"big","geometry":{"type":"Point","coordinates":[10.10,54,-35.5]},"assets":{"scan":{"href":"https://example.org/a.pdf"}},` +
      `"properties":{"datetime":"2020-01-02T00:00:00Z","title":"Cell","h3":617700169958293503,"depth":-1.50,"id":"station-4"}}`,
    record("..", at(-70.6, 41.4), "2020-01-04T00:00:00Z", "Landing", {
      site: "Martha’s Vineyard",
      vessel: "RV “Atlantis”",
    }),
    record("odd", at(1, 1), "2020-01-04T00:00:00Z", "Oddity", {
      "tidewater:text": ["n", "constructor"],
      n: [{ toString: 1 }, "x"],
      keywords: ["strange"],
    }),
    ...[180, -180, -170].map((lon) => record(`n${lon}`, at(lon, 0), "2020-01-04T00:00:00Z", `Notch ${lon}`)),
    ...[20, 20.001, 20.002].map((lon) => record(`p${lon}`, at(lon, 10), "2020-01-04T00:00:00Z", "Pier")),
  ],
  Array.from({ length: 1000 }, (_, i) =>
    record(`b${i}`, at(100 + (i % 40), -30 + i / 40), "2001-01-01T00:00:00Z", `Buoy ${i}`),
  ),
];

function places() {
  const ring = Array.from({ length: 3000 }, (_, i) => {
    const [angle, reach] = [(2 * Math.PI * i) / 3000, 1 + (i % 2) / 50];
    return [-76.1 + reach * 0.7 * Math.cos(angle), 38 + reach * 1.5 * Math.sin(angle)];
  });
  const geometry = { type: "Polygon", coordinates: [[...ring, ring[0]]] };
  return { type: "FeatureCollection", features: [{ type: "Feature", properties: { name: "Bahía Larga" }, geometry }] };
}

export async function start() {
  writeFileSync(`${CLUSTER}/places.geojson`, JSON.stringify(places()));
  writeFileSync(`${CLUSTER}/thesaurus.csv`, "hawser,chain,<b>cable</b>\n");
  for (const node of nodes) {
    const file = `${CLUSTER}/${node.dir}/tidewater.toml`;
    let settings = readFileSync(file, "utf8").replace(
      /^places = .*/m,
      'places = "../places.geojson"\nthesaurus = "../thesaurus.csv"',
    );
    if (node === nodes[3]) {
      const about = { title: "Reef Watch <b>", license: "CC-BY-4.0", credit: "The divers of Suva" };
      for (const [name, text] of Object.entries(about))
        settings = settings.replace(new RegExp(`^${name} = .*`, "m"), `${name} = "${text}"`);
    }
    if (node === nodes.at(-1)) {
      settings = settings.replace(/^public = .*/m, "public = false");
      writeFileSync(`${CLUSTER}/${node.dir}/reader.tokens`, readerToken, { mode: 0o600 });
    }
    writeFileSync(file, settings);
  }
  execFileSync(TIDEWATER, ["cluster", "up", "--dir", CLUSTER]);
  for (const [i, records] of holdings.entries())
    await write(i, "POST", "bulk", records.map((r) => (typeof r === "string" ? r : JSON.stringify(r))).join("\n"));
  await spread(Date.now());
}

/**
 * Sends a write that may be repeated, again while its node asks for that with a 503, as it does when a disk stalls.
 * @param {number} i @param {"POST" | "DELETE"} method @param {string} path @param {string} [body]
 */
export async function write(i, method, path, body) {
  const { url, archive, token } = nodes[i];
  const headers = { Authorization: `Bearer ${token}` };
  for (let tries = 1; ; tries++) {
    const reply = await fetch(`${url}/collections/${archive}/${path}`, { method, headers, body });
    const text = await reply.text();
    if (reply.ok || (method === "DELETE" && reply.status === 404 && tries > 1)) return;
    assert(reply.status === 503 && tries < 30, text);
    await setTimeout(500);
  }
}

/** Waits until the first node's eliminations hide nothing written before a moment. @param {number} written */
async function spread(written) {
  for (;;) {
    const { coverage } = await (await fetch(`${nodes[0].url}/search?datetime=1000-01-01T00:00:00Z`)).json();
    if (coverage.eligible === 0 && Date.parse(coverage.as_of) > written) return;
    assert(Date.now() < written + 90_000, "the manifests did not spread");
    await setTimeout(100);
  }
}

/** @param {number} i @param {NodeJS.Signals} name */
export function signal(i, name) {
  process.kill(Number(readFileSync(`${CLUSTER}/${nodes[i].dir}/pid`, "utf8")), name);
}
