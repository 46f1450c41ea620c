package witness

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

const (
	// quorumTime is the longest from a request to the moment at which its reply still counts toward a quorum.
	// A witness that starts can therefore wait out every quorum that rests on what it may have forgotten.
	quorumTime = 3 * time.Second
	// While a round is unanswered, the next starts after an eighth of the usual wait, but no sooner than minRoundGap.
	minRoundGap = 5 * time.Millisecond
	// mostLinger is the longest that a write which a quorum has stored waits for the other witnesses.
	mostLinger = 250 * time.Millisecond
)

// rounds has witnesses store addenda, so that writes can be acknowledged. A round is one signed addendum, and covers
// every write that was durable when it began. It is complete once a write quorum of each set has stored it or a later
// round, within quorumTime. A write then lingers for the other witnesses that are answering, so that it rests on a bare
// quorum, which one more old disk could undo, only while those really are off.
//
// A write takes a ticket for the next round (join). The waiting writers begin and send rounds (Ticket.Step), so rounds
// needs no timer. Receipts complete rounds and end their tickets (hear). Its lock is never held over disk I/O.
type rounds struct {
	w *Witness
	// provenAt is no later than when a write quorum were last asked, and held this process's claim. That renews its lease.
	provenAt atomic.Pointer[clock.Instant]

	mu sync.Mutex
	// sets holds the witnesses of the committed pledge and of a pending one, or nothing if writes are not witnessed.
	sets [][]wire.NodeID
	// draining is set once new writes are no longer witnessed. sets then serves only the tickets that still wait.
	draining bool
	holders  []*holder
	claim    stamp // none while the node may not write

	round      uint64 // the number of the latest round, which the next three fields describe
	manifest   *manifest.Manifest
	progress   stamp
	beganAt    time.Duration
	usual      time.Duration // how long a round takes, smoothed
	quietUntil time.Duration // see tend

	complete  uint64    // the latest round that a write quorum has stored
	tickets   []*Ticket // those that wait, oldest first
	lingering []*Ticket // those whose round is complete, and which wait for further receipts
}

// Ticket is one write's wait for its witnesses.
type Ticket struct {
	rounds *rounds
	round  uint64 // the first that covers the write
	wake   func()
	done   bool
	err    error
	leases leases // that a write quorum of the witnesses which stored it have given to the mirror
	// lingersTo is when it stops waiting for further receipts, or zero until a Step has found it done.
	lingersTo time.Duration
}

// join returns a ticket for all writes so far, or nil if they are not witnessed.
func (r *rounds) join() *Ticket {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.sets) == 0 || r.draining {
		return nil
	}
	t := &Ticket{rounds: r, round: r.round + 1, wake: func() {}}
	if r.claim.exists() {
		r.tickets = append(r.tickets, t)
	} else {
		t.done, t.err = true, ErrRecovering
	}
	return t
}

// Step sends what is due. Until it is done, it must be called again after wait, or as soon as wake
// is called, which must not block. The write may be acknowledged once Step is done without an error.
func (t *Ticket) Step(now clock.Instant, wake func()) (wait time.Duration, done bool, err error) {
	r := t.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.wake = wake; t.err != nil {
		return 0, true, t.err
	}
	if t.done {
		wait = r.linger(now, t)
		return wait, wait == 0, nil
	}
	if r.round < t.round {
		if wait := r.beganAt + max(r.usual/8, minRoundGap) - now.Mono; r.complete < r.round && wait > 0 {
			return wait, false, nil
		}
		if err := r.begin(now); err != nil {
			r.finish(r.round+1, err)
			return 0, true, err
		}
	}
	due := now.Mono + retryFirst
	for _, set := range r.sets {
		due = min(due, r.press(now, set))
	}
	return max(due-now.Mono, time.Millisecond), false, nil
}

// linger returns how much longer a ticket that is done waits for witnesses, or zero if it does not.
func (r *rounds) linger(now clock.Instant, t *Ticket) time.Duration {
	if t.lingersTo == 0 {
		t.lingersTo, r.lingering = now.Mono+mostLinger, append(r.lingering, t)
	}
	for _, h := range r.holders {
		if h.sent < t.round && !r.late(now, h) { // it could not apply the delta
			r.send(now, h)
		}
	}
	if until := r.awaitedUntil(now, t); until > now.Mono {
		return until - now.Mono
	}
	r.lingering = slices.DeleteFunc(r.lingering, func(other *Ticket) bool { return other == t })
	if fewer, ok := r.fewestLeases(now, t.round); ok {
		t.leases = fewer
	}
	return 0
}

