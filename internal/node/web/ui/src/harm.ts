// Says which archives searches have most often lacked, and which members have no witness to spare.
import type { Member } from "./api";
import { number } from "./format";

const mostNamed = 5;

function named(items: string[]): string {
  const more = items.length - mostNamed;
  return [...items.slice(0, mostNamed), ...(more > 0 ? [`and ${number(more)} more`] : [])].join(", ");
}

export function describeHarm(members: Member[]): string[] {
  const lacked = members
    .filter((m) => m.missing_from)
    .sort((a, b) => (b.missing_from ?? 0) - (a.missing_from ?? 0))
    .map((m) => `${m.archive} from ${number(m.missing_from ?? 0)} (${(100 * (m.missing_share ?? 0)).toFixed(1)}%)`);
  const having = (spare: (count: number) => boolean): string[] =>
    members.filter((m) => m.witnesses && spare(m.witnesses.spare)).map((m) => m.archive);
  const lines: [string, string[]][] = [
    ["Too few witnesses to take writes", having((spare) => spare < 0)],
    ["One witness short of stopping", having((spare) => spare === 0)],
    ["Most often missing from this node's searches in the last day", lacked],
  ];
  return lines.filter(([, items]) => items.length > 0).map(([title, items]) => `${title}: ${named(items)}.`);
}
