export const number = new Intl.NumberFormat("en").format;
export const roughly = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

export function counted(n: number, noun: string): string {
  return `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
}

export function duration(ms: number): string {
  if (ms < 1000) return `${ms < 10 ? +ms.toFixed(ms < 1 ? 2 : 1) : Math.round(ms)} ms`;
  if (ms < 120e3) return `${Math.round(ms / 1e3)} s`;
  if (ms < 7200e3) return `${Math.round(ms / 60e3)} min`;
  return `${Math.round(ms / 3600e3)} h`;
}

/** The day in UTC, which is how Since and Until are read. */
export function day(instant: string): string {
  const date = new Date(instant);
  return isNaN(+date) ? instant.slice(0, 10) : date.toISOString().slice(0, 10);
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Gives a time of the node's, to the minute. */
export const moment = (time: string): string => `${new Date(time).toJSON().slice(0, 16).replace("T", " ")} UTC`;
