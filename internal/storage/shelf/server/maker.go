package server

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	terms "tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// maker is a shelf's part in a fold whose tiers the shelves make. It gives other shelves its entries a slice at a time, from
// files beside the segments, and makes layers of what they give it. All its computing takes turns at the spare cores.
type maker struct {
	server    *Server
	working   atomic.Int32
	turnEnded shelf.Signal
	garbage   atomic.Int64 // bytes that turns have used since memory was last given back
}

const (
	// A reply has the slices of segments until those come to sliceBytes, or a sliceShare of the memory.
	sliceBytes, sliceShare = 32 << 20, 64
	// gatheredShare is the share of the memory that the entries for one layer may take. Joining them takes as much again.
	gatheredShare = 6
)

var errNoRoom = errors.New("the entries of a layer would take too much of its memory")

// inTurn runs work once a core is spare. Work must not wait for another shelf.
func (m *maker) inTurn(stop func() bool, work func() error) error {
	for {
		if n := m.working.Load(); int(n) < m.server.spareCores() && m.working.CompareAndSwap(n, n+1) {
			break
		}
		if m.turnEnded.Wait(time.Second / 4); stop() {
			return index.ErrStopped
		}
	}
	defer m.turnEnded.Notify()
	defer m.working.Add(-1)
	return work()
}

// sideBySide returns the errors of some calls, which it makes at once.
func sideBySide(host shelf.Host, n int, do func(i int) error) []error {
	errs, ended := make([]error, n), make([]shelf.Signal, n)
	for i := range n {
		ended[i] = host.NewSignal()
		host.Go(func() {
			defer ended[i].Notify()
			errs[i] = do(i)
		})
	}
	for _, s := range ended {
		shelf.Await(s)
	}
	return errs
}

func (m *maker) answerSlice(req *shelf.Request, stop func() bool) ([]byte, error) {
	r := wire.NewReader(req.Data)
	ids := r.Bool()
	if req.At >= terms.Slices || len(req.Names) == 0 || r.Done() != nil {
		return nil, wire.ErrMalformed
	}
	run, segments, err := m.slice(req.Names, int(req.At), ids, stop)
	return shelf.AppendSlice(nil, segments, run), err
}

