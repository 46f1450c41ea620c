// Uses the page as an analyst would. The tests share one cluster, and the last ones damage it.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { markup, nodes, readerToken, signal, start, write } from "./alliance.js";

/** @typedef {import("playwright-core").Page} Page */

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM,
  args: ["--disable-gpu", "--disable-quic"],
});
before(start);
after(() => browser.close());

/**
 * Runs a test on a new page, which must not throw, break its policy or ask any other host.
 * @param {string} name @param {(page: Page) => Promise<void>} use @param {import("playwright-core").BrowserContextOptions} options
 */
function scenario(name, use, options = {}) {
  test(name, async (t) => {
    const page = await browser.newPage({ baseURL: nodes[0].url, viewport: { width: 1400, height: 900 }, ...options });
    t.after(() => page.unrouteAll({ behavior: "ignoreErrors" }).then(() => page.close()));
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && faults.push(message.text()));
    page.on(
      "request",
      (request) => /^(data:|http:..(signed-out:none@)?127\.0\.0\.1:)/.test(request.url()) || faults.push(request.url()),
    );
    await use(page);
    assert.deepEqual(faults, []);
  });
}

/** @param {Page} page @param {string} selector @param {string | RegExp} hasText */
async function shows(page, selector, hasText) {
  await page
    .locator(selector, { hasText })
    .first()
    .waitFor()
    .catch(async () => {
      assert.fail(`${selector} lacks ${hasText}: ${await page.locator(`${selector}, #verdict`).allInnerTexts()}`);
    });
}

/** @param {Page} page */
const funnel = (page) => page.locator("#funnel .figure b").allInnerTexts();

/** A point on the screen, by its offset from the centre of the map. @param {Page} page @returns {Promise<[number, number]>} */
async function onMap(page, dx = 0, dy = 0) {
  const box = await page.locator("#map").boundingBox();
  assert(box);
  return [box.x + box.width / 2 + dx, box.y + box.height / 2 + dy];
}

/** @param {Page} page @param {string} name */
async function saved(page, name) {
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name, exact: true }).click();
  return readFileSync(await (await download).path(), "utf8");
}

/** Follows the link to the open record. @param {Page} page */
async function wholeRecord(page) {
  const link = new URL((await page.getByText("Whole record").getAttribute("href")) ?? "", page.url());
  link.searchParams.set("deadline_ms", "10000");
  return page.request.get(link.href);
}

/** Holds back the requests to a path until the returned function is called. @param {Page} page @param {string} glob */
async function hold(page, glob) {
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(0)));
  await page.route(glob, (route) => released.then(() => route.continue()).catch(() => {}));
  return release;
}

/** @param {Page} page @param {Record<string, string>} fields */
const open = (page, fields) => page.goto(`/map/#${new URLSearchParams(fields)}`);

/** Gives a page's requests the longest deadline, so that a machine which stands still does not fail a test. @param {Page} page */
const patiently = (page) =>
  page.route(/\/(suggest\?|thumbnails\/|search$|aggregate\?)/, (route) => {
    const [url, body] = [new URL(route.request().url()), route.request().postDataJSON()];
    if (!body) url.searchParams.set("deadline_ms", "10000");
    return route.continue({ url: url.href, postData: body ? { ...body, deadline_ms: 10_000 } : undefined });
  });

const lacksOne = { status: "partial", missing: [{ archive: "a0005", reason: "timeout" }] };

scenario("outranked archives are not shown as missing", async (page) => {
  await page.route("**/search*", async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(json.coverage, { members: 100, eligible: 40, asked: 5, answered: 4, outranked: 36 });
    await route.fulfill({ json });
  });
  await page.goto("/");
  await page.getByLabel("Words", { exact: true }).fill("erosion");
  await page.keyboard.press("Enter");
  await shows(page, "#verdict", /Every archive that could have a record for this page answered/);
  await shows(page, "#funnel", /36 outranked: nothing they hold can be on this page/);
  assert.equal(await page.locator("#funnel strong").count(), 0);
});

scenario("a thumbnail is shown in the list and in the gallery, and no other host's is fetched", async (page) => {
  const jpeg = (await page.screenshot({ type: "jpeg", clip: { x: 0, y: 0, width: 40, height: 30 } })).toString(
    "base64",
  );
  const hrefs = {
    "day 1/held.jpg": `data:image/jpeg;tidewater=thumbnail;base64,${jpeg}`,
    far: "https://example.org/a.jpg",
  };
  const properties = { datetime: "2020-01-01T00:00:00Z", title: "Snapshot" };
  const lines = Object.entries(hrefs).map(([id, href]) => ({
    type: "Feature",
    id,
    properties,
    assets: { thumbnail: { href } },
  }));
  await write(0, "POST", "bulk", lines.map((line) => JSON.stringify(line)).join("\n"));
  await patiently(page);
  await open(page, { q: "snapshot" });
  await shows(page, "#tally", "1–2 of 2");
  await page.waitForFunction(() => document.querySelector("#records")?.querySelector("img")?.naturalWidth === 40);
  assert.equal(await page.locator("#records img").count(), 1);
  await page.getByRole("button", { name: "Gallery" }).click();
  const [left, right] = await Promise.all([0, 1].map((i) => page.locator("#records li").nth(i).boundingBox()));
  assert.equal(left?.y, right?.y);
  for (const id of Object.keys(hrefs)) await write(0, "DELETE", `items/${encodeURIComponent(id)}`);
  await open(page, { q: "reef" });
  await shows(page, "#records", "Reef");
  assert(await page.locator("#gallery").isHidden());
});

scenario("words are completed as they are typed, and corrected after a search that finds nothing", async (page) => {
  await patiently(page);
  await open(page, { q: "errosion bluff" });
  await shows(page, "#suggestions", "Did you mean");
  await page.getByRole("button", { name: "erosion bluff", exact: true }).click();
  await shows(page, "#tally", "of 60");
  await page.getByLabel("Words", { exact: true }).fill("dogl");
  await page.getByRole("button", { name: "dogleg", exact: true }).click();
  await shows(page, "#records", "Dogleg");
});

scenario("a search of an area counts the matches that have no position, and can list them", async (page) => {
  await patiently(page);
  await open(page, { q: "ledger", place: "Bahía Larga" });
  await shows(page, "#tally", "No records match");
  await shows(page, "#unplaced", "Left out for having no position: 1 record.");
  await page.getByRole("link", { name: "List them" }).click();
  await shows(page, "#records", "Ledger");
  assert.equal(await page.locator("#unplaced").innerText(), "");
});

scenario("words, a place, dates and a tag narrow a search", async (page) => {
  await page.goto("/");
  await page.locator(".leaflet-tile-loaded").first().waitFor();
  await page.getByLabel("Words", { exact: true }).fill("bluff erosion"); // not a phrase
  await page.getByLabel("Place").fill("bahia larga");
  await page.getByLabel("Since").fill("2020");
  await page.getByLabel("Until").fill("2023-02");
  await page.keyboard.press("Enter");
  await shows(page, "#tally", "1–11 of 11 records");
  await shows(page, "#verdict", "Complete answer");
  assert.deepEqual(await funnel(page), ["6", "3", "3", "3"]);
  await shows(page, "#funnel", /Ruled out: \d\sby/);
  await page.locator("#more summary").click();
  await page.getByLabel("Instruments").fill("lidar, radar");
  await page.getByLabel("Order").selectOption("oldest");
  await shows(page, "#tally", "1–3 of 3 records");
  await shows(page, "#records li:first-child", "bluff 1.16");
});

