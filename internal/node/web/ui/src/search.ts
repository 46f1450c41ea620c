// The search view. The address is its state: the form writes it, and show reads it.
import * as api from "./api";
import { aboutArchives, checkArchives } from "./archives";
import { type AreaField, areaFields, areaOf, boxShape, loadPlaces, type Places } from "./area";
import { showCoverage, showNotice, showVerdict } from "./coverage";
import { byId, colour, fill, h, painted } from "./dom";
import { Drawing } from "./draw";
import { markField, unmarkFields } from "./faults";
import { warningOf } from "./filter";
import { counted, number } from "./format";
import { frame, map } from "./map";
import { type Mark, Overlay } from "./overlay";
import { Overview } from "./overview";
import { pick } from "./pick";
import { bareDateIn, conditionsOf, cutTo, pageOf, slipIn } from "./query";
import { recordsAt, showRecords } from "./records";
import { offerToSave } from "./save";
import { fewMatches, Suggestions } from "./suggest";
import { clearUnplaced, showUnplaced } from "./unplaced";

const deadlineMs = 2000;
/** More outlines of missing archives than this would hide the records. */
const mostOutlines = 20;

/**
 * The fields of a link that say which page it is. "gap" means that a page on the way to it was partial,
 * and "signed" that those pages had hidden records.
 */
const pagingFields = ["from", "gap", "signed", "token"];
const firstPageOf = (fields: URLSearchParams) => [...fields].filter(([name]) => !pagingFields.includes(name));

/** The fields of the pages that led to this one. It is kept in the browser's history, since a cursor only goes forward. */
export type Trail = string[];

type Control = HTMLInputElement | HTMLSelectElement;

export class SearchView {
  private form = byId<HTMLFormElement>("form");
  private area = new Overlay("behind");
  private absent = new Overlay("behind");
  private drawing = new Drawing((field, value) => this.setArea(field, value));
  private overview = new Overview((since, until) =>
    this.setTime(...cutTo(new URLSearchParams(this.shown), since, until)),
  );
  private suggestions = new Suggestions(this.control("q") as HTMLInputElement, () => this.submit());
  private running = new AbortController();
  private loadedPlaces?: Promise<Places>;
  /** The area that the map was last moved to, or that was drawn on it. Paging leaves the map alone. */
  private framed = "";
  /** The fields of the first page of the search that is shown or awaited. */
  private shown = "";
  /** What the form held when it was last filled from the address. */
  private filled = "";
  /** The conditions that the overview shows. */
  private counted = "";
  /** The time was chosen on the timeline, which leaves the map alone too. */
  private brushed = false;

  constructor(private go: (fields: URLSearchParams, trail?: Trail) => void) {
    this.control("place").oninput = () => (this.control("tile").value = "");
    this.form.onsubmit = (event) => {
      event.preventDefault();
      this.submit();
    };
    map.on("click", ({ latlng }) => {
      const list = (box: api.Box) => this.narrowTo(box);
      if (!this.drawing.busy) pick(latlng, recordsAt(latlng), this.overview.density.cellAt(latlng), list);
    });
    for (const name of ["sort", "limit", "within", "exact", "any", "synonyms"])
      this.control(name).onchange = () => this.submit();
    byId("clear-area").onclick = () => this.setArea("place", "");
    this.places().catch(() => {}); // a search that names a place tries again, and reports the error
  }

  show(fields: URLSearchParams, trail: Trail): void {
    this.drawing.take();
    this.suggestions.clear();
    this.fillForm(fields);
    this.filled = `${this.typed()}`;
    unmarkFields();
    if (fields.size > 0) return void this.run(fields, trail, deadlineMs);
    this.clear();
    showNotice(
      "idle",
      "Search every archive at once",
      "Type words, choose a place or draw an area. Each answer says here which archives it covers.",
    );
  }

  /** Ends any search in flight, and takes the last one off the page. */
  clear(): void {
    this.running.abort();
    this.drawing.take();
    this.framed = "";
    this.withdrawAnswer();
    byId("results").ariaBusy = "false";
  }

  /** Takes off the page all that only a token could have brought. */
  forget(why: string): void {
    this.suggestions.clear();
    this.clear();
    showNotice("failed", "Signed out", why);
  }

  /** Takes off the page all that describes or acts on another search than this one. Another page of the same search stays. */
  private withdraw(fields: URLSearchParams): void {
    const search = `${new URLSearchParams(firstPageOf(fields))}`;
    if (search !== this.shown) this.withdrawAnswer();
    this.shown = search;
  }

