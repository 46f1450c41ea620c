package core

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
)

// The steps of a Write on its own machine: from TurnedAway to Stored.

// linkPoll is how often a write that was turned away looks whether the witnesses are back in reach.
const linkPoll = 100 * time.Millisecond

// admitted is what a Write has from Admitting to Stored.
type admitted struct {
	changes  uint64 // turnedAway.changes, before it was admitted
	release  func() // ends the pledge's admission
	widened  func() // tells the publisher that the store has the records, or never will
	inFlight int64  // its part of Member.inFlight
	counted  bool   // it is one of Member.writing
	// registered says that it was admitted to the register, and has none of the others but changes.
	registered bool
}

func (w *Write) admit() time.Duration {
	m := w.member
	w.changes = w.at.turnedAway.count()
	if w.at.Register == nil {
		return w.refuse(register.ErrRetired)
	}
	if len(w.records) > 0 {
		if err := w.at.keepReserve(); err != nil {
			return w.refuse(err)
		}
	}
	if w.registered = m == nil || m.paired(); w.registered {
		w.mayQueue = false
		return w.admitToRegister()
	}
	var err error
	if w.release, err = m.Witness.Admit(w.records, w.mayQueue); err != nil {
		return w.refuse(err)
	}
	if m.Leader != nil {
		var together int64 // the store may commit all that are in flight as one
		if w.inFlight = w.bytes; w.bytes > 0 {
			together = m.inFlight.Add(w.bytes)
		}
		if err = m.Leader.Admit(together); err != nil {
			w.leave()
			return w.refuse(err)
		}
	}
	m.writing.Add(1)
	w.counted = true
	w.token = planner.Token{Archive: m.Self.Archive, Incarnation: m.Witness.EraName()}
	w.widened, w.state = w.widen(), Storing
	return 0
}

// widen makes the summary cover the records before the store has them. A write too large to have its words in the next
// version leaves that to the store, which outlines them anyway as it makes their segment.
func (w *Write) widen() (done func()) {
	const manyRecords, manyBytes = 8192, 6 << 20
	p := w.member.Publisher
	if len(w.records) <= manyRecords && w.bytes <= manyBytes || slices.ContainsFunc(w.records, func(r *record.Record) bool { return r.HasAccess }) {
		return p.Widen(w.records)
	}
	w.ops[0].Widen = func(outline *summary.Summary) func() {
		if outline == nil {
			return p.Widen(w.records)
		}
		return p.WidenBy(outline)
	}
	return func() {}
}

// leave gives up the write's admission.
func (w *Write) leave() {
	w.member.inFlight.Add(-w.inFlight)
	w.release()
}

// stopWaiting notes that the write needs no other machine any more.
func (w *Write) stopWaiting() {
	if w.counted {
		w.counted = false
		w.member.writing.Add(-1)
	}
}

func (w *Write) store() time.Duration {
	if w.registered {
		return w.propose()
	}
	m := w.member
	w.token.Seq, w.err = m.Store.Apply(w.ops)
	w.widened()
	switch refused := store.Refused(w.err); {
	case refused && !m.Witness.Status().Answers:
		w.err = witness.ErrRecovering // the disk may be old, so it proves nothing about an id
	case refused:
		w.token.Seq = m.Store.Seq()
		fallthrough
	case w.err == nil:
		w.state = Stored
		return 0
	}
	w.leave()
	return w.refuse(w.err)
}

// passing has the refusals that normally end in a moment.
var passing = []error{
	witness.ErrPending, witness.ErrCutOff, store.ErrNoHold, store.ErrWait,
	register.ErrNotLeading, register.ErrFollowing, register.ErrUnpaired, register.ErrCutOff, register.ErrLagging,
	mirror.ErrUnchecked, mirror.ErrGoingBack, mirror.ErrCopying,
}

// refuse ends a write that has changed nothing or failed, unless it may be tried again.
func (w *Write) refuse(err error) time.Duration {
	passes := slices.ContainsFunc(passing, func(cause error) bool { return errors.Is(err, cause) })
	if errors.Is(err, register.ErrFollowing) { // the other machine stays the leader unless it has just died, however long this write is
		passes = w.now()-w.began < WriteWait
	}
	if !passes || w.queued || !w.mayWait() {
		if w.member != nil && w.member.paired() {
			err = w.member.offerLead(err, w.bytes)
		}
		w.end(err)
		return 0
	}
	if w.state, w.err = TurnedAway, err; !w.at.turnedAway.add(w) {
		return 0
	}
	return linkPoll
}

func (w *Write) handOn() {
	defer w.leave()
	m := w.member
	now := m.cfg.Clock()
	if w.err != nil && !errors.Is(w.err, store.ErrNotFound) {
		w.deleted = nil
	}
	if len(w.deleted) > 0 {
		w.noteDeletes()
		w.searched = now.Mono + m.Answerer.Deleted(now, w.token.Seq, w.deleted...)
	}
	if w.resumeWaiting(); m.Leader != nil {
		w.ship()
	} else if err := w.commit(); err != nil {
		w.end(err)
	} else if w.ticket == nil {
		w.beginHolding()
	}
}

func (r *replica) keepReserve() error {
	if r.cfg.Reserve == nil {
		return nil
	}
	return r.cfg.Reserve.Fill(datadir.ReserveSize(r.Store.SegmentBytes()))
}

// turnedAway is the writes that try again when the standing of the pledge or the mirror changes. It is safe for concurrent use.
type turnedAway struct {
	mu      sync.Mutex
	changes uint64
	writes  []*Write
}

func (t *turnedAway) count() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.changes
}

// add reports false if there has been a change since the write asked to be admitted.
func (t *turnedAway) add(w *Write) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if w.changes == t.changes {
		t.writes = append(t.writes, w)
	}
	return w.changes == t.changes
}

func (t *turnedAway) remove(w *Write) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := slices.Index(t.writes, w); at >= 0 {
		t.writes = slices.Delete(t.writes, at, at+1)
	}
}

func (t *turnedAway) changed() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range t.writes {
		w.wake()
	}
	t.changes, t.writes = t.changes+1, nil
}
