package server

import (
	"cmp"
	"encoding/binary"
	"time"

	"tidewater/internal/base/memory"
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

// runShare is the share of a shelf's memory that the entries for one run may take. Joining them takes up to as much again.
const runShare = 12

// joined is the entries of the first few segments of a request.
type joined struct {
	run      terms.Run
	segments int
}

// joinEntries takes segments until their entries come to as many bytes as the caller and this shelf have room for.
func (s *Server) joinEntries(req *shelf.Request, stop func() bool) (j joined, err error) {
	var runs []terms.Run
	room := min(req.Fetch.Bytes, int(memory.Physical()/runShare), 1<<30)
	for ; j.segments < len(req.Names) && (room > 0 || j.segments == 0); j.segments++ {
		if stop() {
			return j, index.ErrStopped
		}
		f := s.use(req.Names[j.segments], s.cfg.Host.Now())
		var more []terms.Run
		if err = (lack{byte(shelf.LacksFiles)}); f != nil {
			source := index.Part{Source: f.Segment}.Summary()
			err = source.Runs(0, func(run terms.Run) error {
				more, room = append(more, run), room-len(run)
				return nil
			})
			f.release()
		}
		if err != nil {
			break
		}
		runs = append(runs, more...)
	}
	if j.segments == 0 { // so an error is always about the first
		return j, cmp.Or(err, wire.ErrMalformed)
	}
	j.run, err = terms.Join(runs...)
	return j, err
}

// nextEntries answers OpEntries.
func (c *Session) nextEntries(req *shelf.Request, stop func() bool) (_ []byte, err error) {
	const pieceBytes = 4 << 20
	t, ok := c.take(req.Transfer)
	if !ok && req.At == 0 {
		c.makeRoomForStream()
		if t.entries, err = c.joinEntries(req, stop); err != nil {
			return nil, err
		}
		t.close = func() {}
	} else if req.At >= uint64(len(t.entries.run)) {
		if ok {
			t.close()
		}
		return nil, errNoTransfer
	}
	rest := t.entries.run[req.At:]
	piece := rest[:min(len(rest), pieceBytes)]
	if len(piece) < len(rest) {
		c.putBack(req.Transfer, t, stop)
	}
	return wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(t.entries.segments-1)), uint64(len(rest)-len(piece))), []byte(piece)), nil
}

// makeRoomForStream ends all of the session's idle streams but the last. Each holds a whole run, and a fold that fails leaves some behind.
func (c *Session) makeRoomForStream() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var last time.Duration
	for _, t := range c.transfers {
		if t.entries.run != nil {
			last = max(last, t.usedAt)
		}
	}
	c.endLocked(func(t transfer) bool { return t.entries.run != nil && t.usedAt < last })
}
