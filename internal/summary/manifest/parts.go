package manifest

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

const (
	// maxParts and maxPartBytes bound what any member can make the others hold, in parts of any release.
	maxParts     = 24
	maxPartBytes = 224 << 10
	// MaxDelta is more than the bytes of any delta.
	MaxDelta   = maxPartBytes + 24*maxParts
	maxRelease = 64
)

// partDigest is SHA-256 cut to 128 bits.
type partDigest = [16]byte

func sumOf(b []byte) partDigest {
	whole := sha256.Sum256(b)
	return partDigest(whole[:])
}

// part is one part of a version. Its bytes are in an array that successive versions share.
type part struct {
	bytes  []byte
	end    *arrayEnd // nil if the array has no room to grow
	digest partDigest
	tag    wire.Tag
}

func newPart(tag wire.Tag, bytes []byte) part {
	return part{bytes: bytes, digest: sumOf(bytes), tag: tag}
}

// content is what a new version has in one part.
type content struct {
	tag   wire.Tag
	bytes []byte
}

// partsOf copies the contents that are not empty, which are in order of tag. It shares what it can with prev.
func partsOf(contents []content, prev *Manifest) []part {
	parts := make([]part, 0, len(prev.parts))
	for _, c := range contents {
		if len(c.bytes) == 0 {
			continue
		}
		p := prev.held(c.tag)
		if kept := sharedLen(c.bytes, p.bytes); kept < max(len(c.bytes), len(p.bytes)) {
			p = p.extend(kept, c.bytes[kept:])
		}
		parts = append(parts, p)
	}
	return parts
}

// digestOf returns what a head signs of its parts: the digest of each one's tag and digest. A member works that out from
// what it holds, so nothing is sent of a part that did not change.
func digestOf(parts []part) partDigest {
	list := make([]byte, 0, maxParts*(binary.MaxVarintLen32+len(partDigest{})))
	for i := range parts {
		list = append(binary.AppendUvarint(list, uint64(parts[i].tag)), parts[i].digest[:]...)
	}
	return sumOf(list)
}

// checkParts returns [wire.ErrMalformed] if parts are out of order or past their limits, and otherwise
// [wire.ErrUnsupported] if one is required and unknown.
func checkParts(parts []part) (err error) {
	total, last := 0, wire.Tag(0)
	for i := range parts {
		tag, size := parts[i].tag, len(parts[i].bytes)
		unit, most, known := shapeOf(tag)
		if total += size; size == 0 || size%unit != 0 || size > unit*most || total > maxPartBytes || i == maxParts || tag <= last || tag&wire.Blob == 0 {
			return wire.ErrMalformed
		}
		if last = tag; !known && tag&wire.Required != 0 {
			err = wire.ErrUnsupported
		}
	}
	return err
}

// find returns a part, or nil if it is empty.
func (m *Manifest) find(tag wire.Tag) *part {
	for i := range m.parts {
		if m.parts[i].tag == tag {
			return &m.parts[i]
		}
	}
	return nil
}

func (m *Manifest) held(tag wire.Tag) part {
	if p := m.find(tag); p != nil {
		return *p
	}
	return part{tag: tag}
}

func (m *Manifest) part(tag wire.Tag) []byte { return m.held(tag).bytes }

func (m *Manifest) samePart(other *Manifest, tag wire.Tag) bool {
	a, b := m.find(tag), other.find(tag)
	return a == b || a != nil && b != nil && a.digest == b.digest
}

// SameButPledges reports whether two versions differ in nothing that a search of a live owner depends on.
func (m *Manifest) SameButPledges(other *Manifest) bool {
	differs := func(a, b *Manifest) bool {
		return slices.ContainsFunc(a.parts, func(p part) bool {
			return p.tag != partPledge && p.tag != partHeld && p.tag != partKeeping && p.tag != partNotes && p.tag != partAbsences && !a.samePart(b, p.tag)
		})
	}
	return m.RanWith() == other.RanWith() && m.signedGaps == other.signedGaps && m.signedLull == other.signedLull &&
		m.Version.Incarnation() == other.Version.Incarnation() &&
		!differs(m, other) && !differs(other, m)
}

// arrayEnd says how much of an array belongs to some version. Only the version that
// moves it forward may write there, so no byte that can be read ever changes.
type arrayEnd struct {
	mu   sync.Mutex
	used int
	hash hash.Hash         // of the bytes used, so that a version hashes only those that it adds
	room [sha256.Size]byte // for its sum
}

func (e *arrayEnd) sum() partDigest { return partDigest(e.hash.Sum(e.room[:0])) }

// extend returns the first kept bytes of p followed by more.
func (p part) extend(kept int, more []byte) part {
	size := kept + len(more)
	if e := p.end; e != nil && size <= cap(p.bytes) {
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.used == kept {
			e.used = size
			e.hash.Write(more)
			return part{append(p.bytes[:kept], more...), e, e.sum(), p.tag}
		}
	}
	if kept < len(p.bytes) || kept < growsFrom {
		return newPart(p.tag, slices.Concat(p.bytes[:kept], more))
	}
	// A part that has grown at its end will grow again.
	bytes, e := append(append(make([]byte, 0, size+kept/2), p.bytes...), more...), &arrayEnd{used: size, hash: sha256.New()}
	e.hash.Write(bytes)
	return part{bytes, e, e.sum(), p.tag}
}

// growsFrom is the size from which a part is worth extending in place.
const growsFrom = 1024