scenario(
  "pages turn both ways, and a link opens the same page",
  async (page) => {
    await page.goto("/map/#q=erosion");
    await shows(page, "#tally", "1–25 of 60");
    await page.locator("#next").click();
    await shows(page, "#tally", "26–50 of 60");
    const titles = await page.locator("#records .title").allTextContents();
    await page.locator("#share").click();
    await shows(page, "#share", "Copied");
    const link = await page.evaluate(() => navigator.clipboard.readText());
    await page.locator("#next").click();
    await shows(page, "#tally", "51–60 of 60");
    assert(await page.locator("#next").isHidden());
    await page.locator("#previous").click();
    await shows(page, "#tally", "26–50 of 60");
    await page.goBack();
    await shows(page, "#tally", "51–60 of 60");
    await page.goto("about:blank");
    await page.goto(link);
    await shows(page, "#previous", "First page");
    assert.deepEqual(await page.locator("#records .title").allTextContents(), titles);
  },
  { permissions: ["clipboard-read", "clipboard-write"] },
);

scenario("a box or a polygon may be drawn across the antimeridian", async (page) => {
  await page.goto("/map/#q=reef&until=2020");
  await shows(page, "#tally", "1–2 of 2");
  await page.getByRole("button", { name: "Use this view" }).click();
  await page.waitForURL(/bbox=17\d[^,]*,[^,]*,-17/);
  await shows(page, "[aria-busy=false] #tally", "1–2 of 2");

  await page.getByRole("button", { name: "Draw box" }).click();
  await page.mouse.move(...(await onMap(page, -440, -50)));
  await page.mouse.down();
  await page.mouse.move(...(await onMap(page, 40, 50)));
  await page.mouse.up();
  await shows(page, "#tally", "1–1 of 1");
  await shows(page, "#records", "Reef west");

  await page.getByRole("button", { name: "Draw polygon" }).click();
  for (const [dx, dy] of [
    [-40, 0],
    [460, -80],
    [460, 80],
  ])
    await page.mouse.click(...(await onMap(page, dx, dy)));
  await page.keyboard.press("Enter");
  await shows(page, "#records li:only-child", "Reef east");
  await page.getByRole("button", { name: "Clear area" }).click();
  await shows(page, "#tally", "1–2 of 2");
});

scenario(
  "a box may be drawn with the keyboard alone",
  async (page) => {
    await page.goto("/map/#q=buoy");
    await shows(page, "#tally", "of 1,000");
    await page.getByRole("button", { name: "Draw box" }).press("Enter");
    await page.keyboard.press("Space");
    await page.keyboard.press("ArrowRight");
    await page.locator(".leaflet-pan-anim").waitFor({ state: "detached" });
    await page.keyboard.press("Space");
    await page.waitForURL(/bbox=/);
  },
  { reducedMotion: "reduce" },
);

scenario("plain words are quoted as the command line quotes them", async (page) => {
  const sent = page.waitForRequest("**/search");
  await page.goto(`/map/#${new URLSearchParams({ q: 'salt-marsh -oil “sea wall” (a,b) OR eros* & NOT -"c d"' })}`);
  assert.equal((await sent).postDataJSON().q, '"salt-marsh" -"oil" "sea wall" ("a","b") OR eros* & NOT -"c d"');
});

scenario("a word finds its other forms, unless only the exact ones are wanted", async (page) => {
  await page.goto("/map/#q=chain");
  await shows(page, "#records mark", "Chains");
  await page.locator("#more summary").click();
  await page.getByLabel("Only the exact forms").check();
  await shows(page, "#tally", "No records match");
});

scenario("other forms are those of the languages that are named", async (page) => {
  await page.goto("/map/#q=chainer&stem=fr,de");
  await shows(page, "#records mark", "Chains");
  await page.getByLabel("Languages").fill("klingon");
  await page.keyboard.press("Enter");
  await shows(page, "#fault", "Languages: ");
});

scenario("synonyms are searched, named and marked", async (page) => {
  await page.goto("/map/#q=hawser");
  await shows(page, "#tally", "No records match");
  await page.locator("#more summary").click();
  await page.getByLabel("Synonyms and translations").check();
  await shows(page, "#records mark", "Chains");
  await shows(page, "#verdict", "For hawser, also searched: chain; <b>cable</b>.");
});

scenario("any of the words can be enough", async (page) => {
  await page.goto("/map/#q=chain+zzyzx");
  await shows(page, "#tally", "No records match");
  await page.locator("#more summary").click();
  await page.getByLabel("Any of the words").check();
  await shows(page, "#records mark", "Chains");
  assert.equal(await page.locator("[name=sort] option:checked").textContent(), "Best first");
});

scenario("a record is shown with its archive's title and credit", async (page) => {
  await page.goto("/map/#q=reef");
  await shows(page, "#records .facts b", "Reef Watch <b>");
  await shows(page, "#records .credit", "The divers of Suva · CC-BY-4.0");
});

scenario("an archive may be left out", async (page) => {
  await page.goto("/map/#q=erosion");
  await page.locator("#more summary").click();
  await page.getByLabel("Except archives").fill("a0001, a0002");
  await page.keyboard.press("Enter");
  await shows(page, "#tally", "1–20 of 20 records");
  await shows(page, "#verdict", "Complete answer");
});

scenario("a filter narrows the search, and a bad one says why", async (page) => {
  await page.goto("/map/#q=erosion");
  await page.getByLabel("Filter").fill("collection NOT IN (‘a0001’, 'a0002')");
  await page.keyboard.press("Enter");
  await shows(page, "#tally", "1–20 of 20 records");
  await page.getByLabel("Filter").fill("type = wreck");
  await page.keyboard.press("Enter");
  await page.getByText("single quotes").first().waitFor();
});

scenario("the timeline and the density count every match, and a brush narrows the search", async (page) => {
  await page.goto("/map/#q=erosion");
  await shows(page, "[aria-busy=false] #tally", "1–25 of 60");
  await shows(page, "#earliest", "2005");
  const { x, y, width } = (await page.locator("#bars").boundingBox()) ?? assert.fail();
  await page.mouse.move(x + width * (2.5 / 20), y + 20);
  await page.mouse.down();
  await page.mouse.move(x + width * (5.5 / 20), y + 20);
  await shows(page, "#brushed", "2007 to 2010: 12 records");
  await page.mouse.up();
  await shows(page, "#tally", "1–12 of 12");
  await shows(page, "#latest", "2010-03");
  await page.getByRole("button", { name: "All time" }).click();
  await shows(page, "#latest", /^2024$/);
  for (const key of ["ArrowRight", "Shift+ArrowRight", "Enter"]) await page.locator("#bars").press(key);
  await shows(page, "#tally", "1–6 of 6");

  const tiles = page.waitForResponse(
    (r) => r.url().endsWith("aggregate") && r.request().postDataJSON().centroid_bbox?.[0] > 0,
  );
  await page.goto("/map/#q=buoy");
  /** @type {{frequency: number}[]} */
  const buckets = (await (await tiles).json()).aggregations[0].buckets;
  assert.equal(
    buckets.reduce((sum, { frequency }) => sum + frequency, 0),
    1000,
  );
  await shows(page, "#scale", `${buckets[0].frequency} match${buckets[0].frequency === 1 ? "" : "es"} a tile`);
});

