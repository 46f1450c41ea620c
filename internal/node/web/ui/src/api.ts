// The node's HTTP API, as docs/api.md describes it.
import type { Feature, FeatureCollection, Geometry } from "geojson";
import { byId } from "./dom";
import { needExactNumbers, parseExactly, rounded } from "./exact";

export type Box = [west: number, south: number, east: number, north: number];

export interface Missing {
  archive: string;
  reason: "budget" | "timeout" | "unreachable" | "busy" | "recovering" | "unsupported" | "error";
  stale?: boolean;
}

export interface Coverage {
  status: "complete" | "partial" | "refused";
  members: number;
  eligible: number;
  asked: number;
  answered: number;
  outranked: number;
  missing: Missing[];
  as_of: string;
  roster_in_doubt?: boolean;
  unconfirmed_since?: string;
  ruled_out?: Record<string, number>;
}

/** A record. Any of its numbers may be an ExactNumber. */
export interface Item {
  id: string;
  collection: string;
  geometry: Geometry | null;
  properties: Record<string, unknown>;
  assets?: unknown;
}

export interface Page {
  features: Item[];
  coverage: Coverage;
  numberMatched?: number;
  /** With synonyms: what was searched for each term that has any. */
  expanded?: Record<string, string[]>;
  /** Why the search was refused. */
  description?: string;
  links: { rel: string; body?: { token: string } }[];
}

export type Name = Pick<Item, "collection" | "id">;

export interface Changes extends Page {
  deleted?: Name[];
  cursor: string;
  more: boolean;
}

/** Some archives no longer know what has changed. In the cursor, the others have kept their places. */
export class Forgotten extends Error {
  constructor(
    readonly archives: string[],
    readonly cursor: string,
  ) {
    super(`${archives.join(", ")} was purged, lost data or left meanwhile. Try again.`);
  }
}

export interface Bucket {
  key: string;
  frequency: number;
}

export interface Aggregates {
  aggregations: { buckets: Bucket[]; overflow: number }[];
  coverage: Coverage;
  description?: string;
}

/** What an archive says of itself, in plain text. */
export interface About {
  title?: string;
  description?: string;
  contact?: string;
  license?: string;
  credit?: string;
}

export interface Member {
  archive: string;
  about?: About;
  fresh: boolean;
  synced: boolean;
  records: number;
  bbox?: Box;
  interval?: [string, string];
  age_ms?: number;
  pledge?: string;
  link: "cold" | "up" | "down";
  round_trip_ms?: number;
  load_ms: number;
  /** It is running, but it and this node cannot reach each other. */
  unreachable?: boolean;
  /** The node's searches of the last day that lacked it, and their share of all. */
  missing_from?: number;
  missing_share?: number;
  /** Present while some of its witnesses are off. Spare is how many more it can lose. */
  witnesses?: { off?: string[]; spare: number };
  mirror?: { named: boolean; link: "cold" | "up" | "down"; round_trip_ms?: number; load_ms: number };
}

export interface Network {
  archive: string;
  members: Member[];
  local?: Local;
}

/** What the node does for its own clients, and the alliance has not confirmed. */
export interface Local {
  cut_off?: boolean;
  queued?: number;
  queued_since?: string;
  unconfirmed_since?: string;
  home_lease_ends?: string;
  owes_deletes?: boolean;
}

export const longestDeadlineMs = 10_000;
/** Outlasts the longest deadline, so that only a node that is frozen runs into it. */
const patienceMs = 15_000;

/** Resolves a path against the page, less any token in its address: fetch refuses those. */
export function urlOf(path: string): string {
  return new URL(path, location.origin + location.pathname).href;
}

let signedIn: boolean | undefined;

/** Whether the page shows hidden records. The first reply that tells decides that until the page is loaded again. */
export const isSignedIn = (): boolean => signedIn === true;

const signedOutElsewhere = "You have been signed out since this page was opened. Reload it.";
/** Tells the other tabs of a sign-out, which would otherwise learn of it only at their next request. */
const otherTabs = new BroadcastChannel("signed-out");
otherTabs.onmessage = () => loseReader(signedOutElsewhere);

let withdraw: (why: string) => void = () => {};

/** Sets what takes all records off a page that has lost its token. */
export function onSignedOut(handler: typeof withdraw): void {
  withdraw = handler;
}

function loseReader(why: string): void {
  showReader(false);
  if (signedIn) withdraw(why);
}

/** Refuses a reply for another reader than the page's. A browser sends the password that was given in any tab. */
function noteReader(hasToken: boolean): void {
  signedIn ??= hasToken;
  if (hasToken === signedIn) return showReader(hasToken);
  const why = hasToken ? "You have been signed in since this page was opened. Reload it." : signedOutElsewhere;
  loseReader(why);
  throw new Error(why);
}

function showReader(hasToken: boolean): void {
  byId("sign-in").hidden = hasToken;
  byId("signed-in").hidden = byId("sign-out").hidden = !hasToken;
}

/** Asks for something that needs a token at a private node. To /readyz, which never does, a browser may not send it. */
export const learnReader = () => request("../conformance", { cache: "no-store" });

