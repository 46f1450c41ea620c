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
		for _, d := range s.derive(names[:min(len(names), s.spareCores())]) {
			if err = d.err; err != nil {
				break
			}
			for _, run := range d.runs {
				runs, room = append(runs, run), room-len(run)
			}
			j.segments++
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

// derived is the entries of one segment.
type derived struct {
	runs []terms.Run
	err  error
	done shelf.Signal
}

// derive works on some segments side by side.
func (s *Server) derive(names []layout.Name) []derived {
	all := make([]derived, len(names))
	for i, name := range names {
		d := &all[i]
		d.done, d.err = s.cfg.Host.NewSignal(), lack{byte(shelf.LacksFiles)}
		s.cfg.Host.Go(func() {
			defer d.done.Notify()
			if f := s.use(name, s.cfg.Host.Now()); f != nil {
				defer f.release()
				if made := s.takeEntries(f); made != nil {
					d.runs, d.err = []terms.Run{made}, nil
					return
				}
				source := index.Part{Source: f.Segment}.Summary()
				d.err = source.Runs(0, func(run terms.Run) error { d.runs = append(d.runs, run); return nil })
			}
		})
	}
	for i := range all {
		shelf.Await(all[i].done)
	}
	return all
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
