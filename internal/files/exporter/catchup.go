package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/model/query"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// Each page is of another moment, so a record that is written between two may be on both or on neither, and a member that
// joins is only on the later ones. An export therefore takes a cursor of the changes first, and applies those last.

// changesSearch returns the export's conditions as /changes takes them. That cannot rule an archive out, so it may lack any.
func (f *fetcher) changesSearch() client.Search {
	s := f.Search
	s.SortBy, s.Near, s.Count, s.MaxFanout, s.MinCoverage, s.Limit = "", nil, false, nil, 0, query.MaxLimit
	return s
}

// present returns a cursor that is no later than now, or none from a node of 0.3.0. Each place is that
// of the node's manifest. The pages are planned by those, and may miss a record that was written after them.
func (f *fetcher) present(ctx context.Context) (string, error) {
	s := f.changesSearch()
	s.DeadlineMS, s.MaxFanout = 0, new(0)
	page, err := f.readChanges(ctx, s, "")
	if refusal, ok := errors.AsType[*client.Error](err); ok && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusMethodNotAllowed) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	s.MaxFanout, s.Limit = nil, 1
	_, err = f.readChanges(ctx, s, page.Next)
	if forgotten, ok := errors.AsType[*schema.Forgotten](err); ok { // the node has no manifest of an archive, or one from before a purge
		return forgotten.Cursor, nil
	}
	return page.Next, err
}

// readChanges returns a page that is not refused. It waits for a node that is away.
func (f *fetcher) readChanges(ctx context.Context, s client.Search, cursor string) (*client.Changes, error) {
	for began := time.Now(); ; {
		page, err := f.Changes(ctx, s, cursor)
		if err == nil && page.Coverage.Status == coverage.Refused {
			err = errors.New(page.Refusal + ListMissing(page.Coverage.Missing))
		}
		if _, forgotten := errors.AsType[*schema.Forgotten](err); err == nil || forgotten || !client.MayPass(err, true) || time.Since(began) >= f.Patience {
			return page, err
		}
		if f.tellWaiting(err); !clock.Sleep(ctx, retryPause) {
			return nil, ctx.Err()
		}
		s.Limit = max(1, s.Limit/4) // the records may be too large
	}
}

// catchUp brings the result up to date with what has changed since before its first page.
func (f *fetcher) catchUp(ctx context.Context, pages pager) error {
	l, a := &f.lookout, f.lookout.amendment
	missing, err := f.gather(ctx, pages, f.changesSearch(), &l.cursor, a.take)
	if err == nil {
		err = f.markAt(f.tally(), missing)
	}
	for _, cursor := range l.earlier { // which only has to be accepted
		if err == nil {
			var more []coverage.Missing
			more, err = f.gather(ctx, pages, f.changesSearch(), &cursor, func(*client.Changes) error { return nil })
			missing = append(missing, without(more, missing)...)
		}
	}
	if err == nil {
		missing, err = f.rereadNew(ctx, pages, a, missing)
	}
	if err != nil {
		return err
	}
	for _, m := range missing {
		switch {
		case m.Reason == coverage.Unsupported && f.resumed:
			return startOver(m.Archive + " runs a release that cannot tell what has changed since the export began")
		case m.Reason == coverage.Unsupported:
			f.Unchecked = append(f.Unchecked, m.Archive)
		case f.Search.MinCoverage == 1:
			return fmt.Errorf("not every archive has told what changed during the export, and nothing was written%s", ListMissing(missing))
		case !lacks(f.Missing, m.Archive):
			f.Partial, f.Missing = true, append(f.Missing, m)
		}
		if f.resumed { // its records may have been deleted long ago
			a.dropped[m.Archive] = true
		}
	}
	return a.applyTo(f.Result)
}

