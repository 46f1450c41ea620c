// Matches over time, as bars. Dragging across them searches that time.
import type { Bucket } from "./api";
import { byId, fill, h } from "./dom";
import { counted } from "./format";

/** A run of days, months or years, named as the fields Since and Until take them. */
interface Bar {
  first: string;
  last: string;
  count: number;
}

/** Numbers the periods of one length in a row, and names them. */
interface Unit {
  numberOf(key: string): number;
  name(period: number): string;
}

const mostBars = 150;
const dayMs = 86_400_000;
const years: Unit = { numberOf: (key) => +key.slice(0, 4), name: (year) => `${year}`.padStart(4, "0") };
const months: Unit = {
  numberOf: (key) => years.numberOf(key) * 12 + +key.slice(5, 7) - 1,
  name: (month) => `${years.name(Math.floor(month / 12))}-${`${(month % 12) + 1}`.padStart(2, "0")}`,
};
const days: Unit = {
  numberOf: (key) => Date.parse(key) / dayMs,
  name: (day) => new Date(day * dayMs).toJSON().slice(0, 10),
};

const spanOf = (buckets: Bucket[], unit: Unit): number =>
  unit.numberOf(buckets.at(-1)!.key) - unit.numberOf(buckets[0].key) + 1;

/** Whether some months are so few that days would show them better. */
export const wantsDays = (byMonth: Bucket[]): boolean => byMonth.length > 0 && spanOf(byMonth, months) <= 4;

function barsOf(buckets: Bucket[], byDay: boolean): Bar[] {
  const unit = byDay ? days : spanOf(buckets, months) <= mostBars ? months : years;
  const [start, span] = [unit.numberOf(buckets[0].key), spanOf(buckets, unit)];
  const width = Math.ceil(span / mostBars);
  const bars = Array.from({ length: Math.ceil(span / width) }, (_, i) => ({
    first: unit.name(start + i * width),
    last: unit.name(start + Math.min((i + 1) * width, span) - 1),
    count: 0,
  }));
  for (const { key, frequency } of buckets) bars[Math.floor((unit.numberOf(key) - start) / width)].count += frequency;
  return bars;
}

export class Timeline {
  private plot = byId("bars");
  private bars: Bar[] = [];
  private partial = false;
  /** The brush runs from the bar where it began, if it has, to the bar that is pointed at. */
  private anchor?: number;
  private pointed?: number;

  constructor(private onBrush: (since: string, until: string) => void) {
    const { plot } = this;
    plot.onpointerdown = (event) => {
      if (event.button !== 0) return;
      plot.setPointerCapture(event.pointerId);
      this.point(this.barAt(event), this.barAt(event));
    };
    plot.onpointermove = (event) => this.point(this.barAt(event), this.anchor);
    plot.onpointerup = () => this.anchor !== undefined && this.finish();
    plot.onpointerleave = plot.onpointercancel = plot.onblur = () => this.point();
    plot.onkeydown = (event) => this.press(event);
    byId("all-time").onclick = () => onBrush("", "");
  }

  show(buckets: Bucket[], byDay: boolean, partial = false): void {
    [this.bars, this.partial] = [buckets.length ? barsOf(buckets, byDay) : [], partial];
    const most = Math.max(...this.bars.map(({ count }) => count));
    fill(
      this.plot,
      ...this.bars.map(({ count }) => {
        const bar = h("span", "");
        bar.style.setProperty("--height", count ? `max(2px, ${(100 * count) / most}%)` : "0px");
        return bar;
      }),
    );
    byId("earliest").textContent = this.bars[0]?.first ?? "";
    byId("latest").textContent = this.bars.at(-1)?.last ?? "";
    this.point();
  }

  fail(why: string): void {
    this.show([], false);
    byId("brushed").textContent = `No timeline: ${why}`;
  }

  private barAt({ clientX }: PointerEvent): number {
    const { left, width } = this.plot.getBoundingClientRect();
    return Math.floor(((clientX - left) / width) * this.bars.length);
  }

  private press(event: KeyboardEvent): void {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    const from = this.pointed ?? -1;
    if (step) this.point(from + step, event.shiftKey ? (this.anchor ?? Math.max(from, 0)) : undefined);
    else if (event.key === "Enter") this.finish();
    else if (event.key === "Escape") this.point();
    else return;
    event.preventDefault();
  }

  private point(bar?: number, anchor?: number): void {
    const inRange = (i?: number) => (i === undefined ? i : Math.max(0, Math.min(i, this.bars.length - 1)));
    [this.pointed, this.anchor] = [inRange(bar), inRange(anchor)];
    const brushed = this.brushed();
    this.bars.forEach((bar, i) => this.plot.children[i].classList.toggle("brushed", brushed.includes(bar)));
    const count = counted(
      brushed.reduce((sum, { count }) => sum + count, 0),
      "record",
    );
    const when = [...new Set([brushed[0]?.first, brushed.at(-1)?.last])].join(" to ");
    const advice = `${this.partial ? "Partial. " : ""}Drag across the bars to choose a time`;
    // A search of that time also finds the spans that began earlier and reach into it.
    const told = brushed.length ? `${when}: ${this.partial ? "at least " : ""}${count} by start date` : advice;
    byId("brushed").textContent = this.bars.length
      ? told
      : this.partial
        ? "Partial. None in the archives that answered"
        : "";
  }

  private brushed(): Bar[] {
    const { pointed, anchor = pointed } = this;
    if (pointed === undefined || anchor === undefined) return [];
    return this.bars.slice(Math.min(anchor, pointed), Math.max(anchor, pointed) + 1);
  }

  private finish(): void {
    const brushed = this.brushed();
    this.point();
    if (brushed.length) this.onBrush(brushed[0].first, brushed.at(-1)!.last);
  }
}