  private withdrawAnswer(): void {
    this.shown = this.counted = "";
    map.closePopup();
    showRecords([]);
    clearUnplaced();
    this.overview.clear();
    offerToSave();
    this.area.show([]);
    this.outline([]);
    fill(byId("funnel"));
    byId("tally").textContent = "";
    byId("previous").hidden = byId("next").hidden = true;
  }

  private control(name: string): Control {
    return this.form.elements.namedItem(name) as Control;
  }

  private places(): Promise<Places> {
    return (this.loadedPlaces ??= loadPlaces().then(
      (places) => {
        const names = [...places.values()].map(({ name }) => name).sort();
        fill(byId("places"), ...names.map((value) => h("option", { value })));
        return places;
      },
      (error) => {
        this.loadedPlaces = undefined;
        throw error;
      },
    ));
  }

  private fillForm(fields: URLSearchParams): void {
    for (const control of this.form.querySelectorAll<Control>("[name]")) {
      const value = fields.get(control.name) ?? "";
      if (control instanceof HTMLSelectElement && ![...control.options].some((option) => option.value === value)) {
        control.append(h("option", { value }, value)); // a link may have any order or size that the API takes
      }
      if (control.type === "checkbox") (control as HTMLInputElement).checked = fields.has(control.name);
      else control.value = value;
      if (fields.has(control.name)) control.closest("details")?.setAttribute("open", "");
    }
    byId("usual-order").textContent = fields.has("any") ? "Best first" : "Newest";
    const drawn = fields.has("bbox") ? "The drawn box" : fields.has("polygon") ? "The drawn polygon" : "Anywhere";
    this.control("place").setAttribute("placeholder", fields.has("tile") ? "One tile" : drawn);
    byId("clear-area").hidden = ![...areaFields, "tile"].some((name) => fields.has(name));
    byId("all-time").hidden = !fields.has("since") && !fields.has("until");
  }

  private setTime(since: string, until: string): void {
    [this.control("since").value, this.control("until").value, this.brushed] = [since, until, true];
    this.submit();
  }

  private setArea(field: AreaField, value: string): void {
    for (const name of areaFields) this.control(name).value = name === field ? value : "";
    this.control("tile").value = "";
    this.framed = areaFields.map((name) => this.control(name).value).join("|");
    this.submit();
  }

  /** Searches the matches that a tile counts. Any area stays, since it may hold only part of the tile. */
  private narrowTo([west, south, east, north]: api.Box): void {
    const hair = 1e-11; // a box holds all its edges, but a tile's east and south ones are its neighbours'
    this.control("tile").value = [
      west,
      south > -90 ? south + hair : south,
      east < 180 ? east - hair : east,
      north,
    ].join();
    this.submit();
  }

  private submit(): void {
    if (this.control("place").value.trim()) this.control("bbox").value = this.control("polygon").value = "";
    this.go(this.typed());
  }

  private typed(): URLSearchParams {
    const fields = new URLSearchParams();
    for (const [name, value] of new FormData(this.form)) {
      const text = String(value).trim();
      if (text || name === "q") fields.set(name, text); // an empty q tells a search of everything from none
    }
    return fields;
  }