// rereadNew reads anew the archives that may have had no write when the export began. A reader at an archive's start is
// taken to have none of its records, and so is told of no delete. It adds to the archives that are missing.
func (f *fetcher) rereadNew(ctx context.Context, pages pager, a *amendment, missing []coverage.Missing) ([]coverage.Missing, error) {
	for archive := range f.counts {
		if !slices.Contains(f.plan.Filled, archive) && !lacks(missing, archive) {
			a.reread = append(a.reread, archive)
		}
	}
	if a.reread == nil {
		return missing, nil
	}
	a.forget(a.reread...)
	s := f.changesSearch()
	s.Collections, s.After = a.reread, nil
	for _, archive := range a.reread {
		s.After = append(s.After, planner.Token{Archive: archive}.String())
	}
	more, err := f.gather(ctx, pages, s, new(schema.FromStart), a.take)
	return append(missing, more...), err
}

func lacks(missing []coverage.Missing, archive string) bool {
	return slices.ContainsFunc(missing, func(m coverage.Missing) bool { return m.Archive == archive })
}

// startOver is why an export failed that could not be resumed either.
type startOver string

func (why startOver) Error() string { return string(why) + ", and nothing was written; start it over" }

// askingAll names the members in a search's after, since a page may have seen a write that the archive's manifest has yet to show.
func (f *fetcher) askingAll(s client.Search, counts map[string]int) client.Search {
	if len(s.Collections) == 0 || slices.Contains(s.Collections, "all") {
		s.After = nil
		for _, archive := range slices.SortedStableFunc(slices.Values(f.plan.Members), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) }) {
			if !slices.Contains(s.Exclude, archive) && len(s.After) < query.MaxList {
				s.After = append(s.After, planner.Token{Archive: archive}.String())
			}
		}
	}
	return s
}

// passOver returns an error if an archive that cannot tell its changes matters to the export.
func (f *fetcher) passOver(ctx context.Context, pages pager, forgotten *schema.Forgotten) error {
	for _, archive := range forgotten.Archives {
		if f.matters(ctx, pages, archive) {
			return cmp.Or(ctx.Err(), error(startOver(strings.Join(forgotten.Archives, ", ")+" was purged, lost data or left the alliance during the export")))
		}
	}
	return nil
}

// gather reads the changes, and moves a cursor past them. It returns the archives that matter to the export, and have not told theirs.
func (f *fetcher) gather(ctx context.Context, pages pager, s client.Search, cursor *string, take func(*client.Changes) error) ([]coverage.Missing, error) {
	s = f.askingAll(s, f.counts)
	for progressed, tries := time.Now(), 0; ; {
		page, err := f.readChanges(ctx, s, *cursor)
		if forgotten, ok := errors.AsType[*schema.Forgotten](err); ok {
			if err := f.passOver(ctx, pages, forgotten); err != nil {
				return nil, err
			}
			*cursor = forgotten.Cursor
			continue
		}
		if err == nil {
			err = take(page)
		}
		if err != nil {
			return nil, fmt.Errorf("reading what changed during the export: %w", err)
		}
		if *cursor = page.Next; page.More {
			if s.Limit = min(2*s.Limit, query.MaxLimit); tries == 0 {
				progressed = time.Now()
			}
			continue
		}
		missing := slices.DeleteFunc(page.Coverage.Missing, func(m coverage.Missing) bool { return !f.matters(ctx, pages, m.Archive) })
		awaited := slices.DeleteFunc(without(missing, f.Missing), func(m coverage.Missing) bool { return m.Reason == coverage.Unsupported })
		if tries++; len(awaited) == 0 || tries >= attempts && time.Since(progressed) >= f.Patience {
			return missing, ctx.Err()
		}
		if f.tellWaiting(errors.New("the changes are partial" + ListMissing(awaited))); !clock.Sleep(ctx, retryPause) {
			return nil, ctx.Err()
		}
		s.Limit = max(1, s.Limit/4)
	}
}

// matters reports whether the export has records of an archive, or a search cannot show that it has no match.
func (f *fetcher) matters(ctx context.Context, pages pager, archive string) bool {
	if f.tally().counts[archive] > 0 || f.lookout.has(archive) {
		return true
	}
	probe := pages.search
	probe.Exclude = f.Search.Exclude // and not those of a lane
	probe.Collections, probe.Limit, probe.Cursor, probe.DeadlineMS = []string{archive}, 1, "", pages.deadline.Milliseconds()
	page, err := pages.ask(ctx, probe)
	return err != nil || page.Coverage.Status != coverage.Complete || len(page.Features) > 0
}
