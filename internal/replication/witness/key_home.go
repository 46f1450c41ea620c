package witness

import (
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
)

// A home lease lets a process that has lost its lease go on answering its own clients, who are told that nothing is confirmed. It
// hears the same silence whether or not a copy has taken over. So a successor that cannot show it to have ended owes that time, and
// acknowledges no delete until it has paid. It pays only while it runs, since no clock is trusted for the time between.
//
// Each claim states its process's home lease and its debt. A claim replaces only one that its process has seen, so whoever
// hears a read quorum learns of every debt, whatever its folder has forgotten. experiments/homelease has the model.

// noteDebtEvery is how much of its payment a process can forget in a crash.
const noteDebtEvery = time.Minute

// HomeLease is a process's own, and its debt to others. The exported methods are safe for concurrent use, and Witness.mu guards the rest.
type HomeLease struct {
	shown atomic.Pointer[homeView]
	homeView
	place    Place
	hardware Hardware
	// carried is the debt in this process's claim. It never falls under one incarnation, since witnesses keep the first that they get.
	carried time.Duration
	// last is the last process that could take a home lease in this folder, unless it stopped cleanly.
	last claimant
	// unheard is what an earlier process may be owed, if the operator has vouched and too few witnesses have said since. Among names
	// those witnesses. One that is not heard may go on confirming that process, so nothing is paid meanwhile.
	unheard time.Duration
	among   uint64
	// The claims up to settled, but for that of crashed, are accounted for in the folder. Met has the debts of the others that are.
	settled, crashed uint64
	met              map[uint64]time.Duration
	// unproven says that the process was vouched for, and has yet to shut out an original. That would not know to owe it anything.
	unproven bool
	ended    bool // the operator's last word says that every earlier process has
	damaged  bool // see homeNote
	// unknown says that a process may have run that the folder knows nothing of, and so may have queued writes in another.
	unknown bool
}

// homeView is what readers and writers see of a HomeLease.
type homeView struct {
	length time.Duration
	from   clock.Instant // when the last lease began that gave one, or zero
	// owed is the debt as of paidTo, which is zero unless it is being paid.
	owed, paidTo time.Duration
	blind        bool // unheard is not zero
	foreign      bool // see Debt
}

// claimant is a process, as its claim or the folder's notes describe it.
type claimant struct {
	Nonce, Place uint64
	homeTerms
}

// homeNote is the part of the notes that a HomeLease keeps.
type homeNote struct {
	Last          claimant
	Owed, Unheard time.Duration
	// While Unheard is set, the mark tells of a check that has not heard every claim. So the HomeLease's own are kept.
	Among, Settled, Crashed uint64
	// Damaged says that earlier notes were, and the witnesses have yet to show their claims. None counts as settled meanwhile.
	Damaged bool `cbor:",omitempty"`
}

// Since returns when the witnesses last confirmed the process, and how much of its home lease is left.
func (h *HomeLease) Since(now clock.Instant) (_ clock.Instant, left time.Duration) {
	v := h.shown.Load()
	if v.from == (clock.Instant{}) {
		return v.from, 0
	}
	age := now.Age(v.from)
	return now.Add(-age), max(v.length-age, 0)
}

// Debt is why a process may acknowledge no delete. Its zero value says that it may.
type Debt struct {
	// Left is how long the process must still run. Unheard says that it waits for more of its witnesses.
	Left    time.Duration
	Unheard bool
	// Foreign says that the creditor may lack deletes which the folder had at this start. Only its own last process cannot.
	Foreign bool
}

// Debt returns the present one.
func (h *HomeLease) Debt(now clock.Instant) Debt {
	v := h.shown.Load()
	if left := v.left(now); left > 0 || v.blind {
		return Debt{left, v.blind, v.foreign}
	}
	return Debt{}
}

func (v *homeView) left(now clock.Instant) time.Duration {
	if v.paidTo == 0 {
		return v.owed
	}
	return max(v.owed-max(now.Mono-v.paidTo, 0), 0)
}

// open takes the mark's last incarnation that passed its check, and the same as crashed unless that stopped cleanly.
func (h *HomeLease) open(cfg *Config, n homeNote, passed, crashed uint64) {
	if h.place, h.hardware = cfg.Place, cfg.Hardware; cfg.Mirror == nil {
		h.length = cfg.HomeLease
	}
	h.last, h.owed, h.unheard, h.among = n.Last, n.Owed, n.Unheard, n.Among
	h.settled, h.crashed, h.foreign = passed, crashed, n.Owed > 0 || n.Unheard > 0
	if n.Unheard > 0 {
		h.settled, h.crashed = n.Settled, n.Crashed
	}
	if h.damaged = n.Damaged; h.damaged {
		h.settled, h.crashed = 0, 0
	}
	h.met = map[uint64]time.Duration{n.Last.Nonce: n.Last.Owed}
	if !h.outlives(n.Last) {
		h.owe(clock.Instant{}, n.Last.Lease)
	}
	h.shown.Store(&homeView{})
}

// outlives reports whether this process shows that another has ended: by a lock within one boot, or by being a later boot of its hardware.
func (h *HomeLease) outlives(c claimant) bool {
	return h.place.sawEnd(c.Place) || h.place&placeBoot != Place(c.Place)&placeBoot && h.hardware.shares(c.Hardware)
}

