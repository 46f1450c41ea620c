// Times the page on a running cluster that tidebench has loaded. Usage: node test/speed.js URL [RUNS]
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */
/** @typedef {{list: number, all: number, cpu: number, requests: number}} Timing */

const [url, runs = "9"] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-gpu"] });
const newPage = () => browser.newPage({ baseURL: url, viewport: { width: 1400, height: 900 } });

/** Each run ends on another day, so that no node has its counts cached. */
let day = Date.parse("2030-01-01") + Math.floor(Math.random() * 1e6) * 86_400_000;
/** @param {string} fields */
const unseen = (fields) => `${fields}&since=1900&until=${new Date((day += 86_400_000)).toJSON().slice(0, 10)}`;

/** Runs in the page, and notes when the frame after each change of the list, the timeline or the density was painted. */
function watch() {
  const painted = (/** @type {string} */ name) => () =>
    requestAnimationFrame(() => setTimeout(() => performance.mark(name)));
  addEventListener("DOMContentLoaded", () => {
    for (const [name, selector] of Object.entries({ list: "#records, #member-rows", other: "#bars, #scale-most" }))
      for (const part of document.querySelectorAll(selector))
        new MutationObserver(() => part.hasChildNodes() && painted(name)()).observe(part, { childList: true });
  });
}

/** Times an action, until no request has been open for a while. @param {Page} page @param {() => Promise<unknown>} act @returns {Promise<Timing>} */
async function time(page, act) {
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Performance.enable");
  const cpu = async () =>
    1000 * ((await devtools.send("Performance.getMetrics")).metrics.find((m) => m.name === "ThreadTime")?.value ?? 0);
  let [open, requests, last] = [0, 0, Date.now()];
  const end = () => ([open, last] = [open - 1, Date.now()]);
  page.on("request", (request) => (open++, (requests += Number(request.method() === "POST"))));
  page.on("requestfinished", end).on("requestfailed", end);
  const [began, cpuBefore] = await Promise.all([
    page.evaluate(() => (performance.clearMarks(), location.protocol === "about:" ? 0 : performance.now())),
    page.url() === "about:blank" ? 0 : cpu(),
  ]);
  await act();
  await page.waitForFunction(() => performance.getEntriesByName("list").length > 0);
  while (open > 0 || Date.now() - last < 700) await page.waitForTimeout(50);
  page.removeAllListeners();
  const marks = await page.evaluate(() => performance.getEntriesByType("mark").map((m) => m.toJSON()));
  if (await page.locator("#coverage:is([data-status=partial], [data-status=refused])").count())
    console.error("an answer was not complete");
  const list = marks.find((m) => m.name === "list").startTime - began;
  return { list, all: marks.at(-1).startTime - began, cpu: (await cpu()) - cpuBefore, requests };
}

/** @param {Page} page @param {string} fields */
const go = (page, fields) => time(page, () => page.evaluate((hash) => (location.hash = hash), fields));

const bay = "bbox=-77.4,36.7,-75.5,39.7";
/** @type {Record<string, (page: Page) => Promise<Timing>>} */
const cases = {
  "25 records in a bay": (page) => go(page, unseen(bay)),
  "25 records with a common word": (page) => go(page, unseen("q=tide")),
  "their next page": async (page) => {
    await go(page, unseen("q=tide"));
    return time(page, () => page.locator("#next").dispatchEvent("click"));
  },
  "25 records of all": (page) => go(page, unseen("q=")),
  "1,000 records with a common word": (page) => go(page, unseen("q=tide&limit=1000")),
  "the network": (page) => go(page, "view=network"),
  "a first visit to a bay": (page) => time(page, () => page.goto(`/map/#${unseen(bay)}`)),
};

console.log("| median of", runs, "| list, ms | worst | all, ms | worst | page's CPU, ms | requests |");
for (const [name, run] of Object.entries(cases)) {
  /** @type {Timing[]} */
  const timings = [];
  while (timings.length < Number(runs)) {
    const page = await newPage();
    await page.addInitScript(watch);
    if (!name.includes("first visit")) await page.goto("/map/", { waitUntil: "networkidle" });
    timings.push(await run(page));
    await page.close();
  }
  const sorted = (/** @type {keyof Timing} */ key) => timings.map((t) => Math.round(t[key])).sort((a, b) => a - b);
  const median = (/** @type {keyof Timing} */ key) => sorted(key)[timings.length >> 1];
  const row = [median("list"), sorted("list").at(-1), median("all"), sorted("all").at(-1), median("cpu")];
  console.log(`| ${[name, ...row, median("requests")].join(" | ")} |`);
}
await browser.close();
