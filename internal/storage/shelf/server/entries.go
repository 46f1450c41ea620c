package server

import (
	"cmp"
	"encoding/binary"
	"runtime/debug"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

func outlineOf(seg *index.Segment) ([]byte, error) {
	s, err := summary.UnionOfOutlines([]summary.Source{index.Part{Source: seg}.Summary()})
	if err != nil {
		return nil, err
	}
	outline, err := shelf.EncodeOutline(s)
	if !seg.LacksSections() {
		outline = shelf.AsCurrent(outline)
	}
	return outline, err
}

// runShare is the share of a shelf's memory that the entries for one run may take. Joining them takes up to as much again.
const runShare = 12

// joined is the entries of the first few segments of a request.
type joined struct {
	run      terms.Run
	segments int
}

// joinEntries takes segments until their entries come to as many bytes as the shelf has room for.
func (s *Server) joinEntries(req *shelf.Request, stop func() bool) (j joined, err error) {
	var runs []terms.Run
	room := min(int(s.cfg.Memory/runShare), 1<<30)
	for err == nil && j.segments < len(req.Names) && (room > 0 || j.segments == 0) {
		if stop() {
			return j, index.ErrStopped
		}
		names := req.Names[j.segments:]
		derived := make([]terms.Run, min(len(names), s.spareCores()))
		for i, failed := range sideBySide(s.cfg.Host, len(derived), func(i int) (err error) {
			derived[i], err = s.derive(names[i])
			return err
		}) {
			if err = failed; err != nil {
				break
			}
			runs, room, j.segments = append(runs, derived[i]), room-len(derived[i]), j.segments+1
		}
	}
	if j.segments == 0 { // so an error is always about the first
		return j, cmp.Or(err, wire.ErrMalformed)
	}
	j.run, err = terms.Join(runs...)
	return j, err
}

// spareCores returns how many segments' entries may be derived at once. A full one takes nearly a gigabyte.
func (s *Server) spareCores() int {
	const idleTime, memoryEach = 10 * time.Second, 3 << 30
	cores := s.cfg.Cores
	if s.cfg.Host.Now() < time.Duration(s.searchedAt.Load())+idleTime {
		cores /= 2
	}
	return max(min(cores, int(s.cfg.Memory/memoryEach)), 1)
}

// derive returns the entries of one segment.
func (s *Server) derive(name layout.Name) (terms.Run, error) {
	f := s.use(name, s.cfg.Host.Now())
	if f == nil {
		return nil, lack{byte(shelf.LacksFiles)}
	}
	defer f.release()
	if made := s.takeEntries(f); made != nil {
		return made, nil
	}
	return entriesOf(f)
}

// entriesOf reads them from the segment itself.
func entriesOf(f *file) (terms.Run, error) {
	var runs []terms.Run
	source := index.Part{Source: f.Segment}.Summary()
	if err := source.Runs(0, func(run terms.Run) error { runs = append(runs, run); return nil }); err != nil {
		return nil, err
	}
	if len(runs) == 1 {
		return runs[0], nil
	}
	return terms.Join(runs...)
}

// nextEntries answers OpEntries.
func (c *Session) nextEntries(req *shelf.Request, stop func() bool) (_ []byte, err error) {
	const largeRun = 128 << 20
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
	piece := rest[:min(len(rest), 4<<20, int(c.cfg.Memory>>8))]
	if len(piece) < len(rest) {
		c.putBack(req.Transfer, t, stop)
	}
	if len(t.entries.run) > largeRun && (req.At == 0 || len(piece) == len(rest)) {
		defer c.cfg.Host.Go(debug.FreeOSMemory) // an idle shelf would keep gigabytes from the cache of its files for minutes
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
