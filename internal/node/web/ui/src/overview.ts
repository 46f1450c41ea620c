// All the matches of a search, as density on the map and as a timeline. The list shows only a page of them.
import type { Geometry } from "geojson";
import * as api from "./api";
import { boxShape } from "./area";
import { Density, tileBox, zoomFor } from "./density";
import { byId } from "./dom";
import { boxText } from "./draw";
import { counted, messageOf, number } from "./format";
import { boxOf, enclose, partsOf, positionsOf, shiftTowards } from "./geometry";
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
  private timeline: Timeline;
  private conditions?: Conditions;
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
    this.conditions = undefined;
    this.density.show([]);
    this.timeline.show([], false);
    byId("scale").hidden = true;
  }

  /** Counts a new search. It returns roughly where the matches lie, or nothing if that is not known. */
  async show(conditions: Conditions): Promise<Geometry[]> {
    this.counting.abort();
    this.tiling.abort();
    this.density.show([]);
    this.conditions = conditions;
    const { signal } = (this.counting = new AbortController());
    this.untiled = true;
    try {
      const body = { ...conditions, aggregations: [byTime, byTile], [`${byTile}_precision`]: roughZoom };
      const { aggregations, coverage } = await api.aggregate(body, signal);
      let [periods, byDay] = [aggregations[0], false];
      if (wantsDays(periods.buckets)) {
        const days = await api.aggregate({ ...body, aggregations: [byTime], [`${byTime}_interval`]: "day" }, signal);
        [periods, byDay, coverage.status] = [days.aggregations[0], true, days.coverage.status];
      }
      signal.throwIfAborted();
      this.timeline.show(periods.buckets, byDay, coverage.status !== "complete" || periods.overflow > 0);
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
      const body = { ...inView(conditions), aggregations: [byTile], [`${byTile}_precision`]: zoomFor(map.getZoom()) };
      const { aggregations, coverage } = await api.aggregate(body, signal);
      signal.throwIfAborted();
      const { buckets, overflow } = aggregations[0];
      this.density.show(buckets);
      scale.hidden = buckets.length === 0;
      byId("scale-most").textContent = number(buckets[0]?.frequency ?? 0);
      note.textContent = [
        "matches a tile",
        coverage.status !== "complete" && `partial, with ${counted(coverage.missing.length, "archive")} missing`,
        overflow > 0 && `${number(overflow)} not drawn`,
      ]
        .filter(Boolean)
        .join(" · ");
    } catch (error) {
      if (signal.aborted) return;
      this.density.show([]);
      [scale.hidden, byId("scale-most").textContent] = [false, ""];
      note.textContent = `No density: ${messageOf(error)}`;
    }
  }
}

/** Narrows a search to a little more than the map shows, so that the tiles in sight are whole. */
function inView(conditions: Conditions): Conditions & { bbox?: number[] } {
  const view = map.getBounds().pad(0.1);
  if (view.getEast() - view.getWest() >= 360) return conditions;
  const bbox = boxText(view);
  const { intersects, filter } = conditions;
  if (!intersects) return { ...conditions, bbox: bbox.split(",").map(Number) };
  const area = enclose(partsOf(intersects).map((part) => boxOf(positionsOf(part))));
  const shift = shiftTowards(view.getCenter().lng, area);
  if (view.contains([area[1], area[0] + shift]) && view.contains([area[3], area[2] + shift])) return conditions;
  return { ...conditions, filter: `S_INTERSECTS(geometry, BBOX(${bbox}))${filter ? ` AND (${filter})` : ""}` };
}
