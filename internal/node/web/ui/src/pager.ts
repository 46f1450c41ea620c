// Fetches the pages of a save, as exporter/pager.go does for “tidewater export”.
import * as api from "./api";

const [largestPage, briefDeadlineMs, attempts] = [1000, 750, 5];

export class Pager {
  /** The archives that some page has lacked. */
  readonly missing = new Set<string>();
  private limit = largestPage;
  private deadline = briefDeadlineMs;

  constructor(
    private search: object,
    private signal: AbortSignal,
  ) {}

  /**
   * Returns the page after a token. An archive that newly goes missing is asked alone for one record, with the longest
   * deadline. If it answers, the page needs more time, or fewer records. If not, no page waits long for it.
   */
  async page(token: string): Promise<api.Page> {
    for (let attempt = 1; ; attempt++) {
      const page = await this.ask({ token, limit: this.limit, deadline_ms: this.deadline });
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
      if (this.deadline < api.longestDeadlineMs) this.deadline = Math.min(4 * this.deadline, api.longestDeadlineMs);
      else this.limit = Math.ceil(this.limit / 32);
    }
  }

  private ask(options: object): Promise<api.Page> {
    return api.searchExactly({ ...this.search, ...options }, this.signal);
  }
}

const lacking = ({ coverage }: api.Page): string[] => coverage.missing.map(({ archive }) => archive);