scenario("all the matches are saved, as text that a spreadsheet will not run", async (page) => {
  await page.goto("/map/#q=buoy OR mooring");
  await shows(page, "#tally", "of 1,003");
  assert.equal(
    new Set(JSON.parse(await saved(page, "GeoJSON")).features.map((/** @type {{id: string}} */ f) => f.id)).size,
    1003,
  );
  const rows = (await saved(page, "CSV")).trim().split("\r\n");
  assert.equal(rows.length, 1004);
  assert.match(rows[1], /^"a0004","First",5,60,,.*"'=First mooring"/);
  await shows(page, "#saving", "Saved 1,003 records.");
});

scenario("matched words are marked in context, and records at one point can all be opened", async (page) => {
  await page.goto(`/map/#${new URLSearchParams({ q: 'moor* "chains parted" NOT (gale buoy)' })}`);
  await shows(page, "[aria-busy=false] #tally", "1–3 of 3");
  assert.deepEqual(await page.locator("#records li:first-child mark").allInnerTexts(), ["mooring", "Chains parted"]);
  assert((await page.locator("#records .description").first().innerText()).indexOf("Chains") < 30);
  await page.mouse.click(...(await onMap(page)));
  for (const nth of ["First", "Second", "Third"]) {
    await page.locator(".pick button", { hasText: nth }).click();
    await shows(page, "#records [open] .title", nth);
  }
});

scenario("an error marks its field, and a drawn area outlasts a place that was typed and erased", async (page) => {
  for (const [fields, name, label] of [
    ["q=(oil", "q", "Words"],
    ["filter=mag >", "filter", "Filter"],
    ["since=2020&until=2019", "until", "Until"],
    ["place=Atlantis", "place", "Place"],
    ["exclude_collections=x", "exclude_collections", "Except archives"],
  ]) {
    await page.goto(`/map/#${fields}`);
    await shows(page, "#fault", new RegExp(`^${label}: `));
    assert.equal(await page.locator("[aria-invalid]").getAttribute("name"), name);
  }
  await page.goto("/map/#q=reef&bbox=170,-20,180,0");
  await shows(page, "#tally", "1–1 of 1");
  assert.equal(await page.locator("#fault, [aria-invalid]").count(), 0);
  for (const key of ["x", "Backspace", "Enter"]) await page.getByLabel("Place").press(key);
  assert.match(page.url(), /bbox=170/);
});

scenario(
  "on a phone a finger drags a box and taps a polygon, and the paging controls do not overlap",
  async (page) => {
    await page.goto("/map/#q=buoy");
    await page.locator("#next").tap();
    await shows(page, "[aria-busy=false] #tally", "26–50 of 1,000");
    const [tally, previous, next] = await Promise.all(
      ["#tally", "#previous", "#next"].map(async (id) => (await page.locator(id).boundingBox()) ?? assert.fail()),
    );
    assert(previous.x >= tally.x + tally.width || previous.y >= tally.y + tally.height);
    assert(next.x >= previous.x + previous.width && next.x + next.width <= 320);

    await page.getByRole("button", { name: "Draw box" }).tap();
    const screen = await page.context().newCDPSession(page);
    for (const [type, d] of /** @type {const} */ ([
      ["touchStart", -60],
      ["touchMove", 0],
      ["touchMove", 60],
    ])) {
      const [x, y] = await onMap(page, d, d);
      await screen.send("Input.dispatchTouchEvent", { type, touchPoints: [{ x, y }] });
    }
    await page.waitForTimeout(200); // a finger that is lifted in motion flings, and a browser ignores the next tap
    await screen.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await shows(page, "[aria-busy=false] #tally", /^1–25 of \d+ records/);
    assert.match(page.url(), /bbox=/);

    await page.getByRole("button", { name: "Draw polygon" }).tap();
    for (const [dx, dy] of [
      [-80, -40],
      [80, -40],
      [80, 60],
      [-80, 60],
    ])
      await page.touchscreen.tap(...(await onMap(page, dx, dy)));
    await page.getByRole("button", { name: "Undo" }).tap();
    await page.getByRole("button", { name: "Done" }).tap();
    await page.waitForURL(/polygon=([^,]+,){5}[^,]+$/);
  },
  { viewport: { width: 320, height: 900 }, hasTouch: true, isMobile: true },
);

scenario("a record's text stays text", async (page) => {
  await page.goto("/map/#q=bold");
  await shows(page, "#records .title", markup);
  await page.mouse.move(...(await onMap(page)));
  await shows(page, ".leaflet-tooltip", markup);
  await page.mouse.click(...(await onMap(page)));
  await shows(page, ".particulars dt", markup);
  assert.equal(await page.locator("#injected").count(), 0);
  assert.deepEqual(await page.locator(".particulars a").allInnerTexts(), ["Whole record", "report"]);
  await shows(page, ".particulars code", "s3://bucket/scan.laz");
  const whole = await wholeRecord(page);
  assert.equal((await whole.json()).properties.title, markup);
});

scenario("bad input is explained, and leaves no old answer", async (page) => {
  for (const [fields, message] of [
    ["place=bahia", "Try Bahía Larga"],
    ["since=2023-02-30", "is not a time"],
    ["since=2024&until=2020", "is earlier than Since"],
    ["q=(oil", "Words: "],
    ["q=mag>4", "is not syntax"],
    ["q=oil title:wreck", "“title:wreck” is not syntax"],
    ["q=wreck~1", "is not syntax"],
    ["bbox=1,2,x,4", "not a list of degrees"],
    ["q=erosion&collections=a0000,a001", "No member is named “a001”"],
    ["q=erosion&exclude_collections=A0001", "Try a0001"],
    ["q=oil&token=cut", "place among the pages is damaged"],
  ]) {
    await page.goto("/map/#q=ledger");
    await shows(page, "#records", "no position");
    await page.goto(`/map/#${fields}`);
    await shows(page, "[data-status=failed] #verdict", message);
    assert.equal(await page.locator("#records li, #funnel li").count(), 0);
  }
});

scenario("the map and the command read typed words alike", async (page) => {
  const signs = [" ", ",", " -", " −", " - ", " !", " NOT ", " / "];
  const operands = ["oil", "'oil", "#oi*", "«oil»", "(oil)", 'kind:"oil"'];
  for (const q of signs.flatMap((sign) => operands.map((operand) => `erosion${sign}${operand}`))) {
    const args = ["search", "--url", nodes[0].url, "--json", "--stem", "--limit", "25", "--deadline", "10s", "--", q];
    const command = spawnSync(process.env.TIDEWATER ?? "", args, { encoding: "utf8" });
    await page.goto("about:blank");
    if (command.status === 2) {
      await open(page, { q });
      await shows(page, "[data-status=failed] #verdict", "is not syntax");
      continue;
    }
    const [reply] = await Promise.all([page.waitForResponse("**/search"), open(page, { q })]);
    /** @param {{features: {id: string}[]}} found */
    const ids = (found) => found.features.map(({ id }) => id);
    assert.deepEqual(ids(await reply.json()), ids(JSON.parse(command.stdout)), q);
  }
});

scenario(
  "1,000 records and the network fit a narrow screen",
  async (page) => {
    for (const [fields, last] of [
      ["q=buoy&limit=1000", "#records li:nth-child(1000)"],
      ["view=network", "#member-rows tr:nth-child(6)"],
    ]) {
      await page.goto(`/map/#${fields}`);
      await page.locator(last).waitFor({ state: "attached" });
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
    }
  },
  { viewport: { width: 360, height: 740 } },
);

scenario(
  "a private node's page takes a reader token as the password",
  async (page) => {
    assert.equal((await fetch(`${nodes[5].url}/map/`)).status, 401);
    await page.goto(`${nodes[5].url}/#q=buoy&collections=a0005`);
    await shows(page, "#tally", "of 1,000");
  },
  { httpCredentials: { username: "", password: readerToken } },
);

