package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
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
	file, err := vfs.ScratchFile()
	if err != nil {
		return err
	}
	defer file.Close()
	a := &amendment{ranking: rankingBy(f.plan.Order, f.Search), file: file, changed: map[schema.Deleted]line{}, dropped: map[string]bool{}}
	missing, err := f.gather(ctx, pages, a, f.changesSearch(), f.plan.Since)
	if err == nil {
		missing, err = f.rereadNew(ctx, pages, a, missing)
	}
	if err != nil {
		return err
	}
	for _, m := range missing {
		switch {
		case m.Reason == coverage.Unsupported && f.resumed:
			return f.startOver(m.Archive + " runs a release that cannot tell what has changed since the export began")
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
	maps.DeleteFunc(a.changed, func(name schema.Deleted, _ line) bool { return slices.Contains(a.reread, name.Collection) })
	s := f.changesSearch()
	s.Collections, s.After = a.reread, nil
	for _, archive := range a.reread {
		s.After = append(s.After, planner.Token{Archive: archive}.String())
	}
	more, err := f.gather(ctx, pages, a, s, schema.FromStart)
	return append(missing, more...), err
}

func lacks(missing []coverage.Missing, archive string) bool {
	return slices.ContainsFunc(missing, func(m coverage.Missing) bool { return m.Archive == archive })
}

// startOver fails an export that could not be resumed either.
func (f *fetcher) startOver(why string) error {
	return errors.Join(fmt.Errorf("%s, and nothing was written; start it over", why), f.empty())
}

// gather reads the changes into an amendment. It returns the archives that matter to the export, and have not told theirs.
func (f *fetcher) gather(ctx context.Context, pages pager, a *amendment, s client.Search, cursor string) ([]coverage.Missing, error) {
	// A page may have seen a write that the archive's manifest has yet to show. An archive in after is asked all the same.
	if len(s.Collections) == 0 || slices.Contains(s.Collections, "all") {
		s.After = nil
		for _, archive := range slices.SortedStableFunc(slices.Values(f.plan.Members), func(a, b string) int { return cmp.Compare(f.counts[b], f.counts[a]) }) {
			if !slices.Contains(s.Exclude, archive) && len(s.After) < query.MaxList {
				s.After = append(s.After, planner.Token{Archive: archive}.String())
			}
		}
	}
	for progressed, tries := time.Now(), 0; ; {
		page, err := f.readChanges(ctx, s, cursor)
		if forgotten, ok := errors.AsType[*schema.Forgotten](err); ok {
			for _, archive := range forgotten.Archives {
				if f.matters(ctx, pages, archive) {
					return nil, f.startOver(strings.Join(forgotten.Archives, ", ") + " was purged, lost data or left the alliance during the export")
				}
			}
			cursor = forgotten.Cursor
			continue
		}
		if err == nil {
			err = a.take(page)
		}
		if err != nil {
			return nil, fmt.Errorf("reading what changed during the export: %w", err)
		}
		if cursor = page.Next; page.More {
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
	if f.counts[archive] > 0 {
		return true
	}
	probe := pages.search
	probe.Collections, probe.Limit, probe.Cursor, probe.DeadlineMS = []string{archive}, 1, "", pages.deadline.Milliseconds()
	page, err := pages.ask(ctx, probe)
	return err != nil || page.Coverage.Status != coverage.Complete || len(page.Features) > 0
}
