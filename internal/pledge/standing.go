package pledge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/wire"
)

// Standing is what a node's manifest says about pledges. It is immutable once shared.
type Standing struct {
	// Own is the node's newest committed pledge, or nil.
	Own *Pledge
	// Held is what the node stores as a witness, by ascending owner. It abstains for any other owner.
	Held []Held
}

// Held is the highest pledge number that a witness has stored for an owner.
type Held struct {
	Owner  wire.NodeID
	Number uint64
}

// Holds returns the number held for owner, or false if the witness abstains.
func (s Standing) Holds(owner wire.NodeID) (uint64, bool) {
	i, ok := slices.BinarySearchFunc(s.Held, owner, func(h Held, id wire.NodeID) int { return cmp.Compare(h.Owner, id) })
	if !ok {
		return 0, false
	}
	return s.Held[i].Number, true
}

// Append encodes the standing:
//
//	has own | own pledge, if so | held count | (owner | number)...
func (s Standing) Append(dst []byte) []byte {
	dst = wire.AppendBool(dst, s.Own != nil)
	if s.Own != nil {
		dst = s.Own.Append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.Held)))
	for _, h := range s.Held {
		dst = binary.AppendUvarint(dst, uint64(h.Owner))
		dst = binary.AppendUvarint(dst, h.Number)
	}
	return dst
}

// ReadStanding decodes what Append wrote. The result does not alias the input.
func ReadStanding(r *wire.Reader) Standing {
	var s Standing
	if r.Bool() {
		s.Own = Read(r)
	}
	for i := range r.Count(2) {
		s.Held = append(s.Held, Held{Owner: r.NodeID(), Number: r.Uvarint()})
		if i > 0 && s.Held[i].Owner <= s.Held[i-1].Owner {
			r.Fail()
			return Standing{}
		}
	}
	return s
}
