// Other words to search for, under the field: as one types, and after a search that finds little.
import { request } from "./api";
import { byId, fill, h } from "./dom";

/** Typing must pause this long before archives are asked. */
const pauseMs = 200;
const mostShown = 5;
/** A search with no more matches than this may have been misspelt. */
export const fewMatches = 2;

export class Suggestions {
  private row = byId("suggestions");
  private running = new AbortController();
  private timer?: ReturnType<typeof setTimeout>;

  constructor(
    private field: HTMLInputElement,
    private submit: () => void,
  ) {
    field.oninput = () => {
      this.clear();
      this.timer = setTimeout(() => void this.show(field.value, false), pauseMs);
    };
  }

  clear(): void {
    clearTimeout(this.timer);
    this.running.abort();
    fill(this.row);
  }

  /** Offers the corrections of a search's words that are likelier than those, unless others have been typed since. */
  correct(searched: string): void {
    if (this.field.value === searched) void this.show(`${searched} `, true);
  }

  private async show(q: string, searched: boolean): Promise<void> {
    if (q.trim().length < 2) return;
    this.running.abort();
    const { signal } = (this.running = new AbortController());
    const reply = await request<{ suggestions: { text: string }[] }>(`../suggest?${new URLSearchParams({ q })}`, {
      signal,
      cache: "no-store",
    }).catch(() => undefined); // the page is whole without them
    if (!reply || signal.aborted) return;
    const all = reply.suggestions.map(({ text }) => text);
    const others = searched && all.includes(q) ? all.slice(0, all.indexOf(q)) : all.filter((text) => text !== q);
    const buttons = others.slice(0, mostShown).map((text) => {
      const onclick = () => {
        this.field.value = text.trim();
        this.field.focus();
        this.submit();
      };
      return h("button", { type: "button", onclick }, text.trim());
    });
    fill(this.row, searched && buttons.length > 0 && "Did you mean", ...buttons);
  }
}
