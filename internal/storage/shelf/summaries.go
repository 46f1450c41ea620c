package shelf

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

// OutlineSource returns a source that has only an encoded outline.
func OutlineSource(outline []byte) summary.Source {
	return summary.Source{LoadOutline: func() (*summary.Summary, error) { return DecodeOutline(outline) }}
}

// Summaries returns a source for each segment of a table. They are right only together: the newest has the outline and
// the entries of them all. Only the entries need shelves.
func (c *Client) Summaries(t *layout.Table) []summary.Source {
	sources, newest := make([]summary.Source, len(t.Segments)), 0
	for i, seg := range t.Segments {
		sources[i] = summary.Source{
			Records: seg.Bounds.Docs, Newest: seg.Newest,
			LoadOutline: func() (*summary.Summary, error) { return summary.OutlineOf(nil), nil },
			Entries:     func(uint64, func(terms.Run) error) error { return nil },
		}
		if sources[newest].Newest != 0 && sources[i].After(sources[newest].Newest) {
			newest = i
		}
	}
	if len(sources) > 0 {
		sources[newest].LoadOutline = OutlineSource(t.Outline).LoadOutline
		sources[newest].Fetch = func(after uint64, stage summary.Stage, emit func(terms.Run) error) error {
			return c.readEntries(t, after, stage, emit)
		}
	}
	return sources
}

// ExpectSegments puts off reading entries until a time by the host's clock, since a load is bringing more segments.
// Folding each few as they came would take the shelves' cores from the load, and leave small tiers under large ones.
func (c *Client) ExpectSegments(until time.Duration) { c.expectedUntil.Store(int64(until)) }

const (
	// runsAhead is how many runs a fold fetches while it works on earlier ones.
	runsAhead = 4
	// retryEvery is how often a fold that has come far asks again for a segment that no shelf has given.
	retryEvery = 30 * time.Second
)

// entryReader reads the entries of some segments. All shelves work at once. Each derives those of its own segments, which
// takes seconds for each, and joins them in one run. That has each key once.
type entryReader struct {
	*Client
	table *layout.Table
	stage summary.Stage
	// left is the segments that are in no batch, and failed has a bit for each of a segment's copies that has failed.
	left    []int
	failed  map[int]uint8
	batches []*batch // at most one for each shelf, the earliest first
	ended   atomic.Bool
}

// batch is a request to one shelf for the entries of some segments.
type batch struct {
	shelf    int
	segments []int
	req      Request
	next     func(stop func() bool) ([]byte, error) // awaits the next piece of the run
	fetched  Signal                                 // nil until a goroutine fetches the run

	// That goroutine sets these before it notifies.
	run     terms.Run
	covered int // how many of the first segments the shelf had room for
	err     error
}

func (c *Client) readEntries(t *layout.Table, after uint64, stage summary.Stage, emit func(terms.Run) error) error {
	if c.host.Now() < time.Duration(c.expectedUntil.Load()) {
		return summary.ErrNotYet
	}
	r, failures := &entryReader{Client: c, table: t, stage: stage, failed: map[int]uint8{}}, ErrUnavailable
	defer r.end()
	for i, seg := range t.Segments {
		if (&summary.Source{Newest: seg.Newest}).After(after) {
			r.left = append(r.left, i)
		}
	}
	defer Hold(c.host, t.Shelves, r.names(r.left))()
	began := c.host.Now()
	for workedUntil := began; len(r.left)+len(r.batches) > 0; {
		if !r.deal() {
			// Work is not given up until shelves have had as long again to come back.
			if c.host.Now()+retryEvery-workedUntil > workedUntil-began {
				return failures
			}
			c.host.NewSignal().Wait(retryEvery)
			failures, r.failed = ErrUnavailable, map[int]uint8{}
			continue
		}
		b := r.awaitFirst()
		if r.left = append(r.left, b.segments[b.covered:]...); b.err == nil {
			if err := emit(b.run); err != nil {
				return err
			}
			workedUntil = c.host.Now()
			continue
		}
		failures = errors.Join(failures, b.err)
		r.failed[b.segments[0]] |= 1 << slices.Index(t.Segments[b.segments[0]].Copies, b.shelf)
	}
	return nil
}