// owe takes on a home lease, a margin for clocks that run at different rates, and the searches that may begin under it.
func (h *HomeLease) owe(now clock.Instant, lease time.Duration) {
	if lease > 0 {
		h.inherit(now, lease+lease/32+rules.TakeoverWait)
	}
}

func (h *HomeLease) inherit(now clock.Instant, debt time.Duration) {
	h.owed, h.paidTo = max(h.left(now), debt), 0
}

// oweUnknown takes on the home lease of a process that no claim or note describes. That is taken to be this one's own, or the last that
// the folder knows of.
func (h *HomeLease) oweUnknown(now clock.Instant) {
	h.owe(now, h.feared())
	h.foreign = true
}

func (h *HomeLease) feared() time.Duration { return max(h.length, h.last.Lease) }

func (h *HomeLease) isSettled(s stamp) bool { return s.Major <= h.settled && s.Major != h.crashed }

// isNews reports whether a claim would add to the debt.
func (h *HomeLease) isNews(s stamp) bool {
	if len(s.Witnesses) == 0 || h.isSettled(s) {
		return false
	}
	c := claimantOf(s)
	if owed, met := h.met[c.Nonce]; met {
		return c.Owed > owed
	}
	return c.Owed > 0 || c.Lease > 0 && !h.outlives(c)
}

// meet takes an echoed claim. Its signature has been checked if it is news. A forged one can otherwise cost one empty entry.
func (h *HomeLease) meet(now clock.Instant, s stamp) {
	if _, known := h.met[s.Tag]; s.exists() && !known && !h.isSettled(s) {
		h.unknown = true
	}
	if !h.isNews(s) {
		return
	}
	c := claimantOf(s)
	if h.met[c.Nonce], h.foreign = c.Owed, true; c.Owed > 0 {
		h.inherit(now, c.Owed)
	}
	if !h.outlives(c) {
		h.owe(now, c.Lease)
	}
}

// state returns a claim of this process with its present terms. A new one begins without a home lease.
func (h *HomeLease) state(now clock.Instant, s stamp) stamp {
	if _, again := h.met[s.Tag]; !again {
		h.from, h.carried, h.owed, h.paidTo = clock.Instant{}, 0, h.left(now), 0
	}
	h.carried = max(h.carried, h.left(now))
	s.Witnesses = homeTerms{h.length, h.carried, h.hardware}.encode()
	h.met[s.Tag] = claimantOf(s).Owed
	return s
}

// forgive takes the operator's word that every other process up to an incarnation has ended.
func (h *HomeLease) forgive(upTo uint64) {
	h.owed, h.paidTo, h.unheard, h.last.Lease = 0, 0, 0, 0
	h.settled, h.crashed, h.ended, h.damaged = max(h.settled, upTo), 0, true, false
}

// passBlind is for a check that ends on the operator's word. The witnesses may then know nothing of the last process, or may be yet to say.
func (h *HomeLease) passBlind(now clock.Instant, witnessesKnow bool, among uint64) {
	switch {
	case h.ended:
	case !witnessesKnow:
		h.oweUnknown(now)
	case h.unheard == 0:
		h.unheard, h.among = h.feared(), among
	default:
		h.unheard = max(h.unheard, h.feared())
	}
	h.ended, h.unproven, h.foreign, h.unknown = false, true, true, true
}

// pay follows the witnesses, who are named by among. ShutOut says that so many hold this process's claim that no other gets a lease.
// Heard says that this is so among those of the operator's word too, even if any that were removed unheard still give leases.
func (h *HomeLease) pay(now clock.Instant, among uint64, shutOut, heard bool) {
	if h.unheard > 0 && among != h.among {
		h.owe(now, h.unheard) // which the claim carries to the new witnesses, and so to any successor
	}
	if heard {
		h.unheard = 0
	}
	if shutOut {
		h.unproven, h.damaged = false, false
	}
	switch left := h.left(now); {
	case left == 0:
		h.owed, h.paidTo = 0, 0
	case h.paidTo == 0 && shutOut && h.unheard == 0, h.paidTo != 0 && now.Mono >= h.paidTo+noteDebtEvery:
		h.owed, h.paidTo = left, max(now.Mono, 1)
	}
}

// stop is for a process that answers no more.
func (h *HomeLease) stop(own stamp) {
	if h.last.Nonce == own.Tag || h.outlives(h.last) {
		h.last = claimant{}
	}
}

func (h *HomeLease) note() (n homeNote) {
	if n = (homeNote{Last: h.last, Owed: h.owed, Unheard: h.unheard, Damaged: h.damaged}); h.unheard > 0 {
		n.Among, n.Settled, n.Crashed = h.among, h.settled, h.crashed
	}
	return n
}

// show publishes a debt at once, and a home lease only once the notes have its process.
func (h *HomeLease) show(saved bool) {
	v := h.homeView
	if old := h.shown.Load(); !saved && old.from == (clock.Instant{}) {
		v.from = clock.Instant{}
	}
	if v.blind = h.unheard > 0; v != *h.shown.Load() {
		h.shown.Store(&v)
	}
}