for (const attempt of [1, 2, 3]) {
  scenario(
    `a copied link opens at a private node that is 80 ms away (${attempt})`,
    async (page) => {
      const devTools = await page.context().newCDPSession(page);
      await devTools.send("Network.enable");
      const line = { offline: false, latency: 80, downloadThroughput: -1, uploadThroughput: -1 };
      await devTools.send("Network.emulateNetworkConditions", line);
      await page.goto(`${nodes[5].url}/map/#q=buoy&collections=a0005`);
      await shows(page, "#tally", "of 1,000");
      await shows(page, "#signed-in", "Signed in");
    },
    { httpCredentials: { username: "", password: readerToken } },
  );
}

scenario(
  "signing out forgets the token, and a replaced one is not asked with again and again",
  async (page) => {
    await open(page, { q: "erosion" });
    await page.getByRole("link", { name: "Sign in" }).click();
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByRole("link", { name: "Sign in" }).waitFor();
    await page.getByRole("link", { name: "Network" }).click();
    const reader = await page.evaluate(async () => (await fetch("../readyz")).json());
    assert.equal(reader.has_token, undefined);

    await page.getByRole("link", { name: "Sign in" }).click();
    await shows(page, "#signed-in", "Signed in");
    let asked = 0;
    await page.route("**/network", (route) => (asked++, route.fulfill({ status: 401, json: {} })));
    await shows(page, "#health", "Your token is no longer valid");
    await page.waitForTimeout(4000);
    assert.equal(asked, 1);
  },
  { httpCredentials: { username: "", password: nodes[0].token } },
);

