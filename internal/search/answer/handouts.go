package answer

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/idset"
	"tidewater/internal/transport/ask"
)

const longestHold = ask.MaxDeadline + ask.Hold

// AnyID stands, in a call of Deleted, for all the ids that the store lacks. No record has it.
const AnyID = ""

var anyHash = hashID(AnyID)

// handouts remembers which records are in the hands of searches, so that a
// delete is not acknowledged while a search could still return its record.
//
// A search registers its records after reading them, and a delete registers
// after it is applied. Whichever comes second sees the other: either the delete
// waits, or the search finds its snapshot outdated and reads again.
type handouts struct {
	mu        sync.Mutex
	holds     holds
	lingering lingering
	// lastHold is when all holds have ended, and wholeHold when those of handAll have that no planner will release.
	lastHold, wholeHold time.Duration
	// deletions are those that a running search may have missed, in order of registration.
	deletions []deletion
	// forgotten is the highest write sequence that has left deletions.
	forgotten uint64
	// inherited is when the searches answered by an earlier process are over.
	inherited time.Duration
}

// deletion is the deletes of one batch.
type deletion struct {
	ids idset.Set
	seq uint64
	// latest is the highest seq of this and all before it, since batches register out of order.
	latest uint64
	at     time.Duration
}

func hashID(id string) uint64 { return idset.Hash(id) }

// hand registers records read at write sequence seq for an ask.
// It reports false if one of them has been deleted since, or that can no longer be told.
func (h *handouts) hand(ids []uint64, seq uint64, now time.Duration, j *job) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.forget(now); seq < h.forgotten {
		return false
	}
	for _, d := range slices.Backward(h.deletions) {
		if d.latest <= seq {
			break
		}
		if d.seq > seq && (d.ids.HasAny(ids) || d.ids.HasAny([]uint64{anyHash})) {
			return false
		}
	}
	h.lingering.sweep(now)
	h.lingering.release(j.From, &j.Work)
	until := j.Deadline + ask.Hold
	if j.Work.Linger && len(ids) > 0 && !j.Cancelled() && !h.lingering.add(plannerOf(j), lingerer{id: j.ID, records: ids, until: until + ask.Linger}) {
		until += ask.Linger
	}
	h.holds.warm(ids)
	for _, id := range ids {
		h.holds.add(id, now, until)
		h.lastHold = max(h.lastHold, until)
	}
	return true
}

// handAll registers an ask whose reply is made of any number of records, such as their words or their counts by a value. It comes before
// they are read, at write sequence seq or later, so no delete makes the ask read again. Every later one waits until the reply is released.
func (h *handouts) handAll(seq uint64, now time.Duration, j *job) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lingering.sweep(now)
	h.lingering.release(j.From, &j.Work)
	switch until := j.Deadline + ask.Hold; {
	case !j.Work.Linger || j.Cancelled():
		h.wholeHold = max(h.wholeHold, until)
	case !h.lingering.add(plannerOf(j), lingerer{id: j.ID, all: true, readAt: seq, until: until + ask.Linger}):
		h.wholeHold = max(h.wholeHold, until+ask.Linger)
	}
}

func plannerOf(j *job) planner { return planner{j.From, j.Work.Released.Planner} }

// release ends the lingering of the asks that an OpCancel releases.
func (h *handouts) release(from wire.MachineID, cancel *ask.Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lingering.release(from, cancel)
}

// Deleted registers that the store has lacked ids since write sequence seq or
// earlier. It returns how long to wait before telling a client so, unless Held gives less later.
func (a *Answerer) Deleted(now clock.Instant, seq uint64, ids ...string) time.Duration {
	set := idset.OfIDs(ids)
	a.lately.note(set, now.Mono)
	a.handouts.delete(set, seq, now.Mono)
	return a.held(now.Mono, seq, set)
}

// Held returns how long searches may still return one of ids, which have been passed to Deleted with seq. Like that, it asks the
// planners that have not released one of them, so a later call may give less.
func (a *Answerer) Held(now clock.Instant, seq uint64, ids ...string) time.Duration {
	return a.held(now.Mono, seq, idset.OfIDs(ids))
}

func (a *Answerer) held(now time.Duration, seq uint64, ids idset.Set) time.Duration {
	until, recalls := a.handouts.end(ids, seq, now)
	for _, r := range recalls {
		a.Stats.Recalls.Add(1)
		a.cfg.Net.Send(r.machine, wire.ForRelease, (&ask.Request{Op: ask.OpRecall, Released: ask.Released{Planner: r.process}, Asks: r.asks}).Append(nil))
	}
	return max(until-now, 0)
}

// delete makes the searches that have yet to register one of ids read again.
func (h *handouts) delete(ids idset.Set, seq uint64, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forget(now)
	latest := seq
	if n := len(h.deletions); n > 0 {
		latest = max(latest, h.deletions[n-1].latest)
	}
	h.deletions = append(h.deletions, deletion{ids, seq, latest, now})
}

// end returns the time from which no search can return any of ids, which have been passed to delete, and the recalls to send.
func (h *handouts) end(ids idset.Set, seq uint64, now time.Duration) (time.Duration, []recall) {
	h.mu.Lock()
	defer h.mu.Unlock()
	until, recalls := h.lingering.end(ids, seq, now)
	until = max(until, h.inherited, h.wholeHold)
	for _, id := range ids {
		if until = max(until, h.holds.end(id)); id == anyHash {
			until = max(until, h.lastHold)
		}
	}
	return until, recalls
}

// forget drops the deletions that are older than any search.
func (h *handouts) forget(now time.Duration) {
	for len(h.deletions) > 0 && now-h.deletions[0].at > longestHold {
		h.forgotten = max(h.forgotten, h.deletions[0].seq)
		h.deletions[0] = deletion{}
		h.deletions = h.deletions[1:]
	}
}
