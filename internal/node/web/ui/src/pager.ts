// Fetches the pages of a save, as exporter/pager.go does for “tidewater export”.
import * as api from "./api";
import type { Conditions } from "./query";

const [largestPage, briefDeadlineMs, attempts] = [1000, 750, 5];

export class Pager {
  /** The archives that some page has lacked. */
  readonly missing = new Set<string>();
  /** The archives that run a release that cannot tell its changes. */
  private unsupported = new Set<string>();
  /** The archives whose changes are done without, since they have no match. */
  private excused = new Set<string>();
  private limit = largestPage;
  private deadline = briefDeadlineMs;

  constructor(
    private search: Conditions,
    private signal: AbortSignal,
  ) {}

  /**
   * Returns the page after a token. An archive that newly goes missing is asked alone for one record, with the longest
   * deadline. If it answers, the page needs more time, or fewer records. If not, no page waits long for it.
   */
  async page(token: string, only: { collections?: string[] } = {}): Promise<api.Page> {
    for (let attempt = 1; ; attempt++) {
      const page = await this.ask({ ...only, token, limit: this.limit, deadline_ms: this.deadline });
      const collections = lacking(page).filter((archive) => !this.missing.has(archive));
      if (collections.length > 0) {
        const probe = await this.ask({ token, collections, limit: 1, deadline_ms: api.longestDeadlineMs });
        if (probe.coverage.status !== "refused") for (const archive of lacking(probe)) this.missing.add(archive);
      }
      const asWholeAsItGets = page.coverage.status !== "refused" && collections.every((name) => this.missing.has(name));
      if (asWholeAsItGets || attempt === attempts) {
        for (const archive of collections) this.missing.add(archive);
        this.limit = Math.min(2 * this.limit, largestPage);
        return page;
      }
      this.ease();
    }
  }

  /**
   * Returns a cursor of the changes that is no later than now. Each place is that of the node's manifest. The pages are
   * planned by those, and may miss a record that was written after them.
   */
  async present(): Promise<string> {
    const { cursor, description } = await this.askChanges({ max_fanout: 0 });
    if (!cursor) throw new Error(description);
    try {
      await this.askChanges({ cursor, limit: 1, deadline_ms: this.deadline });
      return cursor;
    } catch (error) {
      if (!(error instanceof api.Forgotten)) throw error;
      return error.cursor; // the node has no manifest of an archive, or one from before a purge
    }
  }

  /**
   * Like page, for the changes. Those cannot rule an archive out, so a search tells whether a missing one has any match.
   * Held names the archives of which the save has records.
   */
  async changes(options: object, held: Set<string>): Promise<api.Changes> {
    for (let attempt = 1; ; attempt++) {
      const page = await this.knownChanges({ ...options, limit: this.limit, deadline_ms: this.deadline }, held);
      for (const { archive, reason } of page.coverage.missing)
        if (reason === "unsupported") this.unsupported.add(archive);
      const awaited = () => lacking(page).filter((archive) => this.hasChangesOf(archive));
      if (awaited().length > 0) {
        const probe = await this.ask({ collections: awaited(), limit: 1, deadline_ms: api.longestDeadlineMs });
        if (probe.coverage.status !== "refused") {
          for (const archive of lacking(probe)) this.missing.add(archive);
          for (const archive of awaited())
            if (probe.features.length === 0 && !held.has(archive)) this.excused.add(archive);
        }
      }
      if ((page.coverage.status !== "refused" && awaited().length === 0) || attempt === attempts) {
        for (const archive of awaited()) this.missing.add(archive);
        this.limit = Math.min(2 * this.limit, largestPage);
        return page;
      }
      this.ease();
    }
  }

  /** Returns the archives that matter to the save, and cannot tell their changes. */
  async unchecked(held: Set<string>): Promise<string[]> {
    const archives = [...this.unsupported].filter((archive) => !this.missing.has(archive));
    const saved = archives.filter((archive) => held.has(archive));
    const others = archives.filter((archive) => !held.has(archive));
    return (await this.mayMatch(others)) ? archives : saved;
  }

  hasChangesOf(archive: string): boolean {
    return !this.missing.has(archive) && !this.excused.has(archive) && !this.unsupported.has(archive);
  }

  searches(archive: string): boolean {
    const { collections: only, exclude_collections: excluded } = this.search as Record<string, string[]>;
    return (only.length === 0 || only.includes("all") || only.includes(archive)) && !excluded.includes(archive);
  }

  private ease(): void {
    if (this.deadline < api.longestDeadlineMs) this.deadline = Math.min(4 * this.deadline, api.longestDeadlineMs);
    else this.limit = Math.ceil(this.limit / 32);
  }

  /** Goes on past archives that have forgotten their changes, unless they matter to the save. */
  private async knownChanges(options: object, held: Set<string>): Promise<api.Changes> {
    try {
      return await this.askChanges(options);
    } catch (error) {
      if (!(error instanceof api.Forgotten)) throw error;
      if (error.archives.some((archive) => held.has(archive)) || (await this.mayMatch(error.archives))) throw error;
      return this.knownChanges({ ...options, cursor: error.cursor }, held);
    }
  }

  /** Holds unless a search shows that these archives have no match. */
  private async mayMatch(archives: string[]): Promise<boolean> {
    const collections = archives.filter((archive) => this.searches(archive));
    if (collections.length === 0) return false;
    const probe = await this.ask({ collections, limit: 1, deadline_ms: api.longestDeadlineMs }).catch(() => undefined);
    this.signal.throwIfAborted();
    return probe?.coverage.status !== "complete" || probe.features.length > 0;
  }

  private askChanges(options: object): Promise<api.Changes> {
    return api.changes({ ...this.search, sortby: undefined, ...options }, this.signal);
  }

  private ask(options: object): Promise<api.Page> {
    return api.searchExactly({ ...this.search, ...options }, this.signal);
  }
}

const lacking = ({ coverage }: api.Page): string[] => coverage.missing.map(({ archive }) => archive);
