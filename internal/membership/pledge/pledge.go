// Package pledge describes the most that a node will acknowledge on its own, so
// that a planner can rule it out while it is silent. Package witness makes and
// checks pledges; this one only holds and encodes them.
package pledge

import (
	"crypto/ed25519"
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// MaxWitnesses is the number of witnesses that a pledge names, where that many other members run.
const MaxWitnesses = 6

// MinWitnesses is the fewest with which a node pledges less than anything.
const MinWitnesses = 2

// Kind says what a pledge allows.
type Kind uint8

// The kinds of pledge. The numbers between them are Retired.
const (
	Anything Kind = 0 // every write
	Manifest Kind = 3 // writes that a quorum of witnesses can describe
)

// String names the kind as a planner takes it.
func (k Kind) String() string {
	return [...]string{Anything: "anything", RetiredArea: "anything", RetiredSealed: "sealed", Manifest: "manifest"}[k]
}

// KeepsToManifest reports whether the owner acknowledges no record outside the manifest that its witnesses vouch for.
func (k Kind) KeepsToManifest() bool { return k == Manifest || k == RetiredSealed }

// Pledge is immutable once it is shared.
type Pledge struct {
	// Number rises with each pledge of an owner. See First.
	Number uint64
	Kind   Kind
	// Witnesses are in ascending order. A write quorum of them store the next pledge before it binds.
	Witnesses []wire.NodeID
	// Mirror, unless it is zero, names a mirror that stores each write before it is acknowledged. Planners may ask it.
	Mirror MirrorName
	// Paired says that the node and that mirror keep a register, so that either may lead the archive. Only the owner and
	// its witnesses know this: no manifest has it.
	Paired bool
	area   edges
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

// Append encodes the pledge, in unsigned varints:
//
//	number | kind | mirror u64, if the kind says so | witness count | witness... | edge count | gap to each edge...
func (p *Pledge) Append(dst []byte) []byte { return p.area.append(p.appendTerms(dst)) }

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
	p.area = readEdges(r)
	return p
}

// Part encodes the pledge for a manifest, or gives nil for no pledge. That part is a list of entries, of which the last counts:
//
//	number | kind and mirror | witnesses | length | the edges gained or lost since the entry before
//
// Only release 0.3.0 and earlier write more than one.
func (p *Pledge) Part() []byte {
	if p == nil {
		return nil
	}
	return wire.AppendBytes(p.appendTerms(nil), p.area.append(nil))
}

// ReadPart decodes a Part, to the end of the input.
func ReadPart(r *wire.Reader) (p *Pledge) {
	var changed edges
	for r.Len() > 0 {
		p = readTerms(r)
		change := wire.NewReader(r.Bytes())
		if changed = append(changed, readEdges(&change)...); change.Done() != nil {
			r.Fail()
		}
	}
	if p != nil {
		p.area = changed.unpaired()
	}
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
