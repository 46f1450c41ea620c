// All the matches of a search, as density on the map and as a timeline. The list shows only a page of them.
import type { Geometry } from "geojson";
import * as api from "./api";
import { boxShape } from "./area";
import { Density, tileBox, zoomFor } from "./density";
import { byId } from "./dom";
import { boxText } from "./draw";
import { counted, messageOf, number } from "./format";
import { shiftTowards } from "./geometry";
import { map } from "./map";
import type { Conditions } from "./query";
import { Timeline, wantsDays } from "./timeline";

const [byTime, byTile] = ["datetime_frequency", "centroid_geotile_grid_frequency"];
/** The zoom of the tiles that show where the matches lie, before the map has been moved there. */
const roughZoom = 8;
/** How long the map must rest before its density is asked for. */
const restMs = 150;

export class Overview {
  readonly density = new Density();
  /** The timeline lacks no archive. */
  whole = false;
  private timeline: Timeline;
  private conditions?: Conditions;
  /** The count of the matches that have no position, once a view has needed it. */
  private unplaced?: Promise<api.Aggregates>;
  private counting = new AbortController();
  private tiling = new AbortController();
  private resting = 0;
  /** No density has been asked for since the conditions changed. */
  private untiled = false;

  constructor(onBrush: (since: string, until: string) => void) {
    this.timeline = new Timeline(onBrush);
    map.on("moveend", () => this.tileSoon());
  }

  clear(): void {
    this.counting.abort();
    this.tiling.abort();
    this.conditions = this.unplaced = undefined;
    this.whole = false;
    this.density.show([]);
    this.timeline.show([], false);
    byId("scale").hidden = true;
  }

  /** Counts a new search. It returns roughly where the matches lie, or nothing if that is not known. */
  async show(conditions: Conditions): Promise<Geometry[]> {
    this.clear();
    this.conditions = conditions;
    const { signal } = (this.counting = new AbortController());
    this.untiled = true;
    try {
      const body = { ...conditions, aggregations: [byTime, byTile], [`${byTile}_precision`]: roughZoom };
      const { aggregations, coverage } = await api.aggregate(body, signal);
      let [periods, byDay] = [aggregations[0], false];
      // Months can be too many for one reply, but years cannot.
      const interval = periods.overflow > 0 ? "year" : wantsDays(clamped(periods.buckets, conditions)) && "day";
      if (interval) {
        const other = await api.aggregate(
          { ...body, aggregations: [byTime], [`${byTime}_interval`]: interval },
          signal,
        );
        [periods, byDay, coverage.status] = [other.aggregations[0], interval === "day", other.coverage.status];
      }
      signal.throwIfAborted();
      this.whole = coverage.status === "complete";
      this.timeline.show(clamped(periods.buckets, conditions), byDay, !this.whole || periods.overflow > 0);
      return aggregations[1].buckets.map(({ key }) => boxShape(tileBox(key)));
    } catch (error) {
      if (!signal.aborted) this.timeline.fail(messageOf(error));
      return [];
    }
  }

  /** Asks at once for the density of a new search. Call it when the map has been moved to the matches. */
  tileNew(): void {
    if (!this.untiled || !this.conditions) return;
    clearTimeout(this.resting);
    void this.tile(this.conditions);
  }

  private tileSoon(): void {
    clearTimeout(this.resting);
    this.resting = window.setTimeout(() => this.conditions && void this.tile(this.conditions), restMs);
  }

  private async tile(conditions: Conditions): Promise<void> {
    this.tiling.abort();
    this.untiled = false;
    const { signal } = (this.tiling = new AbortController());
    const [scale, note] = [byId("scale"), byId("scale-note")];
    try {
      const narrowed = inView(conditions);
      const replies = await Promise.all([
        countTiles(narrowed, zoomFor(map.getZoom()), signal),
        // A box leaves out the matches that have no position. Unless the search has an area too, they must be told of.
        ...(narrowed === conditions || conditions.intersects || conditions.within || conditions.centroid_bbox
          ? []
          : [this.countUnplaced(conditions)]),
      ]);
      signal.throwIfAborted();
      const { buckets } = replies[0].aggregations[0];
      const undrawn = replies.reduce((sum, { aggregations }) => sum + aggregations[0].overflow, 0);
      const partial = replies.find(({ coverage }) => coverage.status !== "complete")?.coverage;
      this.density.show(buckets);
      byId("scale-most").textContent = buckets.length > 0 ? number(buckets[0].frequency) : "";
      note.textContent = [
        buckets.length > 0 ? `${buckets[0].frequency === 1 ? "match" : "matches"} a tile` : "No tiles in sight",
        partial?.unconfirmed_since && "unconfirmed",
        partial &&
          `partial, with ${partial.missing.length > 0 ? `${counted(partial.missing.length, "archive")} missing` : "the roster in doubt"}`,
        undrawn > 0 && `${number(undrawn)} not drawn`,
      ]
        .filter(Boolean)
        .join(" · ");
      scale.hidden = buckets.length === 0 && !partial && undrawn === 0;
      scale.classList.toggle("partial", Boolean(partial));
    } catch (error) {
      if (signal.aborted) return;
      this.density.show([]);
      [scale.hidden, byId("scale-most").textContent] = [false, ""];
      note.textContent = `No density: ${messageOf(error)}`;
      scale.classList.add("partial");
    }
  }

  /** At zoom 0 there is one tile, so the overflow is the matches with no position. Only a complete count is kept. */
  private async countUnplaced(conditions: Conditions): Promise<api.Aggregates> {
    const asked = (this.unplaced ??= countTiles(conditions, 0, this.counting.signal));
    const complete = await asked.then(
      ({ coverage }) => coverage.status === "complete",
      () => false,
    );
    if (!complete && this.unplaced === asked) this.unplaced = undefined;
    return asked;
  }
}

const countTiles = (conditions: Conditions, zoom: number, signal: AbortSignal): Promise<api.Aggregates> =>
  api.aggregate({ ...conditions, aggregations: [byTile], [`${byTile}_precision`]: zoom }, signal);

/** Moves the periods before a search's start to that start. Their records have spans that reach into the search's time. */
function clamped(periods: api.Bucket[], { datetime = ".." }: Conditions): api.Bucket[] {
  const first = new Date(datetime.split("/")[0]).toJSON()?.slice(0, 10) ?? "";
  return periods.map(({ key, frequency }) => ({ key: key < first ? first : key, frequency }));
}

/** Narrows a search to the matches whose tiles are in sight, and a little more, so that those tiles are whole. */
function inView(conditions: Conditions): Conditions {
  const view = map.getBounds().pad(0.1);
  if (view.getEast() - view.getWest() >= 360) return conditions;
  const tile = conditions.centroid_bbox;
  if (!tile) return { ...conditions, centroid_bbox: boxText(view).split(",").map(Number) as api.Box };
  const shift = shiftTowards(view.getCenter().lng, tile);
  const [west, south] = [Math.max(tile[0], view.getWest() - shift), Math.max(tile[1], view.getSouth())];
  const [east, north] = [Math.min(tile[2], view.getEast() - shift), Math.min(tile[3], view.getNorth())];
  return west <= east && south <= north ? { ...conditions, centroid_bbox: [west, south, east, north] } : conditions;
}
