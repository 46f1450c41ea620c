// Ties an error to the field of the form that caused it.
import { byId, h } from "./dom";
import { messageOf } from "./format";

/** An error in the field of that name. */
export class FieldError extends Error {
  constructor(
    readonly field: string,
    message: string,
  ) {
    super(message);
  }
}

export const labels: Record<string, string> = {
  q: "Words",
  place: "Place",
  since: "Since",
  until: "Until",
  filter: "Filter",
  instruments: "Instruments",
  keywords: "Keywords",
  collections: "Archives",
  exclude_collections: "Except archives",
  stem: "Languages",
  sort: "Order",
  limit: "Page size",
};

/** The fields behind the parameters of the API that have other names. */
const fieldOf: Record<string, string> = { intersects: "place", within: "place", datetime: "since", sortby: "sort" };

/** A node's description of a bad request begins with the parameter. */
function read(error: unknown): [field: string | undefined, message: string] {
  const message = messageOf(error);
  if (error instanceof FieldError) return [error.field, message];
  const [whole, parameter] = /^(\w+):? /.exec(message) ?? ["", ""];
  if (parameter === "token") return [undefined, "This link's place among the pages is damaged. Go to the first page."];
  const field = Object.hasOwn(fieldOf, parameter) ? fieldOf[parameter] : parameter;
  if (!Object.hasOwn(labels, field)) return [undefined, message];
  return [field, message.slice(whole.length).replace(/ in q$/, " to search for")];
}

export function unmarkFields(): void {
  byId("fault")?.remove();
  for (const control of document.querySelectorAll("[aria-invalid]")) {
    for (const name of ["aria-invalid", "aria-describedby"]) control.removeAttribute(name);
  }
}

/** Marks the field at fault, if there is one, and returns the error in the words of the form, with that field's hint. */
export function markField(error: unknown, hints: Record<string, string | undefined>): string {
  const [field, message] = read(error);
  if (!field) return message;
  const told = [`${labels[field]}: ${message}`, hints[field]].filter(Boolean).join(". ");
  const control = byId("form").querySelector(`[name=${field}]`)!;
  control.ariaInvalid = "true";
  control.setAttribute("aria-describedby", "fault");
  control.closest("details")?.setAttribute("open", "");
  control.closest(".words, .fields")!.after(h("p", { id: "fault" }, told));
  return told;
}