test("a token in the address does not outlast a sign-out", async (t) => {
  const page = await browser.newPage();
  t.after(() => page.close());
  await page.goto(`${nodes[5].url.replace("//", `//ana:${readerToken}@`)}/map/#q=buoy&collections=a0005`);
  await page.waitForFunction((token) => !document.URL.includes(token), readerToken);
  await shows(page, "#tally", "of 1,000");
  const reloaded = page.waitForResponse((response) => response.request().isNavigationRequest());
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal((await reloaded).status(), 401);
});

scenario(
  "a prompt that is given up at a private node leaves a way to sign in",
  async (page) => {
    await page.goto(`${nodes[5].url}/map/#q=buoy`);
    assert.match((await page.getByRole("link", { name: "Sign in" }).getAttribute("href")) ?? "", /sign-in#q=buoy$/);
  },
  { httpCredentials: { username: "", password: "a-wrong-answer-to-the-prompt" } },
);

test("hidden records leave the screen once its token is gone", async (t) => {
  const properties = { datetime: "2020-01-01T00:00:00Z", title: "Tern roost", "tidewater:visibility": "own" };
  await write(0, "POST", "bulk", JSON.stringify({ type: "Feature", id: "roost", geometry: null, properties }));
  t.after(() => write(0, "DELETE", "items/roost"));
  const context = await browser.newContext({ baseURL: nodes[0].url, ...withToken });
  t.after(() => context.close());
  const signedInTab = async () => {
    const tab = await context.newPage();
    await tab.goto("/sign-in#q=roost");
    await shows(tab, "#records", "Tern roost");
    return tab;
  };
  const [first, second, third] = [await signedInTab(), await signedInTab(), await signedInTab()];
  await first.route("**/{search,changes}", (route) => route.fulfill({ status: 401, json: {} }));
  await first.getByRole("button", { name: "CSV", exact: true }).click();
  await shows(first, "#verdict", "Your token is no longer valid");
  await second.getByRole("button", { name: "Sign out" }).click();
  await shows(third, "#verdict", "You have been signed out");
  for (const tab of [first, third]) assert.doesNotMatch(await tab.content(), /Tern roost/);
});

scenario(
  "a phone shows what hides a record beside a long title, and is not told about keys",
  async (page) => {
    await page.route("**/search", async (route) => {
      const json = await (await route.fetch()).json();
      const hidden = { "tidewater:visibility": "members", "tidewater:embargo_until": "2999-01-01T00:00:00Z" };
      Object.assign(json.features[0].properties, hidden);
      json.features[0].collection = "The archive with a very long title indeed ".repeat(3);
      await route.fulfill({ json });
    });
    await open(page, { q: "reef" });
    for (const hasText of ["members only", "embargo until"]) {
      const { x, width } = (await page.locator(".tag", { hasText }).boundingBox()) ?? assert.fail();
      assert(x + width <= 360 - 16, hasText);
    }
    await page.getByRole("button", { name: "Draw box" }).tap();
    await shows(page, "#hint", /^Drag, or tap two corners.$/);
  },
  { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true },
);

scenario("a bar of the timeline stays within the search's dates, and a link's order and size stay", async (page) => {
  await open(page, { q: "erosion", since: "2005-02-10", until: "2024-02-20", sort: "+datetime", limit: "50" });
  await shows(page, "#latest", "2024");
  await page.locator("#bars").press("ArrowRight");
  await page.locator("#bars").press("Enter");
  await shows(page, "#tally", "of 2 records");
  assert.match(page.url(), /since=2005-02-10&until=2005&sort=%2Bdatetime&limit=50$/);
});

scenario("slips in a filter get a hint, and one match is not several", async (page) => {
  await open(page, { filter: "datetime > 2022-01-01" });
  await shows(page, "#verdict", "DATE('2022-01-01')");
  await open(page, { filter: "title LIKE 'Dog*'" });
  await shows(page, "#verdict", "'Dog%'");
  await open(page, { filter: "title LIKE 'Dog%'" });
  await shows(page, "#scale", /1 match a tile/);
});

scenario(
  "signing in shows hidden records, marks them and keeps the search",
  async (page) => {
    const properties = { datetime: "2020-01-01T00:00:00Z", title: "Plover nest", "tidewater:visibility": "own" };
    const body = JSON.stringify({ type: "Feature", id: "nest", geometry: null, properties });
    await write(0, "POST", "bulk", body);
    await open(page, { q: "plover" });
    await shows(page, "#tally", "No records");
    await page.getByRole("link", { name: "Sign in" }).click();
    await shows(page, "#records .tag", "this archive only");
    assert.equal(await page.locator("#records li").count(), 1);
    assert(await page.locator("#sign-in").isHidden());
    const next = page.waitForRequest((r) => r.url().endsWith("/search") && "tidewater-require-token" in r.headers());
    await page.evaluate(() => (location.hash = "q=nest"));
    await next;
    await write(0, "DELETE", "items/nest");
  },
  { httpCredentials: { username: "", password: nodes[0].token } },
);

const withToken = { httpCredentials: { username: "", password: nodes[0].token } };

scenario(
  "a page that was opened while its node was not ready knows whose view it has",
  async (page) => {
    await page.route("**/readyz", (route) => route.fulfill({ status: 503, json: { description: "recovering" } }));
    await open(page, { q: "erosion" });
    await shows(page, "#tally", "of 60 records");
    await page.getByRole("link", { name: "Sign in" }).waitFor();
    await page.setExtraHTTPHeaders({ Authorization: `Bearer ${nodes[0].token}` });
    await page.reload();
    await shows(page, "#tally", "of 60 records");
    assert(await page.locator("#sign-in").isHidden());
    await page.setExtraHTTPHeaders({ Authorization: "Bearer one-that-has-been-replaced" });
    await page.evaluate(() => (location.hash = "q=bluff"));
    await shows(page, "#verdict", "Your token is no longer valid. Sign in again.");
    await page.getByRole("link", { name: "Sign in" }).waitFor();
  },
  { httpCredentials: { username: "", password: "a-wrong-answer-to-the-prompt" } },
);

scenario("a tab that looks signed out saves nothing once the browser sends a token", async (page) => {
  await open(page, { q: "erosion" });
  await shows(page, "#tally", "of 60 records");
  await page.setExtraHTTPHeaders({ Authorization: `Bearer ${nodes[0].token}` });
  await page.getByRole("button", { name: "CSV", exact: true }).click();
  await shows(page, "#saving", "Not saved. You have been signed in");
});

scenario(
  "a later page of another reader's list leads to the first",
  async (page) => {
    await open(page, { q: "erosion" });
    const turn = async () => {
      await shows(page, "#tally", /^1–25 of 60/);
      await page.locator("#next").click();
      await shows(page, "#tally", "26–50 of 60");
    };
    await turn();
    await page.getByRole("link", { name: "Sign in" }).click();
    await turn();
    const stranger = await browser.newPage();
    await stranger.goto(page.url());
    await shows(stranger, "#tally", /^1–25 of 60/);
    await stranger.close();
  },
  withToken,
);

scenario("tiles and a timeline that are partial say so, even if they are empty", async (page) => {
  await page.route("**/aggregate", async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(json.coverage, lacksOne);
    for (const aggregation of json.aggregations) aggregation.buckets = [];
    await route.fulfill({ json });
  });
  await open(page, { q: "reef" });
  await shows(page, "#scale", "partial, with 1 archive missing");
  await shows(page, "#brushed", "Partial.");
});

scenario("numbers, ids, heights and assets are shown and saved as they were written", async (page) => {
  await open(page, { q: "cell" });
  await page.locator("#records summary").click();
  await shows(page, ".particulars dl", /^idbig.*h3617700169958293503depth-1.50properties.idstation-4/);
  assert.match(await saved(page, "GeoJSON"), /\[10.10,54,-35.5\].*"h3":617700169958293503,"depth":-1.50/);
  assert.match(await saved(page, "CSV"), /"big",10.10,54,".*-35.5.*,617700169958293503,-1.50,.*example.org.a.pdf/);
});

scenario("an abandoned search draws nothing, and the last one's timeline goes at once", async (page) => {
  const placesCome = await hold(page, "**/places");
  await open(page, { q: "erosion", place: "bahia larga" });
  await shows(page, "#verdict", "Searching");
  await open(page, { q: "buoy" });
  await shows(page, "#earliest", "2001");
  placesCome();
  await page.locator("#places option").waitFor({ state: "attached" });
  await page.waitForTimeout(500);
  assert.match(await page.locator("#earliest").innerText(), /^2001/);

  await hold(page, "**/aggregate");
  await open(page, { q: "reef" });
  await shows(page, "#tally", "1–2 of 2");
  assert.equal(await page.locator("#bars span").count(), 0);
});

scenario("a save asks for fewer records when a page is too large, and outlasts a turn of the page", async (page) => {
  await open(page, { q: "buoy" });
  await shows(page, "#tally", "1–25 of 1,000");
  await page.route("**/search", async (route) => {
    const { limit, count } = route.request().postDataJSON();
    if (!count) await shows(page, "#tally", "26–50");
    const json = await (await route.fetch()).json();
    if (limit > 400) Object.assign(json, { features: [], links: [], coverage: { ...json.coverage, ...lacksOne } });
    await route.fulfill({ json });
  });
  const file = saved(page, "GeoJSON");
  await shows(page, "#saving", "Fetched");
  await page.locator("#next").click();
  assert.equal(JSON.parse(await file).features.length, 1000);
  await shows(page, "#saving", /^Saved 1,000 records.$/);
});

scenario("a save of several pages has the writes that were made between them", async (page) => {
  const { archive } = nodes[0];
  /** @param {string} id @param {number} year */
  const put = (id, year) => {
    const properties = { datetime: `${year}-01-01T00:00:00Z`, title: "Drifter" };
    return write(0, "POST", "bulk", JSON.stringify({ type: "Feature", id, geometry: null, properties }));
  };
  await Promise.all([put("sinks", 2010), put("rises", 2000), put("goes", 2010)]); // the buoys are of 2001
  await open(page, { q: "buoy OR drifter" });
  await shows(page, "#tally", "of 1,003");
  /** @type {Promise<unknown> | undefined} */
  let written;
  await page.route("**/search", async (route) => {
    if (route.request().postDataJSON().token) {
      await (written ??= Promise.all([put("sinks", 2000), put("rises", 2010), write(0, "DELETE", "items/goes")]));
    }
    await route.continue();
  });
  /** @type {{coverage: {status: string}, features: {id: string, collection: string}[]}} */
  const { coverage, features } = JSON.parse(await saved(page, "GeoJSON"));
  await Promise.all(["sinks", "rises"].map((id) => write(0, "DELETE", `items/${id}`)));
  const drifters = features.filter(({ collection }) => collection === archive).map(({ id }) => id);
  assert.deepEqual([coverage.status, features.length, drifters.sort()], ["complete", 1002, ["rises", "sinks"]]);
});

/** Runs a test on a search of two pages, of which the first node has one record. @param {Page} page @param {() => Promise<void>} test */
async function withTwoPages(page, test) {
  const properties = { datetime: "2010-01-01T00:00:00Z", title: "Drifter" };
  const body = JSON.stringify({ type: "Feature", id: "extra", geometry: null, properties });
  await write(0, "POST", "bulk", body);
  try {
    await open(page, { q: "buoy OR drifter" });
    await shows(page, "#tally", "of 1,001");
    await test();
  } finally {
    await write(0, "DELETE", "items/extra");
  }
}

scenario("a purge fails a save only if that archive has a match", (page) =>
  withTwoPages(page, async () => {
    /** @type {{features: {collection: string}[]}} */
    const { features } = JSON.parse(await saved(page, "GeoJSON"));
    let archives = nodes
      .map(({ archive }) => archive)
      .filter((name) => features.every((f) => f.collection !== name))
      .slice(0, 1);
    assert.equal(archives.length, 1);
    await page.route("**/changes", (route) => {
      const { cursor, after } = route.request().postDataJSON();
      if (!after || archives.length === 0) return route.continue();
      return route.fulfill({ status: 410, json: { archives: archives.splice(0), resume_cursor: cursor } });
    });
    assert.equal(JSON.parse(await saved(page, "GeoJSON")).features.length, 1001);
    await shows(page, "#saving", /^Saved 1,001 records.$/);
    archives = [nodes[0].archive];
    await page.getByRole("button", { name: "GeoJSON", exact: true }).click();
    await shows(page, "#saving", /Not saved.*was purged/);
  }),
);

scenario("a save follows the changes from the node's manifests, or from where an archive can tell them", (page) =>
  withTwoPages(page, async () => {
    /** @type {{cursor?: string, max_fanout?: number}[]} */
    const asked = [];
    await page.route("**/changes", (route) => {
      const body = route.request().postDataJSON();
      if (asked.push(body) !== 2) return route.continue();
      return route.fulfill({ status: 410, json: { archives: [nodes[0].archive], resume_cursor: "start" } });
    });
    await saved(page, "GeoJSON");
    await shows(page, "#saving", /^Saved 1,001 records.$/);
    assert.deepEqual([asked[0].max_fanout, asked[2].cursor], [0, "start"]);
  }),
);

scenario("a save reads again an archive that cannot tell its changes", (page) =>
  withTwoPages(page, async () => {
    const { archive } = nodes[0];
    const coverage = { status: "partial", missing: [{ archive, reason: "unsupported" }] };
    await page.route("**/changes", (route) => route.fulfill({ json: { coverage, cursor: "c", more: false } }));
    let [readings, restless] = [0, false];
    await page.route("**/search", async (route) => {
      /** @type {{features: {id: string, reading?: number}[]}} */
      const json = await (await route.fetch()).json();
      if (route.request().postDataJSON().collections.join() !== archive)
        json.features = json.features.filter(({ id }) => id !== "extra");
      else if (restless) json.features[0].reading = readings++;
      await route.fulfill({ json });
    });
    await saved(page, "GeoJSON");
    await shows(page, "#saving", /^Saved 1,001 records.$/);
    restless = true;
    await saved(page, "GeoJSON");
    await shows(page, "#saving", `partial: it may lack records of ${archive}.`);
  }),
);

scenario("a partial save says so inside, and hides no formula behind a space", async (page) => {
  await open(page, { q: "reef" });
  await shows(page, "#tally", "1–2 of 2");
  assert.equal(JSON.parse(await saved(page, "GeoJSON")).coverage.status, "complete");
  await page.route("**/search", async (route) => {
    const json = await (await route.fetch()).json();
    json.coverage.status = "partial"; // as when the roster is in doubt
    Object.assign(json.features[0].properties, { a: " =1+1", b: "\n=1+1", c: "＝1+1", d: "x;=1" });
    await route.fulfill({ json });
  });
  assert.equal(JSON.parse(await saved(page, "GeoJSON")).coverage.status, "partial");
  assert.match(await saved(page, "CSV"), /"' =1\+1","'\n'=1\+1","'＝1\+1","x;'=1"/);
});

scenario("a timeline of too many months is drawn by year, and is whole", async (page) => {
  await page.route("**/aggregate", async (route) => {
    const json = await (await route.fetch()).json();
    if (!route.request().postDataJSON().datetime_frequency_interval) json.aggregations[0].overflow = 1;
    await route.fulfill({ json });
  });
  await open(page, { q: "reef" });
  await shows(page, "#brushed", /^Drag across/);
});

scenario("a track keeps its tile once its line is out of sight", async (page) => {
  await open(page, { q: "dogleg" });
  await shows(page, "#scale", "1 match a tile");
  /** @type {object[]} */
  let tiles = [];
  for (let i = 0; i < 4; i++) {
    const counted = page.waitForResponse("**/aggregate");
    await page.locator(".leaflet-control-zoom-in").click();
    tiles = (await (await counted).json()).aggregations[0].buckets;
    await page.waitForTimeout(400);
  }
  assert.equal(tiles.length, 1);
  await shows(page, "#scale:visible", "1 match a tile");
});

scenario("while a search waits, nothing acts on the one before or describes it", async (page) => {
  await open(page, { q: "erosion" });
  await page.locator("#next").waitFor();
  await page.locator("#scale").waitFor();
  const releases = [await hold(page, "**/search"), await hold(page, "**/aggregate")];
  await page.getByLabel("Words", { exact: true }).fill("reef");
  await page.keyboard.press("Enter");
  await shows(page, "#verdict", "Searching…");
  for (const stale of ["#next", "#save button", "#records li", "#scale", "#funnel .figure"]) {
    assert.equal(await page.locator(`${stale}:visible`).count(), 0, stale);
  }
  assert.equal(await page.locator("#tally").innerText(), "");
  for (const release of releases) release();
  await shows(page, "#tally", "1–2 of 2");
  assert.equal(JSON.parse(await saved(page, "GeoJSON")).features.length, 2);
});

scenario("quotes inside a filter's strings stay as they are", async (page) => {
  for (const filter of ["vessel = 'RV “Atlantis”'", "site = 'Martha’s Vineyard'", "site = ‘Martha’s Vineyard’"]) {
    await page.goto("about:blank");
    await open(page, { filter });
    await shows(page, "#records li:only-child", "Landing");
  }
  await page.locator("#records summary").click();
  const whole = await wholeRecord(page);
  assert.match(await whole.text(), /Landing/);
});

scenario("a polygon with a notch on the antimeridian leaves the notch out, on any copy of the world", async (page) => {
  const corners = [
    [170, 12],
    [195, 12],
    [195, -12],
    [170, -12],
    [170, -7],
    [188, -7],
    [188, 7],
    [170, 7],
  ];
  for (const shift of [0, -360, 720]) {
    await page.goto("about:blank");
    await open(page, { q: "notch", polygon: corners.map(([lon, lat]) => [lon + shift, lat]).join() });
    await shows(page, "#records li:only-child", "Notch -170");
  }
});

scenario(
  "a polygon that overlaps itself on the antimeridian leaves the overlap out, as it does elsewhere",
  async (page) => {
    await open(page, { q: "notch", polygon: "195,0,168,9,185,-14,185,14,168,-9" });
    await shows(page, "#records li:only-child", "Notch -170");
  },
);

scenario("places whose names differ only in their vowel signs are not joined", async (page) => {
  const features = Object.entries({ पटना: -170, पाटन: 180 }).map(([name, lon]) => ({
    type: "Feature",
    properties: { name },
    geometry: { type: "Point", coordinates: [lon, 0] },
  }));
  await page.route("**/places", (route) => route.fulfill({ json: { type: "FeatureCollection", features } }));
  await open(page, { q: "notch", place: "पटना" });
  await shows(page, "#records li:only-child", "Notch -170");
});

scenario("a bad instant marks its own field, and a mistyped property is pointed out", async (page) => {
  for (const until of ["2024-06-01T12:00", "2023-02-30T00:00:00Z"]) {
    await open(page, { since: "2020-01-01T00:00:00+02:00", until });
    await shows(page, "#fault", `Until: “${until}”`);
  }
  await open(page, { filter: "title <> 'a b' AND Vessel IS NOT NULL" });
  await shows(page, "#verdict", "No archive lists a property named “Vessel”. Did you mean “vessel”?");
  await open(page, {
    filter:
      "depth < 1e3 AND datetime > TIMESTAMP('2001-01-01T00:00:00Z') AND id IN ('big', 'it\\'s') AND id ILIKE 'b%'",
  });
  await shows(page, "#tally", "1–1 of 1");
  assert.doesNotMatch(await page.locator("#verdict").innerText(), /No archive lists/);
});

scenario("matches with no position are told of at any zoom, and odd text does not spoil a page", async (page) => {
  await open(page, { q: "ledger OR pier" });
  await shows(page, "#scale", "1 not drawn");
  await open(page, { keywords: "strange" });
  await shows(page, "#records", "Oddity");
});

scenario("a tile is searched within the search's area and filter", async (page) => {
  const filter = JSON.stringify({ op: "=", args: [{ property: "title" }, "Pier"] });
  await page.route("**/aggregate", async (route) => {
    const json = await (await route.fetch()).json();
    if (json.aggregations?.length === 1 && json.aggregations[0].name.includes("geotile"))
      json.aggregations[0].buckets = [{ key: "4/8/7", frequency: 2 }];
    await route.fulfill({ json });
  });
  await open(page, { filter, bbox: "19,9,20.0015,11" });
  await shows(page, "[aria-busy=false] #tally", "1–2 of 2");
  await shows(page, "#scale", "2 matches a tile");
  await page.mouse.click(...(await onMap(page)));
  await page.getByRole("button", { name: "Search this tile" }).click();
  await page.waitForURL(/bbox=19.*tile=0/);
  const [, south, east] = (new URLSearchParams(new URL(page.url()).hash).get("tile") ?? "").split(",").map(Number);
  assert(south > 0 && !Number.isInteger(east * 1024), "the box holds the edges of the tile's neighbours");
  await shows(page, "[aria-busy=false] #tally", "1–2 of 2");

  const narrowed = page.waitForResponse((r) =>
    /"intersects".*"centroid_bbox":\[(19|20)/.test(r.request().postData() ?? ""),
  );
  for (let i = 0; i < 4; i++) await page.locator(".leaflet-control-zoom-in").click({ delay: 300 });
  assert.equal((await narrowed).status(), 200);
});

scenario("a tile's search finds the track that it counts, and its button lies clear of the tools", async (page) => {
  await open(page, { q: "dogleg", bbox: "29,-41,41,-29" });
  await shows(page, "[aria-busy=false] #tally", "1–1 of 1");
  await shows(page, "#scale", "1 match a tile");
  const [x, y] = await onMap(page, 3, -3);
  const tool = await page.locator("#clear-area").boundingBox();
  assert(tool);
  const to = [tool.x + tool.width / 2, tool.y + tool.height + 45];
  await page.mouse.move(x, y);
  await page.mouse.down();
  await page.mouse.move(to[0], to[1], { steps: 5 });
  await page.waitForTimeout(200); // so that the map does not glide on
  await page.mouse.up();
  await page.waitForTimeout(600);
  await page.mouse.click(to[0], to[1]);
  await page.getByRole("button", { name: "Search this tile" }).click({ timeout: 5000 });
  await page.waitForURL(/tile=/);
  await shows(page, "[aria-busy=false] #tally", "1–1 of 1");
  await page.getByRole("button", { name: "Clear area" }).click();
  await page.waitForURL(/#q=dogleg$/);
});

scenario("a mistyped place, a small operator and a quoted number get a hint", async (page) => {
  await open(page, { place: "Bahia Lagra" });
  await shows(page, "#verdict", "Try Bahía Larga");
  await open(page, { q: "erosion or reef" });
  await shows(page, "#verdict", "it is written OR");
  await open(page, { filter: "depth > '4'" });
  await shows(page, "#verdict", "To compare numbers, write 4");
});

scenario("the timeline begins with the search's time, though a span began before", async (page) => {
  await page.route("**/aggregate", async (route) => {
    const json = await (await route.fetch()).json();
    if (json.aggregations[0].name === "datetime_frequency")
      json.aggregations[0].buckets.unshift({ key: "2001-05-01T00:00:00Z", frequency: 7 });
    await route.fulfill({ json });
  });
  await open(page, { q: "erosion", since: "2020" });
  await shows(page, "#earliest", /^2020-01$/);
  await page.locator("#bars").press("ArrowRight");
  await shows(page, "#brushed", "2020-01: 8 records by start date");
});

scenario("a later page counts again what was partial, and never totals less than it has shown", async (page) => {
  let partial = "aggregate";
  await page.route(/(search|aggregate)$/, async (route) => {
    const json = await (await route.fetch()).json();
    if (route.request().url().endsWith(partial)) {
      Object.assign(json, { numberMatched: 30, coverage: { ...json.coverage, ...lacksOne } });
    }
    await route.fulfill({ json });
  });
  await open(page, { q: "erosion" });
  await shows(page, "#brushed", /^Partial/);
  partial = "search";
  await page.locator("#next").click();
  await shows(page, "#tally", "26–50 of at least 50 records");
  await shows(page, "#brushed", /^Drag across/);
});

scenario(
  "a save waits long only once for a silent archive, names its columns apart, and can be cancelled",
  async (page) => {
    await open(page, { q: "buoy OR mooring" });
    await shows(page, "#tally", "of 1,003");
    /** @type {number[][]} */
    const asked = [];
    await page.route("**/search", async (route) => {
      const { limit, deadline_ms } = route.request().postDataJSON();
      const json = await (await route.fetch()).json();
      asked.push([limit, deadline_ms]);
      Object.assign(json.features[0]?.properties ?? {}, { id: 1, "properties.id": 2 });
      await route.fulfill({ json: { ...json, coverage: { ...json.coverage, ...lacksOne } } });
    });
    const header = (await saved(page, "CSV")).split("\r\n")[0].split(",");
    assert.equal(new Set(header).size, header.length);
    assert.deepEqual(asked, [
      [1000, 750],
      [1, 10000],
      [1000, 750], // the first page again, once there is a cursor of the changes
      [1000, 750],
    ]);

    await hold(page, "**/search");
    await page.getByRole("button", { name: "CSV" }).click();
    await page.getByRole("button", { name: "Cancel" }).click();
    await shows(page, "#saving", "You cancelled it.");
  },
);

scenario("a save's status names its search under another, and a changed form is not saved", async (page) => {
  await open(page, { q: "reef" });
  await shows(page, "[aria-busy=false] #tally", "1–2 of 2");
  await page.route("**/search", async (route) => {
    if (!route.request().postDataJSON().count) await shows(page, "#tally", "of 60");
    await route.continue();
  });
  const file = saved(page, "CSV");
  await shows(page, "#saving", /^Fetched/);
  await page.evaluate(() => (location.hash = "q=erosion"));
  await file;
  await shows(page, "#saving", "Your earlier search for “reef”: Saved 2 records.");
  await page.getByLabel("Words", { exact: true }).fill("pier");
  await page.getByRole("button", { name: "CSV" }).click();
  await shows(page, "#saving", /^Not saved. The form has changed/);
});

scenario("a save that fails behind the network view says so afterwards", async (page) => {
  await open(page, { q: "reef" });
  await shows(page, "[aria-busy=false] #tally", "1–2 of 2");
  await page.route("**/search", (route) => shows(page, "#health", "Members").then(() => route.abort()));
  await page.getByRole("button", { name: "CSV" }).click();
  await page.getByRole("link", { name: "Network" }).click();
  await page.locator("#saving", { hasText: "Not saved" }).waitFor({ state: "attached" });
  await page.unroute("**/search");
  await page.getByRole("link", { name: "Search", exact: true }).click();
  await shows(page, "[aria-busy=false] #tally", "1–2 of 2");
  await shows(page, "#saving", /^Not saved. This node does not answer/);
});

scenario("a request waits for a password prompt, but not for a frozen node", async (page) => {
  await page.clock.install();
  await open(page, { q: "reef" });
  await shows(page, "[aria-busy=false] #tally", "1–2 of 2");
  await page.route("**/network", (route) => route.fulfill({ status: 401, json: {} }));
  const [release, asked] = [await hold(page, "**/search"), page.waitForRequest("**/search")];
  const file = saved(page, "CSV");
  await asked;
  await Promise.all([page.waitForResponse("**/network"), page.clock.fastForward(16_000)]);
  release();
  await file;

  await page.route("**/network", (route) => route.abort());
  await hold(page, "**/search");
  await Promise.all([page.waitForRequest("**/search"), page.getByRole("button", { name: "CSV" }).click()]);
  await page.clock.fastForward(16_000);
  await shows(page, "#saving", "This node does not answer");
});

scenario(
  "a sign-in that is given up leads back to the map",
  async (page) => {
    await open(page, { q: "reef" });
    await page.getByRole("link", { name: "Sign in" }).click();
    await page.getByRole("link", { name: "Back to the map" }).click();
    await shows(page, "#tally", "of 2 records");
  },
  { httpCredentials: { username: "", password: "a-wrong-answer-to-the-prompt" } },
);

scenario("a damaged place offers the first page, and a proxy's error is in plain words", async (page) => {
  await open(page, { q: "erosion", from: "25", token: "damaged" });
  await shows(page, "#verdict", "place among the pages is damaged");
  await page.getByRole("button", { name: "First page" }).click();
  await shows(page, "#tally", "1–25 of 60");
  await page.route("**/search", (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }));
  await page.locator("#next").click();
  await shows(page, "#verdict", "This node does not answer");
});

scenario(
  "a framed area lies clear of the buttons, and so does a popup in the far north",
  async (page) => {
    await page.route("**/search", async (route) => {
      const json = await (await route.fetch()).json();
      for (const item of json.features) item.geometry.coordinates = [0, 89];
      await route.fulfill({ json });
    });
    await open(page, { q: "mooring", bbox: "-60,-89,60,89" });
    await shows(page, "[aria-busy=false] #tally", "1–3 of 3");
    const [[x, middle], tools] = [await onMap(page), await page.locator("#tools").boundingBox()];
    assert(tools);
    const clear = tools.y + tools.height;
    const listed = page.locator(".pick", { hasText: "3 records" });
    const pickFrom = async (/** @type {number} */ y) => {
      for (; y < middle && !(await listed.count()); y += 4) await page.mouse.click(x, y);
      await page.waitForFunction(
        (y) => (document.querySelector(".pick")?.getBoundingClientRect().top ?? 0) >= y,
        clear,
      );
      return y;
    };
    assert((await pickFrom(tools.y)) > clear);
    await page.locator(".leaflet-popup-close-button").click();
    await listed.waitFor({ state: "detached" });
    while (!(await page.locator(".leaflet-control-zoom-out.leaflet-disabled").count()))
      await page.locator("#map").press("-", { delay: 100 });
    await page.waitForFunction(() => !document.querySelector(".leaflet-pan-anim, .leaflet-zoom-anim"));
    await pickFrom(tools.y);
  },
  { viewport: { width: 1400, height: 760 } },
);

scenario("asking again counts again, on any page", async (page) => {
  await page.route("**/search", async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, coverage: { ...json.coverage, ...lacksOne } } });
  });
  await open(page, { q: "erosion" });
  await page.locator("#next").click();
  for (let i = 0; i < 2; i++) {
    await shows(page, "[aria-busy=false] #tally", "26–50");
    const counted = page.waitForRequest((r) => /datetime_frequency/.test(r.postData() ?? ""));
    await page.getByRole("button", { name: "Ask again" }).click();
    await counted;
  }
});

