package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

const (
	// watchEvery is the interval between watches (see watch).
	watchEvery = 10 * time.Second
	// replaceAfter is how long a witness may stay silent, on top of the lease.
	replaceAfter = 30 * time.Second
)

// self returns the node's entry in the roster, which is empty once it is removed.
func (w *Witness) self() *roster.Member {
	if m, ok := w.roster.ByID(w.cfg.Self); ok {
		return m
	}
	return &roster.Member{}
}

// origin returns the number of the roster from which the node's chain of pledges starts.
func (w *Witness) origin() uint64 { return max(w.self().Admitted, w.self().WitnessReset) }

// ranked returns the first count of an owner's eligible fellow members, in an order that a stable hash fixes.
func ranked(r *roster.Roster, owner wire.NodeID, salt uint64, count int, eligible func(wire.NodeID) bool) (ids []wire.NodeID) {
	var ranks []uint64
	var pair [8]byte
	for i := range r.Members {
		id := r.Members[i].ID
		binary.LittleEndian.PutUint64(pair[:], uint64(owner)<<32|uint64(id))
		rank := xxh3.HashSeed(pair[:], salt)
		if id != owner && (len(ids) < count || rank < ranks[count-1]) && eligible(id) {
			at, _ := slices.BinarySearch(ranks, rank)
			ranks, ids = slices.Insert(ranks, at, rank), slices.Insert(ids, at, id)
			ranks, ids = ranks[:min(len(ids), count)], ids[:min(len(ids), count)]
		}
	}
	return ids
}

// First returns the witnesses that a member starts with, given the roster that admitted it or reset them.
func First(r *roster.Roster, owner wire.NodeID) []wire.NodeID { return draw(r, owner, r.Number) }

// AfterReset returns the witnesses that a member would have if the step after r reset them.
func AfterReset(r *roster.Roster, owner wire.NodeID) []wire.NodeID { return draw(r, owner, r.Number+1) }

// OfNewcomer returns the witnesses that a member would start with if the step after r admitted it.
func OfNewcomer(r *roster.Roster) []wire.NodeID { return draw(r, wire.NodeID(r.Slots()), r.Number+1) }

func draw(r *roster.Roster, owner wire.NodeID, salt uint64) []wire.NodeID {
	ids := ranked(r, owner, salt, pledge.MaxWitnesses, func(wire.NodeID) bool { return true })
	slices.Sort(ids)
	return ids
}

// restart brings the owner's state in line with w.roster. If the node has no pledge, or the roster has reset its
// witnesses, it begins a new chain of pledges. The first of a chain allows anything and is computed from the roster
// alone, so a node with an empty disk knows it.
func (w *Witness) restart(now clock.Instant) {
	_ = w.cfg.Chain.NoteHeld() // a full disk must not hold up a start, and the next tries again
	s, first := &w.state, pledge.First(w.self().WitnessReset)
	if s.Own.p == nil || s.Own.p.Number < first {
		if first > 0 {
			w.drop(unknownMirror)
		}
		s.Own.p = &pledge.Pledge{Number: first, Witnesses: First(w.roster.At(max(w.origin(), 1)), w.cfg.Self)}
		s.Pending.p, s.Before = nil, nil
		w.recheck(now)
	}
	w.successors, w.sample = nil, drawSample(w.roster, w.cfg.Self)
	w.meet(now)
}

func (w *Witness) followRoster(now clock.Instant) {
	if r := w.cfg.Chain.Current(); r != w.roster {
		voted := w.phase == checked && w.hasLease(now) && w.voice() == register.Votes
		if r.Slots() > w.roster.Slots() {
			w.wardship.nextLook = now.Mono // a newcomer must be listed before planners' own proof runs out
		}
		if w.roster, w.nextWatch = r, now.Mono; voted && w.origin() == 0 {
			w.prepareParting()
		}
		// A paired node's check leaves it to the register to find the folder current, unless this process began that register.
		// If the log lacks the register, a reset ends the pairing with that question open.
		unproven := w.paired() && w.pairing != fresh
		if w.restart(now); unproven && !w.paired() {
			w.vetted, w.vettedByOthers = false, false
		}
	}
}

// admitted reports whether the roster that admitted the node, or last reset its witnesses, is settled.
func (w *Witness) admitted() bool { return w.settled(w.origin()) }

// settled reports whether so many members store roster n that no planner can still take an earlier one for current.
func (w *Witness) settled(n uint64) bool {
	return n == 1 || n > 1 && roster.NumberOf(w.state.Settled) >= n
}

func (w *Witness) settle(n uint64) {
	if n > 0 && !w.settled(n) {
		w.state.Settled, w.dirty = w.roster.At(n).Version(), true
	}
}

// watch does the periodic work that is not urgent: it syncs the mark and the heard file, pokes witnesses that are
// behind, chooses replacements for silent, unreachable or badly placed ones, and may request a scan.
func (w *Witness) watch(now clock.Instant) {
	w.nextWatch = now.Mono + watchEvery
	// A failed sync here loses nothing that was promised, and a failing disk shows at the next save or write.
	_, _ = w.mark.sync(), w.wardship.heard.sync()
	if w.phase != checked || !w.begun() || !w.paired() && w.outversioned(now) {
		return
	}
	w.boundAmnesia()
	own, written := w.state.Own.p, w.reporter.position()
	w.successors, w.wishedAt = nil, 0
	w.cfg.View.Read(w.findSite)
	w.callRoll(now)
	w.cfg.View.Read(func(v *view.State) {
		var kept []wire.NodeID
		for _, c := range w.contacts {
			e, heard := entry(v, c.id), c.last.stamps[progress]
			if e.Fresh(now) {
				c.silentSince = now.Mono
				if _, vouches := e.Manifest.Standing.Holds(w.cfg.Self); !vouches {
					c.poke()
				}
			}
			if len(w.witnessing()) == 0 && written.after(position{incarnation: heard.Major, seq: heard.Minor}) {
				c.poke()
			}
			if w.cfg.Net.Path(c.id.FirstMachine()).State != wire.Down {
				c.apartSince = now.Mono
			}
			// Two members behind NAT hear of each other by gossip, and never connect.
			if slices.Contains(own.Witnesses, c.id) && now.Mono-c.silentSince < replaceAfter && now.Mono-c.apartSince < manifest.Lease+replaceAfter {
				kept = append(kept, c.id)
			}
		}
		w.chooseSuccessors(now, v, kept)
	})
}

// gossiped returns the highest version under this node's key that it has signed or heard of.
func (w *Witness) gossiped() (newest manifest.Version) {
	w.cfg.View.Read(func(v *view.State) { newest = entry(v, w.cfg.Self).Newest })
	return newest
}

// outversioned reports whether gossip has brought a manifest under this node's key that is newer than this process's
// own, so that members would ignore the latter. If so, it fences this process or takes a higher incarnation.
func (w *Witness) outversioned(now clock.Instant) bool {
	switch newest := w.gossiped(); {
	case newest.Incarnation() > w.incarnation:
		w.fence(newest.Incarnation())
	case newest.Incarnation() == w.incarnation && newest > w.cfg.Courier.Version():
		// The machine was rolled back, and no witness could say that this incarnation had been used.
		w.claimIncarnation(now, w.incarnation+1)
	default:
		return false
	}
	return true
}
