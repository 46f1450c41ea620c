package witness

import (
	"errors"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

// The reasons for which a write is not acknowledged.
var (
	ErrPending     = errors.New("the write lies outside this node's pledge, and its witnesses have not stored a wider one yet")
	ErrCutOff      = errors.New("too few of this node's witnesses can be reached, and its pledge needs them for every write")
	ErrUnwitnessed = errors.New("too few of this node's witnesses have stored the write in time")
	ErrDropping    = errors.New("this node has dropped a mirror, and takes no writes for about 40 s while searches may still be asking it")
	ErrSealed      = errors.New("this archive is sealed, and takes only deletes")
	ErrRecovering  = errors.New("this node is recovering")
	ErrNotAdmitted = errors.New("not enough members have stored the roster that admits this node")
)

// gate decides whether a write may begin. A write passes only if refusal is nil and both the committed and the pending
// pledge allow its records. Under the setting area, the gate also tracks where the records lie, from which the next
// pledge's cells are taken. Writers call Admit, and Tick installs the pledges. Its lock is never held over I/O.
type gate struct {
	mu           sync.Mutex
	refusal      error          // why no write may begin, or nil
	own, pending *pledge.Pledge // committed, and proposed or nil
	outgrown     bool           // a write was refused for lying outside own
	debt         time.Duration  // run up since the last Tick; see growthDebt
	bulk         bool           // the last write that enlarged the area had bulkRecords or more
	// roaming is above 0 for two watches after a pledge was outgrown. An archive that outgrows another in that time is
	// taken to be moving, and the sketch is extended ahead of it. Doing that every time would widen every pledge.
	roaming int

	// sketch covers every write admitted by this process and, if whole, every record.
	sketch pledge.Sketch
	whole  bool
	shrunk bool // a scan found much less than is pledged
	// sinceScan covers the writes admitted since a scan was requested, and is nil if none is.
	sinceScan *pledge.Sketch
	// inFlight[half] counts the running writes admitted since the last request for a scan. The other element counts the
	// earlier ones, which must end before that scan starts.
	inFlight [2]int
	half     int
}

// Admit returns an error unless these records may be written now. With no records it asks about a delete. After a nil
// error the caller must call release once the write has ended, whatever its result.
func (w *Witness) Admit(records []*record.Record) (release func(), err error) {
	if len(records) > 0 && w.cfg.Setting == pledge.Sealed {
		return nil, ErrSealed
	}
	g, cutOff := &w.gate, w.rounds.cutOff()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.refusal != nil {
		return nil, g.refusal
	}
	if cutOff {
		return nil, ErrCutOff
	}
	inside, grew, bulk := true, false, len(records) >= bulkRecords
	for _, r := range records {
		allowed := g.own.Allows(r.Shape) && (g.pending == nil || g.pending.Allows(r.Shape))
		inside = inside && allowed
		if w.cfg.Setting == pledge.Area {
			grew = g.note(r.Shape, allowed, bulk) || grew
		}
	}
	if grew {
		g.debt = max(g.debt, min(growthDebt+time.Duration(len(records))*recordDebt, mostDebt))
		g.bulk = bulk
	}
	if g.pending != nil && g.pending.Kind == pledge.Manifest && g.own.Kind != pledge.Manifest {
		return nil, ErrPending // so that the write's addendum has that pledge
	}
	if !inside {
		g.outgrown = g.pending == nil
		w.cfg.Wake()
		return nil, ErrPending
	}
	if grew {
		w.cfg.Wake()
	}
	half := g.half
	g.inFlight[half]++
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.inFlight[half]--; g.inFlight[half] == 0 && half != g.half {
			w.cfg.WakeMaintain()
		}
	}, nil
}

// InTouch reports whether a write quorum of the witnesses are connected and have a recent beat. A beat needs no disk,
// so this tells witnesses whose disks are slow from ones that are gone.
func (w *Witness) InTouch(now clock.Instant) bool {
	const lately = 15 * time.Second // a busy member's interval between versions, plus the time for gossip
	own, _ := w.Pledges()
	witnesses, heard := own.Witnesses, 0
	for _, id := range witnesses {
		var e view.Entry
		w.cfg.View.Read(func(v *view.State) { e = *entry(v, id) })
		if e.Fresh(now) && now.Age(e.Vouched) < lately && w.cfg.Net.Link(id.FirstMachine()).State != wire.Down {
			heard++
		}
	}
	return heard >= pledge.WriteQuorum(len(witnesses))
}

// note adds a record's shape to the sketches, and reports whether it enlarges the area.
func (g *gate) note(s geo.Shape, allowed, bulk bool) (grew bool) {
	if g.sinceScan != nil {
		g.sinceScan.Add(s)
	}
	// A bulk load is not a moving archive, and room added ahead of each of its records would stay in the pledge.
	if !allowed && !bulk && g.roaming > 0 {
		g.sketch.Advance(g.own.Cells, s)
	}
	// A write that waits for a pending pledge has been counted already.
	return g.sketch.Add(s) || !allowed && g.pending == nil
}

// refuse closes the gate, and reports whether all admitted writes have ended.
func (g *gate) refuse(why error) (idle bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refusal = why
	return g.inFlight == [2]int{}
}

// set installs saved pledges, and opens the gate if refusal is nil.
func (g *gate) set(own, pending *pledge.Pledge, refusal error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.outgrown = g.outgrown && own == g.own
	g.own, g.pending, g.refusal = own, pending, refusal
}

// propose fills in next's cells and makes it the pending pledge. Both happen under the lock, so no write outside those
// cells is admitted in between.
func (g *gate) propose(next *pledge.Pledge) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if next.Kind == pledge.Area {
		next.Cells = g.sketch.Cells()
	}
	if g.outgrown {
		g.roaming = 2
	}
	g.pending, g.outgrown, g.shrunk = next, false, false
}

// countDown lowers roaming, once for each watch.
func (g *gate) countDown() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.roaming = max(g.roaming-1, 0)
}

func (g *gate) takeDebt() (debt time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	debt, g.debt = g.debt, 0
	return debt
}

// assume takes the cells of a trusted pledge as covering every record, which saves a scan at each start.
func (g *gate) assume(cells pledge.Cells) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.whole {
		g.sketch.Include(cells)
		g.whole = true
	}
}

type areaState struct{ whole, outgrown, shrunk, bulk bool }

func (g *gate) area() areaState {
	g.mu.Lock()
	defer g.mu.Unlock()
	return areaState{g.whole, g.outgrown, g.shrunk, g.bulk}
}