// deal gives a batch to each shelf that has none, and can help. It reports false if some segment has no shelf, and
// there is no batch during which one could come back.
func (r *entryReader) deal() bool {
	fresh, waiting, all := make([][]int, len(r.table.Shelves)), []int(nil), true
	for _, segment := range r.left {
		if at := r.shelfFor(segment); at < 0 || slices.ContainsFunc(r.batches, func(b *batch) bool { return b.shelf == at }) {
			waiting, all = append(waiting, segment), all && at >= 0
		} else {
			fresh[at] = append(fresh[at], segment)
		}
	}
	if !all && len(r.batches) == 0 {
		return false
	}
	r.left = waiting
	for at, segments := range fresh {
		if segments == nil {
			continue
		}
		b := &batch{shelf: at, segments: segments, req: Request{Op: OpEntries, Transfer: r.transfers.Add(1)}}
		b.req.Names = r.names(segments)
		b.next, r.batches = start(r.host, &r.table.Shelves[at], &b.req), append(r.batches, b)
	}
	return true
}

func (r *entryReader) names(segments []int) (names []layout.Name) {
	for _, segment := range segments {
		names = append(names, r.table.Segments[segment].Digest.Name())
	}
	return names
}

// shelfFor returns the first of a segment's shelves that is known to be up and has not failed, or -1.
func (r *entryReader) shelfFor(segment int) int {
	for i, at := range r.table.Segments[segment].Copies {
		if r.failed[segment]>>i&1 == 0 && r.peer(r.table.Shelves[at].Key).surveyed.Load() {
			return at
		}
	}
	return -1
}

// awaitFirst takes the first batch, once it has ended.
func (r *entryReader) awaitFirst() *batch {
	for _, b := range r.batches[:min(len(r.batches), runsAhead+1)] {
		if b.fetched == nil {
			b.fetched = r.host.NewSignal()
			r.host.Go(func() {
				defer b.fetched.Notify()
				if b.run, b.covered, b.err = r.fetch(b); b.err != nil {
					abandon(r.host, &r.table.Shelves[b.shelf], b.req.Transfer)
				}
			})
		}
	}
	first := r.batches[0]
	r.batches = slices.Delete(r.batches, 0, 1)
	Await(first.fetched)
	return first
}

func (r *entryReader) fetch(b *batch) (run terms.Run, covered int, err error) {
	from := &r.table.Shelves[b.shelf]
	var piece []byte
	var got, rest int
	// advance takes the next piece, and asks for the one after it.
	advance := func() error {
		payload, err := b.next(func() bool { return r.ended.Load() || !r.peer(from.Key).surveyed.Load() })
		in := wire.NewReader(payload)
		covered, rest, piece = 1+in.Int(len(b.segments)-1), in.Int(math.MaxUint32), in.Bytes()
		if got, err = got+len(piece), cmp.Or(err, in.Done()); err == nil && rest > 0 {
			b.next = start(r.host, from, &Request{Op: OpEntries, Transfer: b.req.Transfer, At: uint64(got)})
		}
		return err
	}
	stage := r.stage
	if err = advance(); rest == 0 {
		stage = summary.OnHeap
	}
	if err == nil {
		run, err = stage(func(w io.Writer) (err error) {
			for ; err == nil; err = advance() {
				if _, err = w.Write(piece); err != nil || rest == 0 {
					break
				}
			}
			return err
		})
	}
	if err != nil {
		return nil, 0, err
	}
	return run, covered, nil
}

// end gives up the batches that are left, and waits until none is being staged.
func (r *entryReader) end() {
	r.ended.Store(true)
	for _, b := range r.batches {
		if b.fetched != nil {
			Await(b.fetched)
			continue
		}
		r.host.Go(func() {
			_, _ = b.next(r.ended.Load) // this cancels the call
			abandon(r.host, &r.table.Shelves[b.shelf], b.req.Transfer)
		})
	}
}
