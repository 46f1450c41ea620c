// Package pledge describes the most that a node will acknowledge on its own, so
// that a planner can rule it out while it is silent. Package witness makes and
// checks pledges; this one only holds and encodes them.
package pledge

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/transport/wire"
)

// Kind says what a pledge allows.
type Kind uint8

// The kinds of pledge.
const (
	Anything Kind = iota // every write
	Area                 // writes inside a set of cells, and deletes
	Sealed               // deletes only
	Manifest             // writes that a quorum of witnesses can describe
)

var kindNames = [...]string{Anything: "anything", Area: "area", Sealed: "sealed", Manifest: "manifest"}

func (k Kind) String() string { return kindNames[k] }

// ParseKind reads the name of a kind.
func ParseKind(name string) (Kind, error) {
	i := slices.Index(kindNames[:], name)
	if i < 0 {
		return 0, fmt.Errorf("pledge %q is not one of manifest, area, anything and sealed", name)
	}
	return Kind(i), nil
}

// Pledge is immutable once it is shared.
type Pledge struct {
	// Number rises with each pledge of an owner. See First.
	Number uint64
	Kind   Kind
	// Witnesses are in ascending order. A write quorum of them store the next pledge before it binds.
	Witnesses []wire.NodeID
	// Cells cover every record that the owner holds or may acknowledge, if Kind is Area.
	Cells Cells
	// Mirror, unless it is zero, names a mirror that stores each write before it is acknowledged. Planners may ask it.
	Mirror MirrorName
}

// MirrorName stands for a mirror's key.
type MirrorName uint64

// NameOf returns an odd number, or zero for no key.
func NameOf(key ed25519.PublicKey) MirrorName {
	if len(key) == 0 {
		return 0
	}
	return MirrorName(binary.LittleEndian.Uint64(key) | 1)
}

// hasMirror is added to the kind of a pledge that names a mirror.
const hasMirror = 8

// First returns the lowest pledge number after a roster has reset an owner's
// witnesses. The roster's number leads it, so it is above every earlier
// number even if those are all forgotten.
func First(reset uint64) uint64 { return reset << 32 }

// Allows reports whether a record with this footprint is inside the pledge.
func (p *Pledge) Allows(s geo.Shape) bool {
	return p.Kind == Anything || p.Kind == Manifest || p.Kind == Area && p.Cells.Covers(s)
}

// RulesOut reports whether the pledged area proves that no record matches q.
func (p *Pledge) RulesOut(q *query.Query) bool {
	misses := func(r *geo.Region) bool { return r != nil && !p.Cells.Touches(r) }
	parts := q.Split()
	return p.Kind == Area && (misses(parts.Intersects) || misses(parts.Within))
}

// Append encodes the pledge, in unsigned varints:
//
//	number | kind | mirror u64, if the kind says so | witness count | witness... | edge count | gap to each edge...
func (p *Pledge) Append(dst []byte) []byte { return p.Cells.append(p.appendTerms(dst)) }

func (p *Pledge) appendTerms(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, p.Number)
	if p.Mirror == 0 {
		dst = append(dst, byte(p.Kind))
	} else {
		dst = binary.LittleEndian.AppendUint64(append(dst, byte(p.Kind)|hasMirror), uint64(p.Mirror))
	}
	return AppendWitnesses(dst, p.Witnesses)
}

// Read decodes what Append wrote. The result does not alias the input.
func Read(r *wire.Reader) *Pledge {
	p := readTerms(r)
	p.Cells = readCells(r)
	return p
}

func readTerms(r *wire.Reader) *Pledge {
	p := &Pledge{Number: r.Uvarint(), Kind: Kind(r.Byte())}
	if p.Kind&hasMirror != 0 {
		if p.Kind, p.Mirror = p.Kind&^hasMirror, MirrorName(r.Uint64()); p.Mirror == 0 {
			r.Fail()
		}
	}
	if p.Kind > Manifest {
		p.Kind = Anything
		r.Fail()
	}
	p.Witnesses = ReadWitnesses(r)
	return p
}

// AppendWitnesses encodes an ascending list of witnesses.
func AppendWitnesses(dst []byte, ids []wire.NodeID) []byte {
	dst = append(dst, byte(len(ids)))
	for _, id := range ids {
		dst = binary.AppendUvarint(dst, uint64(id))
	}
	return dst
}

// ReadWitnesses decodes what AppendWitnesses wrote. It refuses repeats, which would count twice toward a quorum.
func ReadWitnesses(r *wire.Reader) []wire.NodeID {
	var ids []wire.NodeID
	for i := range r.Int(MaxWitnesses) {
		ids = append(ids, r.NodeID())
		if i > 0 && ids[i] <= ids[i-1] {
			r.Fail()
		}
	}
	return ids
}