scenario("a node that is cut off says what is unconfirmed, and what is only queued", async (page) => {
  const since = "2027-03-04T05:06:07.5Z";
  const change = (/** @type {string} */ glob, /** @type {(json: any) => void} */ edit) =>
    page.route(glob, async (route) => {
      const json = await (await route.fetch()).json();
      edit(json);
      await route.fulfill({ json });
    });
  await change("**/search", (json) => Object.assign(json.coverage, { status: "partial", unconfirmed_since: since }));
  await change("**/network", (json) => {
    json.local = { cut_off: true, unconfirmed_since: since, home_lease_ends: since, queued: 3, queued_since: since };
  });
  await open(page, { q: "reef" });
  await shows(page, "[data-status=partial] #verdict", /Unconfirmed answer.*cut off .* since 2027-03-04 05:06 UTC/);
  await page.getByRole("link", { name: "Network" }).click();
  await shows(page, "#health", /unconfirmed answers until.*Not yet saved: 3 changes/);
});

scenario("a paused node is named, and so is the gap that it left in paging", async (page) => {
  signal(1, "SIGSTOP");
  try {
    await page.goto("/map/#q=erosion");
    await shows(page, "[data-status=partial] #verdict", /Partial answer.*Did not answer in time: a0001/);
    await shows(page, "#tally", "1–25 of at least 40");
    assert.deepEqual(await funnel(page), ["6", "3", "3", "2"]);
  } finally {
    signal(1, "SIGCONT");
  }
  const patience = AbortSignal.timeout(60_000);
  while (!(await fetch(`${nodes[0].url}/search?q=erosion`, { signal: patience })).ok);
  await page.locator("#next").click();
  await shows(page, "[data-status=partial] #verdict", "An earlier page was partial");
  const link = page.url();
  await page.locator("#previous").click();
  await shows(page, "#verdict", "Complete answer");

  await page.goto("about:blank");
  await page.goto(link);
  await shows(page, "[data-status=partial] #verdict", "An earlier page was partial");
  await page.getByRole("link", { name: "Network" }).click();
  await shows(page, "#health", "Members");
  await page.getByRole("link", { name: "Search", exact: true }).click();
  await shows(page, "[data-status=partial] #verdict", "An earlier page was partial");
  await page.getByRole("button", { name: "First page" }).click();
  await shows(page, "#verdict", "Complete answer");
});

