package manifest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest/released"
)

// ErrMissing reports a delta or a head that builds on a version other than the one held.
// Nobody is at fault: ask for one that fits, with [AppendHave].
var ErrMissing = errors.New("it does not fit the version held")

// nothing stands for the version before the first.
var nothing = &Manifest{Head: &Head{}}

func orNothing(m *Manifest) *Manifest {
	if m == nil {
		return nothing
	}
	return m
}

// Assemble makes the manifest of a verified head from an older version, which
// may be nil, and a delta, which may be empty. It copies from the delta and
// shares memory with prev. An error other than [ErrMissing] means a bad sender.
//
// A delta says which parts there are, so one that copies nothing fits whatever is held. Numbers are varints.
//
//	a bit for the number of each part that is the same as before | for each other, in order of tag: tag | length | edits
func Assemble(h *Head, prev *Manifest, delta []byte) (*Manifest, error) {
	m, err := assemble(h, orNothing(prev), delta)
	if err != nil {
		return nil, fmt.Errorf("version %d of member %d: %w", h.Version, h.Owner, err)
	}
	return m, nil
}

func assemble(h *Head, prev *Manifest, delta []byte) (*Manifest, error) {
	apply := applyDelta
	if h.form == releasedForm {
		apply = applyReleased
	}
	parts, err := apply(h, prev, delta)
	if err != nil {
		return nil, err
	}
	return prev.next(h, parts)
}

// next returns the manifest of a head and its parts, which shares what it can with m.
func (m *Manifest) next(h *Head, parts []part) (*Manifest, error) {
	err := checkParts(parts)
	if errors.Is(err, wire.ErrMalformed) {
		return nil, err
	}
	next := *m
	next.Head, next.parts = h, parts
	if err != nil {
		next.Head = new(*h) // h may be shared already
		next.later = true
	}
	return &next, next.decode(m)
}

// bitOf returns the bit that stands for a part in a delta. A part with too high a number has none, and is always edited.
func bitOf(tag wire.Tag) uint64 { return 1 << (tag / wire.Field) }

// applyDelta returns the parts that a delta makes of prev's, if they are those that h signs.
func applyDelta(h *Head, prev *Manifest, delta []byte) ([]part, error) {
	r := wire.NewReader(delta)
	same := r.Uvarint()
	parts, found := make([]part, 0, 2*maxParts), uint64(0)
	for i := range prev.parts {
		if bit := bitOf(prev.parts[i].tag); same&bit != 0 {
			parts, found = append(parts, prev.parts[i]), found|bit
		}
	}
	if found != same {
		return nil, ErrMissing
	}
	room, usesPrev := maxPartBytes, same != 0
	for r.Len() > 0 && len(parts) < cap(parts) {
		p, copies, err := prev.held(wire.Tag(r.Int(math.MaxInt32))).edited(r.Bytes(), room)
		if err != nil {
			return nil, err
		}
		at, _ := slices.BinarySearchFunc(parts, p.tag, func(p part, tag wire.Tag) int { return cmp.Compare(p.tag, tag) })
		parts, room, usesPrev = slices.Insert(parts, at, p), room-len(p.bytes), usesPrev || copies
	}
	switch {
	case len(delta) == 0:
		return nil, ErrMissing
	case r.Done() != nil:
		return nil, wire.ErrMalformed
	case digestOf(parts) == h.partsDigest:
		return slices.Concat(parts), nil
	case usesPrev:
		return nil, ErrMissing
	}
	return nil, fmt.Errorf("its parts: %w", ErrForged)
}

// AppendSince appends the delta from base, which may be nil or any manifest of the same owner.
func (m *Manifest) AppendSince(dst []byte, base *Manifest) []byte {
	var held [maxParts][]byte
	for i := range m.parts {
		held[i] = orNothing(base).part(m.parts[i].tag)
	}
	return m.appendDelta(dst, &held)
}

// appendDelta appends the delta for a receiver that has the given bytes in place of each part.
func (m *Manifest) appendDelta(dst []byte, held *[maxParts][]byte) []byte {
	if m.form == releasedForm {
		for i, p := range m.parts {
			dst = released.AppendEnd(dst, p.tag, p.bytes[sharedLen(p.bytes, held[i]):])
		}
		return dst
	}
	var same uint64
	for i, p := range m.parts {
		if bytes.Equal(p.bytes, held[i]) {
			same |= bitOf(p.tag)
		}
	}
	dst = binary.AppendUvarint(dst, same)
	for i, p := range m.parts {
		if same&bitOf(p.tag) == 0 {
			unit, _, _ := shapeOf(p.tag)
			dst = wire.AppendNested(dst, p.tag, func(b []byte) []byte { return appendEdits(b, held[i], p.bytes, unit) })
		}
	}
	return dst
}

// AppendHave describes the version held, which may be nil, for [Manifest.AppendDelta].
// It has a field for each part:
//
//	size | digest (16)
func AppendHave(dst []byte, held *Manifest) []byte {
	for _, p := range orNothing(held).parts {
		dst = wire.AppendNested(dst, p.tag, func(b []byte) []byte {
			return append(binary.AppendUvarint(b, uint64(len(p.bytes))), p.digest[:]...)
		})
	}
	return dst
}

// AppendDelta appends what the writer of have lacks of m.
func (m *Manifest) AppendDelta(dst, have []byte) ([]byte, error) {
	var held [maxParts][]byte
	f := wire.NewFields(have)
	for last := wire.Tag(0); f.Next(); last = f.Tag {
		r := wire.NewReader(f.Blob())
		size, theirs := r.Int(maxPartBytes), r.Take(len(partDigest{}))
		i := slices.IndexFunc(m.parts, func(p part) bool { return p.tag == f.Tag })
		if r.Done() != nil || f.Tag <= last {
			f.Fail()
		} else if i >= 0 && size <= len(m.parts[i].bytes) {
			ours := m.parts[i].digest
			if size < len(m.parts[i].bytes) {
				ours = sumOf(m.parts[i].bytes[:size])
			}
			if bytes.Equal(theirs, ours[:]) {
				held[i] = m.parts[i].bytes[:size]
			}
		}
	}
	if err := f.Err(); err != nil {
		return nil, fmt.Errorf("list of parts held: %w", err)
	}
	return m.appendDelta(dst, &held), nil
}
