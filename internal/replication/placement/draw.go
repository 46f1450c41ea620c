// Package placement chooses a member's witnesses. Its first ones follow from the roster alone (draw.go). It then spreads them over
// machines, sites and regions (spread.go). Members find their sites by round trips (site.go), and operators name the regions.
//
// Safety rests only on the first draw and on that of a jury, which every release must make alike.
package placement

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/view"
)

// ranked returns the first count of an owner's eligible fellow voters, in an order that a stable hash fixes.
func ranked(r *roster.Roster, owner wire.NodeID, salt uint64, count int, eligible func(wire.NodeID) bool) (ids []wire.NodeID) {
	var ranks []uint64
	var pair [8]byte
	for i := range r.Members {
		id := r.Members[i].ID
		binary.LittleEndian.PutUint64(pair[:], uint64(owner)<<32|uint64(id))
		rank := xxh3.HashSeed(pair[:], salt)
		if id != owner && (len(ids) < count || rank < ranks[count-1]) && !r.Excused(id) && eligible(id) {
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

// FirstOf returns the witnesses that a member starts with.
func FirstOf(v *view.State, m *roster.Member) []wire.NodeID {
	return v.FirstWitnesses(m.ID, func() []wire.NodeID { return First(v.Roster.At(max(m.Admitted, m.WitnessReset)), m.ID) })
}

// HasJuries reports whether a roster has enough voters for those.
func HasJuries(r *roster.Roster) bool { return r.Voters() > rules.LeastJurors }

// Jury returns, in ascending order, the voters that can carry a member's closing under the view's roster. There may be none.
func Jury(v *view.State, owner wire.NodeID) []wire.NodeID {
	if !HasJuries(v.Roster) {
		return nil
	}
	return v.Jury(owner, func() []wire.NodeID {
		const salt = 0 // no roster has that number
		ids := ranked(v.Roster, owner, salt, rules.MostJurors, func(wire.NodeID) bool { return true })
		slices.Sort(ids)
		return ids
	})
}
