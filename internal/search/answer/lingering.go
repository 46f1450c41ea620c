package answer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/idset"
	"tidewater/internal/transport/ask"
)

const (
	// maxLingering bounds the memory of lingering at 8 MiB, in ids. An ask counts as askIDs more than it has.
	maxLingering, askIDs = 1 << 20, 32
	// From crowdedAt on, planners are asked to release every ask at once.
	crowdedAt = maxLingering / 4
	// lingerSweep is the time between searches for the asks that no planner has ended.
	lingerSweep = time.Second
	// recallAgain is the least time between two recalls of one ask.
	recallAgain = 200 * time.Millisecond
)

// lingering is the records that planners may have yet to get to their clients, by the ask that fetched them. A planner's
// kernel sends what it was given however long its network takes, and even while the planner is paused. So these are held
// until they are released (ask/release.go), or for ask.Linger. The zero value is empty.
type lingering struct {
	byPlanner map[planner]*lingerers
	size      int
	crowded   atomic.Bool // the only field that may be read without the lock of handouts
	sweepAt   time.Duration
}

// planner is one process of a machine, as in ask.Released.
type planner struct {
	machine wire.MachineID
	process uint64
}

type lingerers struct {
	asks  []lingerer // an ask that was sent again is there twice
	below uint64     // the highest ask.Released.Below that has been applied
}

type lingerer struct {
	id       uint64
	records  []uint64 // hashes of their ids
	until    time.Duration
	recallAt time.Duration // it is not recalled before then
	// all says that it has every record that the store had at write sequence readAt or later.
	all    bool
	readAt uint64
}

// has reports whether it may have one of ids, which the store has lacked since a write sequence.
func (l *lingerer) has(ids idset.Set, anyID bool, since uint64) bool {
	if l.all {
		return l.readAt < since
	}
	return anyID || ids.HasAny(l.records)
}

// add reports false if there is no room.
func (l *lingering) add(p planner, held lingerer) bool {
	if l.size+len(held.records)+askIDs > maxLingering {
		return false
	}
	if l.byPlanner == nil {
		l.byPlanner = map[planner]*lingerers{}
	}
	of := l.byPlanner[p]
	if of == nil {
		of = new(lingerers)
		l.byPlanner[p] = of
	}
	held.records = slices.Clone(held.records)
	of.asks = append(of.asks, held)
	l.grow(len(held.records) + askIDs)
	return true
}

func (l *lingering) grow(ids int) {
	l.size += ids
	l.crowded.Store(l.size >= crowdedAt)
}

// release removes the asks that a request from a machine shows to be released.
func (l *lingering) release(from wire.MachineID, req *ask.Request) {
	of, cancels := l.byPlanner[planner{from, req.Released.Planner}], req.Op == ask.OpCancel
	if of == nil || !cancels && req.Released.Below <= of.below {
		return
	}
	of.below = max(of.below, req.Released.Below)
	slices.Sort(req.Asks)
	l.remove(of, func(held *lingerer) bool {
		_, named := slices.BinarySearch(req.Asks, held.id)
		return held.id < of.below || cancels && (held.id == req.ID || named)
	})
}

func (l *lingering) remove(of *lingerers, ended func(*lingerer) bool) {
	freed := 0
	of.asks = slices.DeleteFunc(of.asks, func(held lingerer) bool {
		if !ended(&held) {
			return false
		}
		freed += len(held.records) + askIDs
		return true
	})
	l.grow(-freed)
}

// sweep removes the asks whose time is up, if that is due.
func (l *lingering) sweep(now time.Duration) {
	if now < l.sweepAt {
		return
	}
	l.sweepAt = now + lingerSweep
	for p, of := range l.byPlanner {
		if l.remove(of, func(held *lingerer) bool { return held.until <= now }); len(of.asks) == 0 {
			delete(l.byPlanner, p)
		}
	}
}

// recall is the asks of one planner that a delete waits for.
type recall struct {
	planner
	asks []uint64
}

// end returns a time from which none of ids lingers, and the recalls that are due to bring that forward.
func (l *lingering) end(ids idset.Set, seq uint64, now time.Duration) (until time.Duration, recalls []recall) {
	all := ids.HasAny([]uint64{anyHash})
	for p, of := range l.byPlanner {
		r := recall{planner: p}
		for i := range of.asks {
			held := &of.asks[i]
			if held.until <= now || !held.has(ids, all, seq) {
				continue
			}
			if until = max(until, held.until); p.process != 0 && now >= held.recallAt && len(r.asks) < ask.MaxRecalled {
				r.asks, held.recallAt = append(r.asks, held.id), now+recallAgain
			}
		}
		if r.asks != nil {
			recalls = append(recalls, r)
		}
	}
	// In order, so that a simulation replays exactly.
	slices.SortFunc(recalls, func(a, b recall) int {
		return cmp.Or(cmp.Compare(a.machine, b.machine), cmp.Compare(a.process, b.process))
	})
	return until, recalls
}
