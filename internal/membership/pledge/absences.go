package pledge

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/wire"
)

// Absences is what a node's manifest says of members that are away, so that they can be ruled out after their witnesses have gone too.
// It is immutable once shared, and nil if there is nothing to say.
type Absences struct {
	// Roster is the version of the roster that all of it goes by.
	Roster uint64
	// Closed has, in ascending order, the listed wards for which it confirms no write and no pledge until their juries have assented.
	Closed []wire.NodeID
	// Carried has the closings that it bears out as a juror, by ascending owner.
	Carried []Closing
}

// MaxAbsences bounds the bytes of a Part, which holds up to mostClosed and mostCarried. To leave one out is safe.
const (
	MaxAbsences             = 4 << 10
	mostClosed, mostCarried = 200, 150
)

// Closing says that an edition of an owner's manifest covers every write that the owner has acknowledged.
type Closing struct {
	Owner   wire.NodeID
	Edition Edition
}

// Closes reports whether a ward is closed under a roster.
func (a *Absences) Closes(owner wire.NodeID, roster uint64) bool {
	if a == nil || a.Roster != roster {
		return false
	}
	_, ok := slices.BinarySearch(a.Closed, owner)
	return ok
}

// Carries reports whether a closing is carried under a roster, at an edition no later than e.
func (a *Absences) Carries(owner wire.NodeID, e Edition, roster uint64) bool {
	if a == nil || a.Roster != roster {
		return false
	}
	i, ok := slices.BinarySearchFunc(a.Carried, owner, func(c Closing, id wire.NodeID) int { return cmp.Compare(c.Owner, id) })
	return ok && !e.Before(a.Carried[i].Edition)
}

// CarriesAny reports whether any closing is carried.
func (a *Absences) CarriesAny() bool { return a != nil && len(a.Carried) > 0 }

// Equal reports whether both say the same.
func (a *Absences) Equal(b *Absences) bool { return !a.exceeds(b) && !b.exceeds(a) }

// exceeds reports whether a says something that b does not.
func (a *Absences) exceeds(b *Absences) bool {
	if a == nil || a == b {
		return false
	}
	return slices.ContainsFunc(a.Closed, func(id wire.NodeID) bool { return !b.Closes(id, a.Roster) }) ||
		slices.ContainsFunc(a.Carried, func(c Closing) bool { return !b.Carries(c.Owner, c.Edition, a.Roster) })
}

// Part encodes them for a manifest:
//
//	roster | closed count | owner... | (owner | version | addendum)...
func (a *Absences) Part() []byte {
	if a == nil {
		return nil
	}
	closed := a.Closed[:min(len(a.Closed), mostClosed)]
	dst := binary.AppendUvarint(binary.AppendUvarint(nil, a.Roster), uint64(len(closed)))
	for _, id := range closed {
		dst = binary.AppendUvarint(dst, uint64(id))
	}
	for _, c := range a.Carried[:min(len(a.Carried), mostCarried)] {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.Owner)), c.Edition.Version)
		dst = binary.AppendUvarint(dst, uint64(c.Edition.Addendum))
	}
	return dst
}

// ReadAbsences decodes a Part, to the end of the input.
func ReadAbsences(r *wire.Reader) *Absences {
	if r.Len() == 0 {
		return nil
	}
	a := &Absences{Roster: r.Uvarint()}
	for i := range r.Count(1) {
		if a.Closed = append(a.Closed, r.NodeID()); i > 0 && a.Closed[i] <= a.Closed[i-1] {
			r.Fail()
		}
	}
	for i := 0; r.Len() > 0 && r.Err() == nil; i++ {
		c := Closing{r.NodeID(), Edition{Version: r.Uvarint(), Addendum: uint32(r.Int(math.MaxInt32))}}
		if a.Carried = append(a.Carried, c); i > 0 && c.Owner <= a.Carried[i-1].Owner {
			r.Fail()
		}
	}
	return a
}