// slice returns one run with a slice of the entries of the first few segments, and how many those are.
func (m *maker) slice(names []layout.Name, slice int, ids bool, stop func() bool) (run terms.Run, segments int, err error) {
	s, files := m.server, []*file(nil)
	for _, name := range names {
		f := s.use(name, s.cfg.Host.Now())
		if f == nil {
			return nil, 0, lack{byte(shelf.LacksFiles)}
		}
		defer f.release()
		f.wantedAt.Store(int64(s.cfg.Host.Now()))
		f.folded.Store(false)
		files = append(files, f)
	}
	join := func() error {
		var runs []terms.Run
		for room := min(int(s.cfg.Memory/sliceShare), sliceBytes); len(runs) < len(files) && room > 0; room -= len(run) {
			f := files[len(runs)]
			if err := readEntries(s.cfg.Data, f.digest, func(stored *io.SectionReader) (err error) {
				run, err = terms.ReadSlice(stored, slice)
				return err
			}); err != nil {
				_ = s.cfg.Data.Remove(f.digest.String() + entriesSuffix) // or else the next try fails too
				return err
			}
			runs = append(runs, run)
		}
		segments = len(runs)
		run, err = terms.JoinSlice(slice, ids, runs...)
		m.garbage.Add(int64(len(run)))
		return err
	}
	for range len(files) + 1 { // a file may be damaged, or another fold may have ended with it while this waited for its turn
		lacking := slices.DeleteFunc(slices.Clone(files), m.hasEntries)
		if err = errors.Join(sideBySide(s.cfg.Host, len(lacking), func(i int) error {
			return m.inTurn(stop, func() error { return m.storeEntries(lacking[i]) })
		})...); err != nil {
			break
		}
		if err = m.inTurn(stop, join); !errors.Is(err, terms.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return run, segments, err
}

func (m *maker) hasEntries(f *file) bool {
	return readEntries(m.server.cfg.Data, f.digest, func(*io.SectionReader) error { return nil }) == nil
}

// storeEntries derives those of a segment into their file, unless another request has done so meanwhile.
func (m *maker) storeEntries(f *file) error {
	if m.hasEntries(f) {
		return nil
	}
	run, err := entriesOf(f)
	if err != nil {
		return err
	}
	m.garbage.Add(int64(len(run)))
	s, name := m.server, f.digest.String()+entriesSuffix
	d, err := s.begin() // so that no purge ends while they are neither gone nor beside their segment
	if err != nil {
		return err
	}
	defer s.end(d)
	_, errRun := d.out.Write(run)
	_, errSum := d.out.Write(byproductSum(name, run))
	if err := errors.Join(errRun, errSum, d.sync()); err != nil {
		return fmt.Errorf("storing the entries of %s: %w", f.digest, err)
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	kept := s.use(f.digest.Name(), s.cfg.Host.Now())
	if kept == nil {
		return lack{byte(shelf.LacksFiles)}
	}
	defer kept.release()
	return s.cfg.Data.Rename(d.name, name)
}

// noteFolded lets the entries of some segments go.
func (m *maker) noteFolded(names []layout.Name) {
	const muchGarbage = 32 << 20
	s := m.server
	for _, name := range names {
		if f := s.use(name, s.cfg.Host.Now()); f != nil {
			f.folded.Store(true)
			f.release()
		}
	}
	if m.garbage.Swap(0) > muchGarbage {
		s.cfg.Host.Go(debug.FreeOSMemory) // an idle shelf would keep it from the cache of its files for minutes
	}
}

func (m *maker) answerMake(req *shelf.Request, stop func() bool) (made []byte, _ error) {
	order, err := shelf.ReadMaking(req)
	if err != nil {
		return nil, err
	}
	runs, errs := m.gather(&order, stop)
	if holder := slices.IndexFunc(errs, func(err error) bool { return err != nil }); stop() {
		return nil, index.ErrStopped
	} else if errors.Is(errors.Join(errs...), errNoRoom) {
		return nil, errNoRoom
	} else if holder >= 0 {
		return shelf.AppendUnmade(nil, holder, errs[holder]), nil
	}
	err = m.inTurn(stop, func() error {
		run, err := terms.JoinSlice(order.Slice, true, runs...)
		if runs = nil; err != nil {
			return err
		}
		if len(run) > sliceBytes {
			defer m.server.cfg.Host.Go(debug.FreeOSMemory)
		}
		if order.Plan != nil {
			made, err = order.Plan.Encode(order.Slice, run)
			return err
		}
		plan, err := tier.NewPlan(run, order.Options)
		made = tier.AppendPlan(nil, plan)
		return err
	})
	return shelf.AppendMade(nil, made), err
}

// gather returns the runs for a layer, and the error of each holder.
func (m *maker) gather(order *shelf.Making, stop func() bool) ([]terms.Run, []error) {
	cfg, ids := &m.server.cfg, order.Plan == nil || !order.Plan.NoIDs
	var bytes atomic.Int64
	runs := make([][]terms.Run, len(order.Holders))
	errs := sideBySide(cfg.Host, len(order.Holders), func(i int) (err error) {
		h := &order.Holders[i]
		for names := h.Names; len(names) > 0 && err == nil; {
			var run terms.Run
			var segments int
			if i == order.Own {
				run, segments, err = m.slice(names, order.Slice, ids, stop)
			} else {
				run, segments, err = h.Slice(cfg.Host, names, order.Slice, ids, stop)
			}
			if runs[i], names = append(runs[i], run), names[segments:]; bytes.Add(int64(len(run))) > cfg.Memory/gatheredShare {
				return errNoRoom
			}
		}
		return err
	})
	return slices.Concat(runs...), errs
}