scenario("a complete answer says that a paused archive may hold matches with no position", async (page) => {
  signal(4, "SIGSTOP");
  try {
    await open(page, { q: "ledger", place: "Bahía Larga" });
    await shows(page, "#verdict", "Complete answer");
    await shows(page, "#unplaced", "Left out for having no position: not known");
  } finally {
    signal(4, "SIGCONT");
  }
  const patience = AbortSignal.timeout(60_000);
  while (!(await fetch(`${nodes[0].url}/search?q=ledger`, { signal: patience })).ok);
});

scenario("a killed node is named, and heads the network view", async (page) => {
  signal(2, "SIGKILL");
  await page.goto("/map/#q=erosion");
  await shows(page, "[data-status=partial] #verdict", /Could not be reached.*a0002/);
  await page.getByRole("link", { name: "Network" }).click();
  await shows(page, "#member-rows tr:first-child", /a0002(unreachable|stale)/);
  await shows(page, "#health", /1 (Unreachable|Stale)/);
  await shows(page, "#health", /Most often missing .*a0002 from \d+/);
  assert.doesNotMatch(await page.locator("#health").innerText(), /6\sFresh/);
  await page.getByLabel("Find an archive").fill("0005");
  await page.locator("#member-rows tr:only-child a").click();
  await shows(page, "#tally", "of 1,000");
});

