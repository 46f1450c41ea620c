// JSON whose numbers stay as they were written. A JavaScript number keeps only about 16 digits.

/** A number that is kept as text. JSON.stringify writes it unchanged. */
export interface ExactNumber {
  readonly rawJSON: string;
}

const json = JSON as JSON & { rawJSON(text: string): ExactNumber; isRawJSON(value: unknown): value is ExactNumber };

export const isExactNumber = (value: unknown): value is ExactNumber => json.isRawJSON(value);

/** Like JSON.parse, but a number that would be written back in another way becomes an ExactNumber. */
export function parseExactly(text: string): unknown {
  return JSON.parse(text, (_, value: unknown, context?: { source?: string }) =>
    typeof value === "number" && `${value}` !== context!.source ? json.rawJSON(context!.source!) : value,
  );
}

/** Returns a copy with ordinary numbers, to compute with. */
export const rounded = <T>(value: T): T => JSON.parse(JSON.stringify(value));

/** Without this, the page would show and save other numbers than the records have. */
export function needExactNumbers(): void {
  if (!json.rawJSON) throw new Error("This browser is too old to show numbers exactly. Update it, or use the API.");
}