// awaitedUntil returns when the last witness that is answering, and lacks a ticket's write, will be overdue.
func (r *rounds) awaitedUntil(now clock.Instant, t *Ticket) (until time.Duration) {
	for _, h := range r.holders {
		if h.stored < t.round && h.sent >= t.round && !r.late(now, h) {
			until = max(until, h.overdueAt())
		}
	}
	return min(until, t.lingersTo)
}

func (r *rounds) wakeLingering(now clock.Instant) {
	for _, t := range r.lingering {
		if r.awaitedUntil(now, t) <= now.Mono {
			t.wake()
		}
	}
}

func (r *rounds) late(now clock.Instant, h *holder) bool {
	return h.owes && now.Mono >= h.overdueAt() || r.w.cfg.Net.Path(h.id.FirstMachine()).State == wire.Down
}

// fewestLeases returns the leases of that write quorum of each set which holds a round and delays it least. Any quorum
// tells of every lease that counts, so one witness that has restarted, or lies, holds no write back.
func (r *rounds) fewestLeases(now clock.Instant, round uint64) (given leases, ok bool) {
	for _, set := range r.sets {
		var buf [pledge.MaxWitnesses]*holder
		stored := buf[:0]
		for _, h := range r.holders {
			if slices.Contains(set, h.id) && h.holds(now, round) {
				stored = append(stored, h)
			}
		}
		if len(stored) < pledge.WriteQuorum(len(set)) {
			return given, false
		}
		slices.SortStableFunc(stored, func(a, b *holder) int {
			return cmp.Compare(r.w.mirrorLeases.rivalAt(&a.leases), r.w.mirrorLeases.rivalAt(&b.leases))
		})
		for _, h := range stored[:pledge.WriteQuorum(len(set))] {
			given.merge(h.leases, 0)
		}
	}
	return given, len(r.sets) > 0
}

// Abandon ends a wait that is not done.
func (t *Ticket) Abandon() {
	r := t.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	same := func(other *Ticket) bool { return other == t }
	r.tickets, r.lingering = slices.DeleteFunc(r.tickets, same), slices.DeleteFunc(r.lingering, same)
}

// begin starts a round. The position is read first, so the manifest covers all that it names.
func (r *rounds) begin(now clock.Instant) error {
	progress := r.w.reporter.stamp(r.w.signer)
	m, err := r.w.cfg.Publisher.Addendum(now)
	if err != nil {
		return err
	}
	r.round, r.manifest, r.progress, r.beganAt = r.round+1, m, progress, now.Mono
	return nil
}

// press sends the latest round to each witness of a set that is answering, and to the others now and then, or at once if those are no
// write quorum. It returns when to call it again, at the latest when one of them will be overdue.
func (r *rounds) press(now clock.Instant, set []wire.NodeID) (due time.Duration) {
	var buf [pledge.MaxWitnesses]*holder
	due, short, spare := now.Mono+retryFirst, pledge.WriteQuorum(len(set)), buf[:0]
	for _, h := range r.holders {
		switch {
		case !slices.Contains(set, h.id):
		case h.holds(now, r.round):
			short--
		case r.late(now, h):
			spare = append(spare, h)
		default:
			if h.sent < r.round || !h.owes {
				r.send(now, h)
			}
			short, due = short-1, min(due, h.overdueAt())
		}
	}
	for _, h := range spare {
		needed, unsent, rested := short > 0, h.sent < r.round, now.Mono >= h.sentAt+retryFirst+h.usual
		if needed && (unsent || rested) || unsent && rested && r.w.cfg.Net.Path(h.id.FirstMachine()).State != wire.Down {
			r.send(now, h)
		}
	}
	return due
}

// hear takes a witness's receipt.
func (r *rounds) hear(now clock.Instant, from wire.NodeID, m *message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.holder(from)
	if h == nil || m.asker != r.w.wardship.nonce || m.round > r.round || m.sent > h.sentAt {
		return
	}
	if !h.current || h.stored < h.pledgedIn {
		defer r.w.cfg.Wake() // a commit may be waiting for this
	}
	defer r.wakeLingering(now)
	h.nonce, h.current = m.nonce, m.confirmed
	if m.have != nil {
		if m.sent >= h.repairedAt { // the deltas that were already on their way do not fit either
			h.base, h.have, h.sent, h.repairedAt, h.retry = nil, m.have, 0, now.Mono, min(h.retry, retryFirst)
			h.owedSince = now.Mono // it is answering
			r.prompt()
		}
		return
	}
	h.owes, h.owedSince, h.usual = h.owes && m.sent < h.sentAt, now.Mono, smooth(h.usual, now.Mono-m.sent)
	if h.leases.merge(m.leases, now.Mono); m.round >= h.stored {
		h.stored, h.askedAt = m.round, now.Add(m.sent-now.Mono)
	}
	if h.current {
		h.retry = 0
	}
	if !h.current || now.Mono-m.sent >= quorumTime {
		r.prompt()
	}
	r.tally(now, m.round)
}