/** Has the browser replace the token by a password that opens nothing. Only XMLHttpRequest can give it one to keep. */
export function signOut(): Promise<void> {
  return new Promise((resolve, reject) => {
    const asking = new XMLHttpRequest();
    asking.open("GET", urlOf("../sign-out"), true, "signed-out", "none");
    asking.onloadend = () => {
      if (asking.status !== 204) return reject(new Error("You are still signed in. Try again, or close the browser."));
      otherTabs.postMessage(null);
      loseReader("You have signed out.");
      resolve();
    };
    asking.send();
  });
}

/** The node wants a token that the browser does not have. Asking again would only prompt again. */
export class SignedOut extends Error {}

const noAnswer = "This node does not answer. Try again, or open the map of another node.";

/** Whether the node would have the browser ask for a password, for which a request waits. This request never prompts. */
function wantsPassword(headers: Headers): Promise<boolean> {
  const signal = AbortSignal.timeout(patienceMs / 5);
  return fetch(urlOf("../network"), { headers, signal, credentials: "omit", cache: "no-store" }).then(
    ({ status }) => status === 401,
    () => false,
  );
}

export async function request<T>(path: string, init: RequestInit = {}, parse = JSON.parse): Promise<T> {
  const [patience, headers] = [new AbortController(), new Headers(init.headers)];
  if (signedIn) headers.set("Tidewater-Require-Token", "true");
  const signal = AbortSignal.any([patience.signal, ...(init.signal ? [init.signal] : [])]);
  let response: Response | undefined;
  const timer = setInterval(async () => {
    if (response || !(await wantsPassword(headers))) patience.abort();
  }, patienceMs);
  try {
    response = await fetch(urlOf(path), { ...init, headers, signal }).catch(() => {
      throw new Error(noAnswer);
    });
    return await read(response, init, parse);
  } finally {
    clearInterval(timer);
  }
}

async function read<T>(response: Response, init: RequestInit, parse: typeof JSON.parse): Promise<T> {
  if (response.status === 401) {
    const why = signedIn ? "Your token is no longer valid. Sign in again." : "Sign in to use this node.";
    loseReader(why);
    throw new SignedOut(why);
  }
  const fresh = init.method === "POST" || init.cache === "no-store";
  if (response.ok && fresh) noteReader(response.headers.has("Tidewater-Has-Token"));
  const body = await response
    .text()
    .then(parse)
    .catch(() => {
      throw new Error(
        response.ok
          ? "The answer was cut off or damaged. Try again."
          : `${noAnswer} (A server on the way gave error ${response.status}.)`,
      );
    });
  if (body.resume_cursor) throw new Forgotten(body.archives, body.resume_cursor);
  if (!response.ok && !body.coverage) throw new Error(body.description ?? noAnswer);
  return body;
}

export function post<T>(path: string, body: object, signal?: AbortSignal, parse = JSON.parse): Promise<T> {
  const headers = { "Content-Type": "application/json" };
  return request(path, { method: "POST", headers, body: JSON.stringify(body), signal }, parse);
}

/** Returns a page with its records as they were written. A refusal is a page too, since it has coverage. */
async function exactPage<P extends Page>(path: string, body: object, signal?: AbortSignal): Promise<P> {
  needExactNumbers();
  const { features = [], ...rest } = await post<Partial<Page>>(path, body, signal, parseExactly);
  return { ...(rounded(rest) as P), features };
}

export const searchExactly = (body: object, signal?: AbortSignal) => exactPage<Page>("../search", body, signal);
export const changes = (body: object, signal: AbortSignal) => exactPage<Changes>("../changes", body, signal);

/** Like searchExactly, but the geometries have ordinary numbers, so that they can be drawn. */
export async function search(body: object, signal: AbortSignal): Promise<Page> {
  const page = await searchExactly(body, signal);
  for (const item of page.features) item.geometry = rounded(item.geometry);
  return page;
}

export async function aggregate(body: object, signal: AbortSignal): Promise<Aggregates> {
  const reply = await post<Aggregates>("../aggregate", body, signal);
  if (reply.coverage.status === "refused") throw new Error(reply.description);
  return reply;
}

export const nextToken = (links: Page["links"]): string | undefined =>
  links.find(({ rel }) => rel === "next")?.body?.token;

export const network = () => request<Network>("../network");
export const places = () => request<FeatureCollection<Geometry | null> | Feature<Geometry | null>>("../places");

export const queryables = async (): Promise<string[]> =>
  Object.keys((await request<{ properties: object }>("../queryables")).properties);

/** Where this node serves the picture that a record holds. Any other thumbnail is a link, which the page does not fetch. */
export function thumbnailURL({ collection, id, assets }: Item): string | undefined {
  const href = (assets as { thumbnail?: { href?: unknown } } | undefined)?.thumbnail?.href;
  const path = `/collections/${encodeURIComponent(collection)}/thumbnails/`;
  return typeof href === "string" && href.includes(path) ? urlOf(`..${path}${encodeURIComponent(id)}`) : undefined;
}

export function itemURL({ collection, id }: Item): string {
  // A browser takes these two ids for steps in the path, however they are escaped.
  if (id === "." || id === "..") return urlOf(`../search?${new URLSearchParams({ collections: collection, ids: id })}`);
  return urlOf(`../collections/${encodeURIComponent(collection)}/items/${encodeURIComponent(id)}`);
}
