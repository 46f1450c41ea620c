// The network view: every member as this node sees it, refreshed while it is on screen.
import * as api from "./api";
import { boxShape } from "./area";
import { byId, colour, fill, h } from "./dom";
import { counted, duration, messageOf, moment, number, roughly } from "./format";
import { describeHarm } from "./harm";
import { frame } from "./map";
import { MemberTable, mirrorStateOf, stateOf, states } from "./members";
import { Overlay } from "./overlay";

const refreshMs = 3000;

export class NetworkView {
  private extents = new Overlay();
  private chosen = new Overlay();
  private table = new MemberTable((member) => this.choose(member));
  private visit = new AbortController();
  /** What the extents were drawn from. They change far less often than ages do. */
  private drawn = "";

  async show(): Promise<void> {
    this.clear();
    const { signal } = (this.visit = new AbortController());
    do {
      try {
        const { archive, members, local } = await api.network();
        if (signal.aborted) return;
        showHealth(archive, members, local ?? {});
        this.table.show(members);
        this.showExtents(members);
      } catch (error) {
        byId("health").dataset.status = "failed";
        fill(byId("health"), h("p", { role: "alert" }, `${messageOf(error)} What is shown is out of date.`));
        if (error instanceof api.SignedOut) return;
      }
      // A hidden tab gets no frames, and so stops asking.
      await new Promise((resume) => setTimeout(() => requestAnimationFrame(resume), refreshMs));
    } while (!signal.aborted);
  }

  clear(): void {
    this.visit.abort();
    this.drawn = "";
    this.extents.show([]);
    this.chosen.show([]);
  }

  private showExtents(members: api.Member[]): void {
    const key = members.map((m) => [m.archive, m.bbox, stateOf(m)]).join();
    if (key === this.drawn) return;
    const colours = Object.fromEntries(states.map((state) => [state, colour(state)]));
    const faint = Math.max(0.12, Math.min(0.7, 4 / Math.sqrt(members.length))); // the more outlines, the fainter
    const marks = members.flatMap((m) => {
      const state = stateOf(m);
      const isWide = m.bbox && m.bbox[2] - m.bbox[0] > 90;
      const opacity = state !== "fresh" ? 1 : isWide ? faint / 3 : faint;
      const style = {
        color: colours[state],
        weight: 1,
        opacity,
        fillOpacity: faint / 5,
      };
      const onClick = () => this.table.find(m.archive);
      return m.bbox ? [{ geometry: boxShape(m.bbox), style, label: `${m.archive}: ${state}`, onClick }] : [];
    });
    if (!this.drawn) frame(marks.map(({ geometry }) => geometry));
    this.extents.show(marks);
    this.drawn = key;
  }

  private choose({ bbox }: api.Member): void {
    const geometries = bbox ? [boxShape(bbox)] : [];
    frame(geometries);
    this.chosen.show(
      geometries.map((geometry) => ({ geometry, style: { color: colour("ink"), weight: 3, fill: false } })),
    );
  }
}

/** Says what the node has done that the alliance has not confirmed. */
function describeLocal(self: string, local: api.Local): string[] {
  const { unconfirmed_since: since, home_lease_ends: ends, queued, queued_since: first } = local;
  return [
    since && ends
      ? `${self} has been cut off from its witnesses since ${moment(since)}. It gives unconfirmed answers until ${moment(ends)}.`
      : local.cut_off &&
        `${self} is cut off from its witnesses. It has no home lease, so it shows none of its records.`,
    queued &&
      first &&
      `Not yet saved: ${counted(queued, "change")}, queued on this node's disk since ${moment(first)}.`,
    local.owes_deletes &&
      "Deletes take effect at once, but are only queued: an earlier process of this node was not seen to end.",
  ].filter((text) => typeof text === "string");
}

function showHealth(self: string, members: api.Member[], local: api.Local): void {
  const figure = (value: string, name: string, alarming = false) =>
    h("div", alarming ? "figure alarming" : "figure", h("b", "", value), " ", name);
  const count = (state: (typeof states)[number]): number => members.filter((m) => stateOf(m) === state).length;
  const [stale, unreachable, syncing] = [count("stale"), count("unreachable"), count("syncing")];
  const cells = members.map((m) => h("i", { className: stateOf(m), title: `${m.archive}: ${stateOf(m)}` }));
  const mirrored = members.filter((m) => m.mirror).length;
  const answering = members.filter((m) => mirrorStateOf(m) === "answers").length;
  const apart = members.filter((m) => m.unreachable).map((m) => m.archive);
  byId("health").dataset.status = "";
  fill(
    byId("health"),
    h(
      "div",
      "figures",
      figure(number(members.length), "Members"),
      figure(number(count("fresh")), "Fresh"),
      syncing > 0 && figure(number(syncing), "Syncing"),
      unreachable > 0 && figure(number(unreachable), "Unreachable", true),
      figure(number(stale), "Stale", stale > 0),
      mirrored > 0 && figure(`${number(answering)} of ${number(mirrored)}`, "Mirrors answer", answering < mirrored),
      figure(roughly(members.reduce((sum, m) => sum + m.records, 0)), "Records"),
      figure(duration(members.reduce((most, m) => Math.max(most, m.load_ms), 0)), "Longest queue"),
    ),
    h("div", { className: members.length > 200 ? "cells many" : "cells", ariaHidden: "true" }, ...cells),
    ...describeLocal(self, local).map((text) => h("p", "", h("strong", "", text))),
    ...describeHarm(members).map((text) => h("p", "", text)),
    apart.length > 0 &&
      h("p", "", `${self} has no link to these members, though they are running: ${apart.join(", ")}.`),
  );
}