// prompt wakes the oldest ticket and asks for a Tick, so that press or tend sends whatever is now due.
func (r *rounds) prompt() {
	if len(r.tickets) > 0 {
		r.tickets[0].wake()
	}
	r.w.cfg.Wake()
}

// tally completes the highest round, up to last, that a write quorum of each set holds.
func (r *rounds) tally(now clock.Instant, last uint64) {
	for _, set := range r.sets {
		var buf [pledge.MaxWitnesses]uint64
		stored := buf[:0]
		for _, h := range r.holders {
			if slices.Contains(set, h.id) && h.holds(now, r.complete+1) {
				stored = append(stored, h.stored)
			}
		}
		spare := len(stored) - pledge.WriteQuorum(len(set))
		if spare < 0 {
			return
		}
		slices.Sort(stored)
		last = min(last, stored[spare])
	}
	if last <= r.complete || len(r.sets) == 0 {
		return
	}
	if r.complete = last; last == r.round {
		r.usual = smooth(r.usual, now.Mono-r.beganAt)
	}
	r.w.counts.rounds.Add(1)
	r.provenAt.Store(new(now.Add(-quorumTime)))
	r.finish(last, nil)
	if len(r.tickets) > 0 && last == r.round {
		r.tickets[0].wake() // to begin the next
	}
}

// finish ends the waits for the rounds up to last.
func (r *rounds) finish(last uint64, err error) {
	var given leases
	for _, h := range r.holders {
		if h.stored >= last {
			given.merge(h.leases, 0)
		}
	}
	r.tickets = slices.DeleteFunc(r.tickets, func(t *Ticket) bool {
		if t.round <= last {
			t.done, t.err, t.leases = true, err, given
			t.wake()
		}
		return t.done
	})
}

// address sets the claim and the sets of witnesses that writes need, and keeps a holder for each contact that has
// echoed the claim. If the claim has changed, waiting writes fail. If there are no sets any more, they go on waiting for
// the witnesses of the committed pledge own, and succeed at once only if it has none.
// Showing says that the witnesses must store a manifest even so, to end a handover.
func (r *rounds) address(now clock.Instant, claim stamp, own *pledge.Pledge, sets [][]wire.NodeID, contacts []*contact, showing bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !claim.same(r.claim) {
		r.finish(r.round+1, ErrRecovering)
		r.claim, r.holders, r.manifest = claim, nil, nil
	}
	if r.draining = len(sets) == 0 && len(r.tickets) > 0 && len(own.Witnesses) > 0; r.draining {
		sets = [][]wire.NodeID{own.Witnesses}
	}
	moved := !slices.EqualFunc(sets, r.sets, slices.Equal)
	if r.sets = sets; len(sets) == 0 || !claim.exists() {
		if r.finish(r.round+1, nil); !showing || !claim.exists() {
			r.holders, r.manifest = nil, nil
			return
		}
	}
	r.holders = slices.DeleteFunc(r.holders, func(h *holder) bool {
		return !slices.ContainsFunc(contacts, func(c *contact) bool { return c.id == h.id })
	})
	for _, c := range contacts {
		h := r.holder(c.id)
		if h == nil && c.claimed {
			h, moved = &holder{id: c.id, usual: r.w.cfg.Net.Path(c.id.FirstMachine()).RTT}, true
			r.holders = append(r.holders, h)
		}
		if h != nil && (h.echoedAt != c.heardAt || h.nonce == 0) {
			h.hearEcho(c)
		}
	}
	if moved {
		if r.tally(now, r.round); len(r.tickets) > 0 {
			r.tickets[0].wake()
		}
	}
}

// cutOff reports whether so many witnesses are out of reach that a write could not be acknowledged.
func (r *rounds) cutOff() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.draining && slices.ContainsFunc(r.sets, func(set []wire.NodeID) bool {
		reached := 0
		for _, id := range set {
			if r.w.cfg.Net.Path(id.FirstMachine()).State != wire.Down {
				reached++
			}
		}
		return reached < pledge.WriteQuorum(len(set))
	})
}
