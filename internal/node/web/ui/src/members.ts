// The table of members. It holds a page of rows at a time, whatever the size of the alliance.
import type { Member } from "./api";
import { byId, type Child, fill, h } from "./dom";
import { duration, number } from "./format";

/** From worst to best. */
export const states = ["stale", "unreachable", "syncing", "fresh"] as const;

export function stateOf(m: Member): (typeof states)[number] {
  if (!m.fresh) return "stale";
  if (m.link === "down") return "unreachable";
  return m.synced ? "fresh" : "syncing";
}

/** From worst to best. */
const mirrorStates = ["down", "not in use", "answers", "none"] as const;

export function mirrorStateOf({ mirror }: Member): (typeof mirrorStates)[number] {
  if (!mirror) return "none";
  if (mirror.link === "down") return "down";
  return mirror.named ? "answers" : "not in use";
}

interface Column {
  name: string;
  /** Rows sort by this, least first, and then by name. */
  rank: (m: Member) => number;
  cell: (m: Member) => Child;
}

const pageSize = 100;
const unknown = "–";
const span = (ms: number | undefined) => (ms === undefined ? unknown : duration(ms));

const columns: Column[] = [
  { name: "Archive", rank: () => 0, cell: (m) => h("button", { type: "button", value: m.archive }, m.archive) },
  { name: "State", rank: (m) => states.indexOf(stateOf(m)), cell: (m) => h("span", `state ${stateOf(m)}`, stateOf(m)) },
  {
    name: "Mirror",
    rank: (m) => mirrorStates.indexOf(mirrorStateOf(m)),
    cell: (m) => (m.mirror ? mirrorStateOf(m) : unknown),
  },
  { name: "Heard", rank: (m) => -(m.age_ms ?? Number.MAX_VALUE), cell: (m) => span(m.age_ms) },
  {
    name: "Records",
    rank: (m) => -m.records,
    cell: (m) => h("a", { href: searchOf(m), title: `Search ${m.archive}` }, number(m.records)),
  },
  {
    name: "Years",
    rank: (m) => parseInt(m.interval?.[0] ?? "9999"),
    cell: (m) => m.interval?.map((t) => t.slice(0, 4)).join("–") ?? unknown,
  },
  { name: "Round trip", rank: (m) => -(m.round_trip_ms ?? 0), cell: (m) => span(m.round_trip_ms) },
  { name: "Queue", rank: (m) => -m.load_ms, cell: (m) => span(m.load_ms) },
];

function searchOf(m: Member): string {
  return `#${new URLSearchParams({ collections: m.archive })}`;
}

export class MemberTable {
  private members: Member[] = [];
  private order = columns[1];
  private reversed = false;
  private start = 0;
  private filter = byId<HTMLInputElement>("member-filter");
  private rows = byId("member-rows");

  constructor(private onChoose: (m: Member) => void) {
    const heading = (column: Column) =>
      h("button", { type: "button", onclick: () => this.sortBy(column) }, column.name);
    fill(byId("member-columns"), ...columns.map((column) => h("th", { scope: "col" }, heading(column))));
    this.filter.oninput = () => this.turnTo(0);
    byId("members-previous").onclick = () => this.turnTo(this.start - pageSize);
    byId("members-next").onclick = () => this.turnTo(this.start + pageSize);
  }

  show(members: Member[]): void {
    this.members = members;
    this.turnTo(this.start < members.length ? this.start : 0);
  }

  find(archive: string): void {
    this.filter.value = archive;
    this.turnTo(0);
  }

  private sortBy(column: Column): void {
    this.reversed = column === this.order && !this.reversed;
    this.order = column;
    this.turnTo(0);
  }

  private turnTo(start: number): void {
    const { rank } = this.order;
    const wanted = this.filter.value.trim().toLowerCase();
    const found = this.members.filter((m) => m.archive.toLowerCase().includes(wanted));
    found.sort((a, b) => rank(a) - rank(b) || (a.archive < b.archive ? -1 : 1));
    if (this.reversed) found.reverse();
    const page = found.slice((this.start = start), start + pageSize);

    const focused = this.rows.querySelector(":focus");
    const [focusedRow, focusedTag] = [focused?.closest("tr")?.id, focused?.tagName];
    fill(this.rows, ...page.map((m) => this.row(m)));
    if (focusedRow && focusedTag)
      byId(focusedRow)?.querySelector<HTMLElement>(focusedTag)?.focus({ preventScroll: true });

    columns.forEach(
      (column, i) => (byId("member-columns").children[i].ariaSort = column === this.order ? "other" : null),
    );
    byId("member-range").textContent = page.length
      ? `${number(start + 1)}–${number(start + page.length)} of ${number(found.length)}`
      : "None";
    byId<HTMLButtonElement>("members-previous").disabled = start === 0;
    byId<HTMLButtonElement>("members-next").disabled = start + pageSize >= found.length;
  }

  private row(m: Member): HTMLElement {
    return h(
      "tr",
      { id: `member:${m.archive}`, onclick: () => this.onChoose(m) },
      ...columns.map(({ cell }) => h("td", "", cell(m))),
    );
  }
}