scenario(
  "on a phone, a partial answer's warning is in sight wherever the page is scrolled",
  async (page) => {
    await page.goto("/map/#q=erosion&sort=oldest");
    await shows(page, "#tally", "of at least 40");
    for (const share of [0, 0.3, 1]) {
      const atFoot = await page.evaluate((share) => {
        scrollTo(0, share * document.documentElement.scrollHeight);
        return document.elementFromPoint(innerWidth / 2, innerHeight - 10)?.textContent;
      }, share);
      assert.match(atFoot ?? "", /^Partial answer/);
    }
    await page.locator("#reminder").click();
    const top = (await page.locator("#verdict").boundingBox())?.y ?? -1;
    assert(top > -1 && top < 300, `the verdict is at ${top}`);
    await page.goto("/map/#q=reef");
    await shows(page, "#verdict", "Complete answer");
    assert(await page.locator("#reminder").isHidden());
  },
  { viewport: { width: 360, height: 640 } },
);

scenario("the page says so when its own node dies", async (page) => {
  await page.goto("/map/#q=reef");
  await shows(page, "#tally", "1–2 of 2");
  signal(0, "SIGKILL");
  await page.getByRole("button", { name: "Search" }).click();
  await shows(page, "[data-status=failed] #verdict", "This node does not answer");
});
