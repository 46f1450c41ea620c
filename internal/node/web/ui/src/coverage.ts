// The verdict on an answer, and the funnel from members to archives that answered.
import type { Coverage, Missing, Page } from "./api";
import { byId, type Child, fill, h } from "./dom";
import { counted, duration, moment, number } from "./format";

const reasons: Record<Missing["reason"], string> = {
  timeout: "did not answer in time",
  unreachable: "could not be reached",
  busy: "too busy to answer",
  recovering: "recovering from the loss of a disk",
  budget: "not asked, since the search is wider than this node's budget",
  unsupported: "runs a version that cannot answer this search",
  error: "failed to answer",
};

const proofs: Record<string, string> = {
  empty: "as empty",
  collections: "as not searched",
  pledge: "by pledge while silent",
};

export function showVerdict(kind: string, title: string, ...body: Child[]): void {
  // Waiting keeps the last verdict's height, or the map below would jump under a finger.
  byId("verdict").style.minHeight = kind === "waiting" ? `${byId("verdict").getBoundingClientRect().height}px` : "";
  byId("coverage").dataset.status = kind;
  fill(byId("verdict"), h("h2", "", title), h("div", "", ...body));
  // On a narrow screen the verdict scrolls out of sight, and this stays.
  const reminder = byId("reminder");
  reminder.textContent = `${title}: see why`;
  reminder.onclick = () => byId("coverage").scrollIntoView();
}

/** Shows a verdict that has no coverage behind it. */
export function showNotice(kind: "idle" | "failed", title: string, text: string, ...more: Child[]): void {
  showVerdict(kind, title, h("p", "", text), ...more);
  fill(byId("funnel"));
}

export interface Circumstances {
  tookMs: number;
  /** A page on the way to this one was partial, so paging may have passed over records. */
  afterGap: boolean;
  /** Why the search may not be the one that was meant. */
  warning?: string;
  retry: () => void;
}

export function showCoverage(
  { coverage: c, description, expanded }: Page,
  { tookMs, afterGap, warning, retry }: Circumstances,
): void {
  const again = h("button", { type: "button", onclick: retry }, "Ask again and wait longer");
  const gap =
    afterGap && h("p", "", "An earlier page was partial, so records before this page may have been passed over.");
  if (c.status === "refused") {
    showVerdict("failed", "Search refused", h("p", "", description), missingList(c.missing), again);
  } else if (c.status === "partial") {
    const lacking = `${number(c.missing.length)} of ${counted(c.eligible, "eligible archive")}`;
    const [is, it] = c.missing.length === 1 ? ["is", "It"] : ["are", "They"];
    showVerdict(
      "partial",
      c.unconfirmed_since ? "Unconfirmed answer" : "Partial answer",
      c.unconfirmed_since &&
        h(
          "p",
          "lead",
          `This node has been cut off from its witnesses since ${moment(c.unconfirmed_since)}. `,
          "Its own records are as its disk has them, with any changes that are only queued.",
        ),
      c.missing.length > 0 && h("p", "lead", `${lacking} ${is} missing. ${it} may hold more matches.`),
      c.roster_in_doubt &&
        !c.unconfirmed_since &&
        h("p", "lead", "Too few members confirm the roster, so an archive may have joined unseen."),
      missingList(c.missing),
      gap,
      again,
    );
  } else {
    const needed = c.outranked > 0 ? "have a record for this page" : "hold a match";
    const claim = c.eligible > 0 ? `Every archive that could ${needed} answered.` : "No archive can hold a match.";
    const timing = h("span", "aside", `${duration(tookMs)} · as of ${new Date(c.as_of).toJSON().slice(11, 19)} UTC`);
    showVerdict(
      gap ? "partial" : "complete",
      gap ? "Complete page only" : "Complete answer",
      h("p", "", claim, " ", timing),
      gap,
    );
  }
  if (warning) byId("verdict").lastElementChild!.append(h("p", "lead", warning));
  if (expanded) byId("verdict").lastElementChild!.append(h("p", "", synonymsIn(expanded)));
  fill(byId("funnel"), ...funnel(c));
}

function synonymsIn(expanded: NonNullable<Page["expanded"]>): string {
  const told = Object.entries(expanded).map(
    ([typed, all]) => `For ${typed}, also searched: ${all.slice(1).join("; ")}.`,
  );
  return told.join(" ") || "No synonyms: the node has no thesaurus, or none of these terms is in it.";
}

/** Names every missing archive, grouped by the reason. Short groups go first, so that a long one cannot bury them. */
function missingList(missing: Missing[]): Child {
  const groups = new Map<string, string[]>();
  for (const { archive, reason, stale } of missing) {
    const why = reasons[reason] + (stale ? "; eligible only because its summary is out of date" : "");
    if (!groups.has(why)) groups.set(why, []);
    groups.get(why)!.push(archive);
  }
  const lines = [...groups]
    .sort((a, b) => a[1].length - b[1].length)
    .map(([why, archives]) =>
      h(
        "li",
        "",
        h(
          "span",
          "why",
          `${why[0].toUpperCase()}${why.slice(1)}${archives.length > 1 ? ` (${number(archives.length)})` : ""}:`,
        ),
        ...archives.flatMap((a) => [" ", h("b", "", a)]),
      ),
    );
  return lines.length > 0 && h("ul", { className: "missing", tabIndex: 0, ariaLabel: "Missing archives" }, ...lines);
}

function funnel(c: Coverage): HTMLElement[] {
  const ruledOut = Object.entries(c.ruled_out ?? {})
    .filter(([, n]) => n > 0)
    .sort((a, b) => b[1] - a[1])
    .map(([proof, n]) => `${number(n)} ${proofs[proof] ?? `by ${proof}`}`.replaceAll(" ", "\u00a0"));
  const lost = (n: number, what: string) => n > 0 && h("strong", "", `${number(n)} ${what}`);
  // Outranked archives narrow the funnel as ruled-out ones do. Only missing ones are lost.
  const needed = c.eligible - c.outranked;
  const unasked = c.outranked > 0 ? c.missing.filter((m) => m.reason === "budget").length : c.eligible - c.asked;
  const silent = c.missing.length - unasked;
  const outranked = c.outranked > 0 && `${number(c.outranked)} outranked: nothing they hold can be on this page`;
  const spare = c.asked > c.answered ? "the rest were outranked" : "all that were asked";
  const stages: [name: string, n: number, from: number, to: number, missing: number, note: Child][] = [
    ["Members", c.members, c.members, c.members, 0, "archives in the alliance"],
    [
      "Eligible",
      c.eligible,
      c.members,
      c.eligible,
      0,
      ruledOut.length ? `Ruled out: ${ruledOut.join(", ")}` : "none ruled out",
    ],
    ["Asked", c.asked, c.eligible, needed, unasked, lost(unasked, "not asked") || outranked || "all that are eligible"],
    ["Answered", c.answered, needed, needed, c.missing.length, lost(silent, "gave no answer") || spare],
  ];
  // By the square root, so that 30 of 1,000 can still be seen.
  const height = (n: number) => `${100 * Math.sqrt(Math.min(1, n / c.members))}%`;
  return stages.map(([name, n, from, to, missing, note]) => {
    const band = h("div", "band");
    band.style.setProperty("--from", height(from));
    band.style.setProperty("--to", height(to));
    band.style.setProperty("--lost", missing > 0 ? `max(12px, ${(100 * missing) / to}%)` : "0px");
    return h("li", "", h("div", "figure", h("b", "", number(n)), " ", name), band, h("p", "", note));
  });
}
