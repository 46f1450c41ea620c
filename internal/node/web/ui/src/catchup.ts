// Each page of a save is of another moment, so a record that is written between two may be on both or on neither.
// A save therefore takes a cursor of the changes first and applies those last, as exporter/catchup.go does.
import * as api from "./api";
import type { Pager } from "./pager";

const key = ({ collection, id }: api.Name): string => JSON.stringify([collection, id]);
const mostRereadings = 3;

/** The records of a save, each once. One that comes again keeps its place. */
export class Copy {
  private items = new Map<string, api.Item>();

  get size(): number {
    return this.items.size;
  }

  all(): api.Item[] {
    return [...this.items.values()];
  }

  archives(): Set<string> {
    return new Set(this.all().map(({ collection }) => collection));
  }

  apply(written: api.Item[], deleted: api.Name[] = []): void {
    for (const name of deleted) this.items.delete(key(name));
    for (const item of written) this.items.set(key(item), item);
  }
}

/** The alliance before a save's first page. */
export interface Start {
  members: api.Member[];
  cursor: string;
}

export async function startOf(pager: Pager): Promise<Start> {
  const { members } = await api.network();
  return { members, cursor: await pager.present() };
}

/** Yields the pages that bring a copy up to date. Each must be applied before the next is asked for. */
export async function* changesSince(start: Start, pager: Pager, copy: Copy): AsyncGenerator<api.Changes> {
  const held = copy.archives();
  const taken = new Set(held); // and those that the changes add
  async function* read(cursor: string, archives: string[], options: object): AsyncGenerator<api.Changes> {
    // A page may have seen a write that the archive's manifest has yet to show. An archive in after is asked all the same.
    const after = archives.map((archive) => `0.0.${archive}`);
    for (let more = true; more;) {
      const page = await pager.changes({ ...options, cursor, after }, taken);
      for (const { collection } of page.features) taken.add(collection);
      yield page;
      ({ cursor, more } = page);
    }
  }
  const searched = start.members.map(({ archive }) => archive).filter((archive) => pager.searches(archive));
  yield* read(start.cursor, searched, {});

  // A reader at an archive's start is told of no delete, so one that may have been empty is read anew.
  const filled = new Set(start.members.filter(({ records }) => records > 0).map(({ archive }) => archive));
  const collections = [...held].filter((archive) => !filled.has(archive) && pager.hasChangesOf(archive));
  if (collections.length === 0) return;
  const doubtful = copy.all().filter(({ collection }) => collections.includes(collection));
  copy.apply([], doubtful);
  yield* read("start", collections, { collections });
}

/**
 * Like changesSince, for the archives that cannot tell their changes. They are read until two readings agree, or else
 * count as missing.
 */
export async function* readAgain(pager: Pager, copy: Copy): AsyncGenerator<api.Page & Pick<api.Changes, "deleted">> {
  const unsettled = new Set(await pager.unchecked(copy.archives()));
  for (let reading = 0; reading < mostRereadings && unsettled.size > 0; reading++) {
    const only = { collections: [...unsettled] };
    const unseen = new Map(
      copy
        .all()
        .filter(({ collection }) => unsettled.has(collection))
        .map((item) => [key(item), item]),
    );
    unsettled.clear();
    let token = "";
    do {
      const page = await pager.page(token, only);
      token = api.nextToken(page.links ?? []) ?? "";
      const features = page.features.filter((item) => JSON.stringify(item) !== JSON.stringify(unseen.get(key(item))));
      for (const item of page.features) unseen.delete(key(item));
      const deleted = token ? [] : [...unseen.values()].filter(({ collection }) => !pager.missing.has(collection));
      for (const { collection } of [...features, ...deleted]) unsettled.add(collection);
      yield { ...page, features, deleted };
    } while (token);
  }
  for (const archive of unsettled) pager.missing.add(archive);
}
