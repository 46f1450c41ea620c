package manifest

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"
	"slices"
	"sync"

	"tidewater/internal/transport/wire"
)

const (
	// maxParts and maxPartBytes bound what any member can make the others hold, in parts of any release.
	maxParts     = 24
	maxPartBytes = 224 << 10
	// MaxDelta is more than the bytes of any delta.
	MaxDelta   = maxPartBytes + 10*maxParts
	maxRelease = 64
)

// partDigest is SHA-256 cut to 128 bits.
type partDigest = [16]byte

func sumOf(b []byte) partDigest {
	whole := sha256.Sum256(b)
	return partDigest(whole[:])
}

// partRef describes one part of a version. The zero partRef stands for an empty part.
type partRef struct {
	digest partDigest
	tag    wire.Tag
	size   uint32
	added  uint32 // how many of the last bytes the version before did not have
}

func (h *Head) appendParts(dst []byte) []byte {
	for _, p := range h.parts {
		for _, n := range [...]uint32{uint32(p.tag), p.size, p.added} {
			dst = binary.AppendUvarint(dst, uint64(n))
		}
		dst = append(dst, p.digest[:]...)
	}
	return dst
}

// readParts returns [wire.ErrUnsupported] if a part is required and unknown.
func (h *Head) readParts(list []byte) (err error) {
	r, total, last := wire.NewReader(list), 0, wire.Tag(0)
	h.parts = make([]partRef, 0, len(list)/(3+len(partDigest{})))
	for r.Len() > 0 {
		p := partRef{tag: wire.Tag(r.Int(math.MaxInt32))}
		unit, most, known := shapeOf(p.tag)
		size := r.Int(unit * most)
		p.size, p.added = uint32(size), uint32(r.Int(size))
		copy(p.digest[:], r.Take(len(p.digest)))
		if total += size; size == 0 || size%unit != 0 || total > maxPartBytes || len(h.parts) == maxParts || p.tag <= last || p.tag&wire.Blob == 0 {
			r.Fail()
		}
		if !known && p.tag&wire.Required != 0 {
			err = wire.ErrUnsupported
		}
		h.parts, last = append(h.parts, p), p.tag
	}
	return cmp.Or(r.Err(), err)
}

// find returns the index of a part, or -1 if it is empty.
func (h *Head) find(tag wire.Tag) int {
	for i := range h.parts {
		if h.parts[i].tag == tag {
			return i
		}
	}
	return -1
}

func (h *Head) ref(tag wire.Tag) partRef {
	if i := h.find(tag); i >= 0 {
		return h.parts[i]
	}
	return partRef{}
}

func (m *Manifest) samePart(other *Manifest, tag wire.Tag) bool {
	a, b := m.ref(tag), other.ref(tag)
	return a.digest == b.digest && a.size == b.size
}

// SameButPledges reports whether two versions differ in nothing that a search of a live owner depends on.
func (m *Manifest) SameButPledges(other *Manifest) bool {
	differs := func(a, b *Manifest) bool {
		return slices.ContainsFunc(a.Head.parts, func(p partRef) bool {
			return p.tag != partPledge && p.tag != partHeld && !a.samePart(b, p.tag)
		})
	}
	return m.Roster == other.Roster && m.signedGaps == other.signedGaps && m.signedLull == other.signedLull &&
		m.Version.Incarnation() == other.Version.Incarnation() &&
		!differs(m, other) && !differs(other, m)
}

func (m *Manifest) held(tag wire.Tag) part {
	if i := m.find(tag); i >= 0 {
		return m.parts[i]
	}
	return part{}
}

func (m *Manifest) part(tag wire.Tag) []byte { return m.held(tag).bytes }

// part is the bytes of a part, in an array that successive versions share.
type part struct {
	bytes []byte
	end   *arrayEnd // nil if the array has no room to grow
}

// arrayEnd says how much of an array belongs to some version. Only the version that
// moves it forward may write there, so no byte that can be read ever changes.
type arrayEnd struct {
	mu   sync.Mutex
	used int
	hash hash.Hash // of the bytes used, so that a version hashes only those that it adds
}

// extend returns the first kept bytes of p followed by more, and their digest.
func (p part) extend(kept int, more []byte) (part, partDigest) {
	var sum [sha256.Size]byte
	size := kept + len(more)
	if e := p.end; e != nil && size <= cap(p.bytes) {
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.used == kept {
			e.used = size
			e.hash.Write(more)
			return part{append(p.bytes[:kept], more...), e}, partDigest(e.hash.Sum(sum[:0]))
		}
	}
	if kept < len(p.bytes) || kept < growsFrom {
		bytes := slices.Concat(p.bytes[:kept], more)
		return part{bytes: bytes}, sumOf(bytes)
	}
	// A part that has grown at its end will grow again.
	next := part{append(append(make([]byte, 0, size+kept/2), p.bytes...), more...), &arrayEnd{used: size, hash: sha256.New()}}
	next.end.hash.Write(next.bytes)
	return next, partDigest(next.end.hash.Sum(sum[:0]))
}

// growsFrom is the size from which a part is worth extending in place.
const growsFrom = 1024
