package shelf

import (
	"cmp"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

// OutlineSource returns a source that has only an encoded outline.
func OutlineSource(outline []byte) summary.Source {
	return summary.Source{LoadOutline: func() (*summary.Summary, error) { return DecodeOutline(outline) }}
}

// Summaries returns a source for each segment of a table. Only their keys need a shelf: the first has the outline of them all.
// One goroutine at a time may use them.
func (c *Client) Summaries(t *layout.Table) []summary.Source {
	sources, r := make([]summary.Source, len(t.Segments)), &entryReader{Client: c, table: t, ahead: map[int]*stream{}}
	for i, seg := range t.Segments {
		source := summary.Source{Records: seg.Bounds.Docs, Newest: seg.Newest}
		if source.LoadOutline = OutlineSource(t.Outline).LoadOutline; i > 0 {
			source.LoadOutline = func() (*summary.Summary, error) { return summary.OutlineOf(nil), nil }
		}
		source.Entries = func(_ uint64, emit func(terms.Run) error) error { return r.read(i, emit) }
		sources[i] = source
	}
	return sources
}

// entryReader reads the entries of a table's segments. A shelf takes seconds to derive those of one, and a fold that
// wants one goes on to all that are newer, in order. So the reader has other shelves begin on the next ones.
type entryReader struct {
	*Client
	table *layout.Table
	ahead map[int]*stream // by segment
}

// readAhead is how many segments it looks ahead.
const readAhead = 32

// read emits the runs from the first of a segment's shelves that gives them all.
func (r *entryReader) read(segment int, emit func(terms.Run) error) error {
	seg, failures := r.table.Segments[segment], ErrUnavailable
	begun := r.ahead[segment]
	delete(r.ahead, segment)
	r.lookAhead(segment)
	emitted := map[xxh3.Uint128]bool{} // a shelf may fail after some runs
	for copies := seg.Copies; len(copies) > 0; begun = nil {
		if begun == nil {
			begun, copies = r.open(seg, copies[0]), copies[1:]
		}
		if begun == nil {
			continue
		}
		var refused error
		err := begun.each(func(run terms.Run) error {
			if sum := xxh3.Hash128(run); !emitted[sum] {
				emitted[sum], refused = true, emit(run)
			}
			return refused
		})
		if err == nil || refused != nil {
			return err
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// lookAhead begins on the segments that follow one, but gives no shelf two at once.
func (r *entryReader) lookAhead(segment int) {
	all := r.table.Segments
	order := slices.SortedStableFunc(slices.Values(r.table.Since(layout.None.Placement)), func(a, b int) int { return cmp.Compare(all[a].Newest, all[b].Newest) })
	order = order[slices.Index(order, segment)+1:]
	busy := []int{all[segment].Copies[0]}
	for _, next := range order[:min(len(order), readAhead)] {
		if at := all[next].Copies[0]; !slices.Contains(busy, at) {
			if busy = append(busy, at); r.ahead[next] == nil {
				r.ahead[next] = r.open(all[next], at)
			}
		}
	}
}

// stream is the runs of one segment's entries, in pieces. The first byte of a piece says whether it ends a run.
type stream struct {
	host Host
	from *layout.Shelf
	peer *peer
	req  Request
	next func(stop func() bool) ([]byte, error)
}

// open returns nil unless the shelf is known to be up.
func (r *entryReader) open(seg layout.Segment, at int) *stream {
	from := &r.table.Shelves[at]
	s := &stream{host: r.host, from: from, peer: r.peer(from.Key), req: Request{Op: OpEntries, Transfer: r.transfers.Add(1), Digest: seg.Digest}}
	if !s.peer.surveyed.Load() {
		return nil
	}
	s.next = start(s.host, from, &s.req)
	return s
}

func (s *stream) each(emit func(terms.Run) error) (err error) {
	defer func() {
		if err != nil {
			abandon(s.host, s.from, s.req.Transfer)
		}
	}()
	for joined := []byte(nil); ; {
		piece, err := s.next(func() bool { return !s.peer.surveyed.Load() })
		if err != nil || len(piece) == 0 {
			return err
		}
		s.req.At++
		s.next = start(s.host, s.from, &s.req)
		if joined = append(joined, piece[1:]...); piece[0] == 0 {
			continue
		}
		run, err := terms.CheckRun(joined)
		if joined = nil; err == nil {
			err = emit(run)
		}
		if err != nil {
			return err
		}
	}
}
