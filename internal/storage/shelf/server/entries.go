package server

import (
	"bytes"
	"iter"
	"slices"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/summary"
)

func outlineOf(seg *index.Segment) ([]byte, error) {
	s, err := summary.UnionOfOutlines([]summary.Source{index.Part{Source: seg}.Summary()})
	if err != nil {
		return nil, err
	}
	return shelf.EncodeOutline(s)
}

// entriesOf yields the runs of a segment's entries, and then any error.
func entriesOf(seg *index.Segment) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var stored bytes.Buffer
		s, err := index.Part{Source: seg}.Summary().Load()
		if err == nil {
			err = s.Write(&stored)
		}
		for run := range slices.Chunk(stored.Bytes(), 4<<20) {
			if err == nil && !yield(run, nil) {
				return
			}
		}
		yield(nil, err)
	}
}

// nextEntries answers OpEntries.
func (c *Session) nextEntries(req *shelf.Request, stop func() bool) ([]byte, error) {
	t, ok := c.take(req.Transfer)
	if !ok && req.At == 0 {
		f := c.use(req.Digest.Name(), c.cfg.Host.Now())
		if f == nil {
			return nil, lack{byte(shelf.LacksFiles)}
		}
		next, end := iter.Pull2(entriesOf(f.Segment))
		t = transfer{next: next, close: func() { end(); f.release() }}
	} else if t.next == nil {
		if ok {
			t.close()
		}
		return nil, errNoTransfer
	}
	run, err, _ := t.next()
	if err != nil || len(run) == 0 {
		t.close()
		return nil, err
	}
	run = slices.Clone(run)
	c.putBack(req.Transfer, t, stop)
	return run, nil
}
