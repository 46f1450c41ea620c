package witness

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// The reasons for which a write is not acknowledged.
var (
	ErrPending     = errors.New("this node is changing its pledge, and its witnesses have not stored the new one yet")
	ErrCutOff      = errors.New("too few of this node's witnesses can be reached, and its pledge needs them for every write")
	ErrUnwitnessed = errors.New("too few of this node's witnesses have stored the write in time")
	ErrDropping    = errors.New("this node takes no writes for about 40 s, while searches may still ask a mirror that was dropped or has its former witnesses")
	ErrSealed      = errors.New("this archive is sealed, and takes only deletes")
	ErrRecovering  = errors.New("this node is recovering")
	ErrNotAdmitted = errors.New("not enough members have stored the roster that admits this node")
)

// gate decides whether a write may begin. Writers call Admit, and Tick installs the pledges. Its lock is never held over I/O.
type gate struct {
	mu           sync.Mutex
	refusal      error          // why no write may begin, or nil
	own, pending *pledge.Pledge // committed, and proposed or nil
	inFlight     int            // admitted writes that have not ended
}

// Admit returns an error unless these records may be written now. With no records it asks about a delete. A write that
// mayQueue needs no witness in reach. After a nil error the caller must call release once the write has ended, whatever its result.
func (w *Witness) Admit(records []*record.Record, mayQueue bool) (release func(), err error) {
	if len(records) > 0 && w.cfg.Sealed {
		return nil, ErrSealed
	}
	g, cutOff := &w.gate, !mayQueue && w.cfg.Register.CutOff()
	g.mu.Lock()
	defer g.mu.Unlock()
	next := cmp.Or(g.pending, g.own).Kind
	switch {
	case g.refusal != nil:
		return nil, g.refusal
	case cutOff:
		return nil, ErrCutOff
	case next == pledge.Manifest && g.own.Kind != pledge.Manifest: // so that the write's addendum has that pledge
		return nil, ErrPending
	case len(records) > 0 && (g.own.Kind.Retired() || next.Retired()):
		return nil, ErrPending
	}
	g.inFlight++
	return g.release, nil
}

func (g *gate) release() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inFlight--
}

// InTouch reports whether a write quorum of the witnesses are connected and have a recent beat. A beat needs no disk,
// so this tells witnesses whose disks are slow from ones that are gone.
func (w *Witness) InTouch(now clock.Instant) bool {
	lately := manifest.LongestPace(len(w.cfg.Chain.Current().Members)) + 6*time.Second // the second is for gossip
	own, _ := w.Pledges()
	witnesses, heard := own.Witnesses, 0
	for _, id := range witnesses {
		var e view.Entry
		w.cfg.View.Read(func(v *view.State) { e = *v.Entry(id) })
		if e.Fresh(now) && now.Age(e.Vouched) < lately && w.cfg.Net.Path(id.FirstMachine()).State != wire.Down {
			heard++
		}
	}
	return heard >= rules.WriteQuorum(len(witnesses))
}

// refuse closes the gate, and reports whether all admitted writes have ended.
func (g *gate) refuse(why error) (idle bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refusal = why
	return g.inFlight == 0
}

// set installs saved pledges, and opens the gate if refusal is nil.
func (g *gate) set(own, pending *pledge.Pledge, refusal error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own, g.pending, g.refusal = own, pending, refusal
}

// propose makes next the pending pledge, before that is saved.
func (g *gate) propose(next *pledge.Pledge) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pending = next
}