  private async run(fields: URLSearchParams, trail: Trail, deadline: number): Promise<void> {
    this.running.abort();
    const { signal } = (this.running = new AbortController());
    this.withdraw(fields);
    byId("results").ariaBusy = "true";
    showVerdict("waiting", "Searching…");
    try {
      const area = await areaOf(fields, () => this.places());
      signal.throwIfAborted();
      const [began, conditions, wanted] = [performance.now(), conditionsOf(fields, area, deadline), pageOf(fields)];
      const [brushed, turned] = [this.brushed, fields.has("token") && JSON.stringify(conditions) === this.counted];
      [this.brushed, this.counted] = [false, JSON.stringify(conditions)];
      const [searched, spread] = [
        api.search({ ...conditions, ...wanted, count: true, explain: true, highlight: true }, signal),
        turned && this.overview.whole ? undefined : this.overview.show(conditions),
      ];
      const named = ["collections", "exclude_collections"].map((field) => checkArchives(fields, field));
      const [page, about, warning] = await Promise.all([
        searched,
        aboutArchives(),
        warningOf(conditions.filter),
        ...named,
      ]);
      signal.throwIfAborted();
      if (fields.has("token") && page.coverage.status !== "refused" && fields.has("signed") !== api.isSignedIn()) {
        // The place is in another reader's list.
        return location.replace(new URL(`#${new URLSearchParams(firstPageOf(fields))}`, document.URL));
      }
      const retry = () => {
        this.counted = ""; // the overview may be partial too
        void this.run(fields, trail, api.longestDeadlineMs);
      };
      const hint = warning ?? (page.numberMatched === 0 ? slipIn(conditions) : undefined);
      showCoverage(page, { tookMs: performance.now() - began, afterGap: fields.has("gap"), warning: hint, retry });
      this.showPaging(page, fields, trail);
      showRecords(page.features, about);
      if (area && !turned) void showUnplaced(conditions, firstPageOf(fields), page.coverage, signal);
      if ((page.numberMatched ?? Infinity) <= fewMatches) this.suggestions.correct(fields.get("q") ?? "");
      offerToSave({
        body: { ...conditions, sortby: wanted.sortby },
        matched: page.numberMatched ?? 0,
        search: this.shown,
        edited: () => `${this.typed()}` !== this.filled,
      });
      const outlined = [area ?? [], conditions.centroid_bbox ? boxShape(conditions.centroid_bbox) : []].flat();
      const style = { color: colour("sea"), weight: 2, fillOpacity: 0.07 };
      this.area.show(outlined.map((geometry) => ({ geometry, style })));
      const key = areaFields.map((name) => fields.get(name)).join("|");
      if (area && key !== this.framed) frame([area]);
      this.framed = key;
      void this.showAbsent(page.coverage.missing, signal);
      if (!area && !turned && !brushed) {
        const beyond = page.features.length < (page.numberMatched ?? 0) ? await spread : undefined;
        await painted(); // the list need not wait for the map to be drawn anew
        signal.throwIfAborted();
        if (!this.drawing.busy) frame(beyond?.length ? beyond : page.features.flatMap((item) => item.geometry ?? []));
      }
      this.overview.tileNew();
      byId("results").ariaBusy = "false";
    } catch (error) {
      if (signal.aborted) return;
      this.clear();
      const onclick = () => this.go(new URLSearchParams(firstPageOf(fields)));
      const wayOut = fields.has("token") && h("button", { type: "button", onclick }, "First page");
      showNotice("failed", "No answer", markField(error, { filter: bareDateIn(fields.get("filter") ?? "") }), wayOut);
    }
  }

  private showPaging(
    { features, coverage, numberMatched, links }: api.Page,
    fields: URLSearchParams,
    trail: Trail,
  ): void {
    const partial = coverage.status !== "complete";
    const before = Number(fields.get("from")) || 0;
    const range = `${number(before + 1)}–${number(before + features.length)}`;
    const total = `${partial ? "at least " : ""}${counted(Math.max(numberMatched ?? 0, partial ? before + features.length : 0), "record")}`;
    const none = partial
      ? "No records from the archives that answered"
      : before
        ? "No more records"
        : "No records match";
    byId("tally").textContent = coverage.status === "refused" ? "" : features.length ? `${range} of ${total}` : none;

    const turn = (button: HTMLElement, to: URLSearchParams | undefined, trail: Trail) => {
      if (!to && button === document.activeElement) byId("tally").focus();
      button.hidden = !to;
      button.onclick = () => to && this.go(to, trail);
    };
    const token = api.nextToken(links);
    const first = firstPageOf(fields);
    // The token is last, so a link that is cut short cannot lose the gap and keep its place.
    const gap = partial || fields.has("gap") ? [["gap", "1"]] : [];
    const signed = api.isSignedIn() ? [["signed", "1"]] : [];
    const next = token
      ? new URLSearchParams([...first, ["from", `${before + features.length}`], ...gap, ...signed, ["token", token]])
      : undefined;
    const previous = fields.has("token") ? new URLSearchParams(trail.at(-1) ?? first) : undefined;
    turn(byId("next"), next, [...trail, `${fields}`]);
    turn(byId("previous"), previous, trail.slice(0, -1));
    byId("previous").textContent = trail.length > 0 ? "Previous" : "First page";
  }

  /** Outlines where the missing archives hold records. The banner is whole without this. */
  private async showAbsent(missing: api.Missing[], signal: AbortSignal): Promise<void> {
    this.outline([]);
    if (missing.length === 0 || missing.length > mostOutlines) return;
    const network = await api.network().catch(() => undefined);
    if (!network || signal.aborted) return;
    const names = new Set(missing.map(({ archive }) => archive));
    const style = { color: colour("alarm"), weight: 1.5, dashArray: "6 5", fill: false };
    this.outline(
      network.members.flatMap(({ archive, bbox }) =>
        bbox && names.has(archive) ? [{ geometry: boxShape(bbox), style, label: `${archive} is missing` }] : [],
      ),
    );
  }

  private outline(absent: Mark[]): void {
    this.absent.show(absent);
    byId("legend").hidden = absent.length === 0;
  }
}
