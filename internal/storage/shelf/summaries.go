package shelf

import (
	"cmp"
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
		sources[newest].Makers = func() summary.Makers { return &makers{entryHolders: c.holdersIn(t)} }
		sources[newest].Fetch = func(after uint64, stage summary.Stage, emit func(terms.Run) error) error {
			return c.readEntries(t, after, stage, emit)
		}
	}
	return sources
}

// ExpectSegments puts off reading entries until a time by the host's clock, since a load is bringing more segments.
// Folding each few as they came would take the shelves' cores from the load, and leave small tiers under large ones.
func (c *Client) ExpectSegments(until time.Duration) { c.expectedUntil.Store(int64(until)) }

// runsAhead is how many runs a fold fetches while it works on earlier ones.
const runsAhead = 4

// entryReader reads the entries of some segments. All shelves work at once. Each derives those of its own segments, which
// takes seconds for each, and joins them in one run. That has each key once.
type entryReader struct {
	entryHolders
	stage   summary.Stage
	left    []int    // the segments that are in no batch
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

func (c *Client) readEntries(t *layout.Table, after uint64, stage summary.Stage, emit func(terms.Run) error) (err error) {
	r := &entryReader{entryHolders: c.holdersIn(t), stage: stage}
	defer r.end()
	if r.left, err = r.segmentsAfter(after); err != nil {
		return err
	}
	defer Hold(c.host, t.Shelves, r.names(r.left))()
	for len(r.left)+len(r.batches) > 0 {
		if !r.deal() {
			if err := r.awaitShelves(); err != nil {
				return err
			}
			continue
		}
		b := r.awaitFirst()
		if r.left = append(r.left, b.segments[b.covered:]...); b.err == nil {
			if err := emit(b.run); err != nil {
				return err
			}
			r.workedUntil = c.host.Now()
			continue
		}
		r.fail(b.err, b.shelf, b.segments[0])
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
		payload, err := b.next(func() bool { return r.ended.Load() || !r.isUp(b.shelf) })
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
