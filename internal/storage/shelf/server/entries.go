package server

import (
	"errors"
	"iter"
	"time"

	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
	"tidewater/internal/transport/wire"
)

func outlineOf(seg *index.Segment) ([]byte, error) {
	s, err := summary.UnionOfOutlines([]summary.Source{index.Part{Source: seg}.Summary()})
	if err != nil {
		return nil, err
	}
	return shelf.EncodeOutline(s)
}

// entriesOf yields the runs of a segment's entries in pieces, and then any error.
func entriesOf(seg *index.Segment) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		source := index.Part{Source: seg}.Summary()
		err := source.Runs(0, func(run terms.Run) error {
			for rest := []byte(run); len(rest) > 0; {
				piece := rest[:min(len(rest), 4<<20)]
				if rest = rest[len(piece):]; !yield(append(wire.AppendBool(nil, len(rest) == 0), piece...), nil) {
					return errNoTransfer
				}
			}
			return nil
		})
		if !errors.Is(err, errNoTransfer) {
			yield(nil, err)
		}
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
		c.makeRoomForStream()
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
	c.putBack(req.Transfer, t, stop)
	return run, nil
}

// makeRoomForStream ends all of the session's idle streams but the last. Each holds a whole run, and a fold that fails leaves some behind.
func (c *Session) makeRoomForStream() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var last time.Duration
	for _, t := range c.transfers {
		if t.next != nil {
			last = max(last, t.usedAt)
		}
	}
	c.endLocked(func(t transfer) bool { return t.next != nil && t.usedAt < last })
}
