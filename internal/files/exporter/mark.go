package exporter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
)

// An archive that is restored from a backup refuses only those cursors that had come past the backup. The pages come further
// than the plan's cursor, so an export reads the changes between its pages too, and keeps in its spool how far it has come.

const (
	// lookShare is how many times as long as a reading of the changes took the next one waits, within these bounds.
	lookShare           = 10
	leastWait, mostWait = 100 * time.Millisecond, 30 * time.Second
)

// A mark says that the pages in the first Size bytes of a spool saw no write beyond some cursors, one for each run.
type mark struct {
	Size    int64
	Cursors []string
}

// A tally is what a spool holds at one moment.
type tally struct {
	size    int64
	counts  map[string]int
	missing []coverage.Missing
}

// A lookout is one run's reader of the changes.
type lookout struct {
	sync.Mutex // held by the stream that reads
	*amendment
	cursor  string
	due     time.Time
	earlier []string       // the cursors of earlier runs
	marked  map[string]int // the counts at the last mark
}

func (f *fetcher) tally() tally {
	f.mu.Lock()
	defer f.mu.Unlock()
	return tally{f.spool.size, maps.Clone(f.counts), slices.Clone(f.Missing)}
}

// resume goes back to the spool's last mark, once the node has accepted the plan's cursor for this alliance and reader.
func (f *fetcher) resume(ctx context.Context, pages *pager) error {
	s := f.changesSearch()
	s.DeadlineMS, s.MaxFanout, s.Limit = 0, new(0), 1
	_, err := f.readChanges(ctx, s, f.plan.Since)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
		return fmt.Errorf("%w: %s", ErrOtherSearch, refusal.Description)
	} else if _, forgotten := errors.AsType[*schema.Forgotten](err); err != nil && !forgotten {
		return err
	}
	last := f.mark
	f.Result = newResult(f.Spool)
	if err := f.Spool.Truncate(last.Size); err != nil {
		return err
	}
	if last.Size == 0 {
		return f.begin(ctx, pages)
	}
	if err := f.replay(); err != nil {
		return err
	}
	f.resumed, f.lookout.earlier, f.lookout.marked = true, last.Cursors, maps.Clone(f.counts)
	return f.keepMark(last)
}

func (f *fetcher) keepMark(m mark) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, err := f.spool.add(appendFrame(nil, &note{Mark: m}, nil))
	return err
}

// look reads the changes so far, if that is due and no other stream is at it. It leaves a node or an archive that is away for later.
func (f *fetcher) look(ctx context.Context, pages pager) error {
	l := &f.lookout
	if f.plan.Since == "" || !l.TryLock() {
		return nil
	}
	defer l.Unlock()
	began := time.Now()
	if began.Before(l.due) {
		return nil
	}
	defer func() { l.due = time.Now().Add(min(max(leastWait, lookShare*time.Since(began)), mostWait)) }()
	before := f.tally()
	s := f.askingAll(f.changesSearch(), before.counts)
	for s.DeadlineMS = pages.deadline.Milliseconds(); ; {
		page, err := f.Changes(ctx, s, l.cursor)
		if forgotten, ok := errors.AsType[*schema.Forgotten](err); ok {
			if err := f.passOver(ctx, pages, forgotten); err != nil {
				return err
			}
			l.cursor = forgotten.Cursor
			continue
		}
		if err != nil || page.Coverage.Status == coverage.Refused {
			return ctx.Err()
		}
		if err := l.take(page); err != nil {
			return err
		}
		switch l.cursor = page.Next; {
		case page.More:
		case !l.covers(before, page.Coverage.Missing) && s.DeadlineMS < pages.longest.Milliseconds():
			s.DeadlineMS = pages.longest.Milliseconds()
		default:
			return f.markAt(before, page.Coverage.Missing)
		}
	}
}

// covers reports whether a reading that began at a tally heard from each archive that has given records since the last mark.
// Those that the export names as missing do not count, nor do those that have no changes to tell.
func (l *lookout) covers(t tally, missing []coverage.Missing) bool {
	return !slices.ContainsFunc(without(missing, t.missing), func(m coverage.Missing) bool {
		return m.Reason != coverage.Unsupported && t.counts[m.Archive] > l.marked[m.Archive]
	})
}

// markAt keeps the lookout's cursor, if that covers a tally.
func (f *fetcher) markAt(t tally, missing []coverage.Missing) error {
	l := &f.lookout
	if !l.covers(t, missing) {
		return nil
	}
	l.marked = t.counts
	return f.keepMark(mark{t.size, append(slices.Clone(l.earlier), l.cursor)})
}
