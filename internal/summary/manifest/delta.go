package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/transport/wire"
)

// ErrMissing reports a delta that builds on a version other than the one held.
// Nobody is at fault: ask for one that fits, with [AppendHave].
var ErrMissing = errors.New("the delta does not fit the version held")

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
// A delta has a field for each part that has new bytes at its end, in order of tag.
func Assemble(h *Head, prev *Manifest, delta []byte) (*Manifest, error) {
	m, err := assemble(h, orNothing(prev), delta)
	if err != nil {
		return nil, fmt.Errorf("version %d of member %d: %w", h.Version, h.Owner, err)
	}
	return m, nil
}

func assemble(h *Head, prev *Manifest, delta []byte) (*Manifest, error) {
	var ends [maxParts][]byte
	f := wire.NewFields(delta)
	for last := -1; f.Next(); {
		i := h.find(f.Tag)
		if i <= last || len(f.Blob()) > int(h.parts[i].size) {
			return nil, wire.ErrMalformed
		}
		ends[i], last = f.Blob(), i
	}
	if err := f.Err(); err != nil {
		return nil, err
	}
	m := *prev
	m.Head, m.parts = h, make([]part, len(h.parts))
	for i, ref := range h.parts {
		had, kept := prev.held(ref.tag), int(ref.size)-len(ends[i])
		if was := prev.ref(ref.tag); was.digest == ref.digest && was.size == ref.size {
			m.parts[i] = had
			continue
		}
		if kept > len(had.bytes) {
			return nil, ErrMissing
		}
		var digest partDigest
		if m.parts[i], digest = had.extend(kept, ends[i]); digest == ref.digest {
			continue
		}
		if kept == 0 || h.follows(prev.Head) && len(ends[i]) >= int(ref.added) {
			return nil, fmt.Errorf("part %d: %w", ref.tag/wire.Field, ErrForged)
		}
		return nil, ErrMissing
	}
	return &m, m.decode(prev)
}

func appendEnd(delta []byte, tag wire.Tag, end []byte) []byte {
	if len(end) == 0 {
		return delta
	}
	return wire.AppendBlob(delta, tag, end)
}

// AppendHave describes the version held, which may be nil, for [Manifest.AppendDelta].
// It has a field for each part:
//
//	size | digest (16)
func AppendHave(dst []byte, held *Manifest) []byte {
	for _, ref := range orNothing(held).Head.parts {
		dst = wire.AppendNested(dst, ref.tag, func(b []byte) []byte {
			return append(binary.AppendUvarint(b, uint64(ref.size)), ref.digest[:]...)
		})
	}
	return dst
}

// AppendDelta appends what the writer of have lacks of m.
func (m *Manifest) AppendDelta(dst, have []byte) ([]byte, error) {
	var shared [maxParts]int
	f := wire.NewFields(have)
	for last := wire.Tag(0); f.Next(); last = f.Tag {
		r := wire.NewReader(f.Blob())
		size, theirs := r.Int(maxPartBytes), r.Take(len(partDigest{}))
		if r.Done() != nil || f.Tag <= last {
			f.Fail()
		} else if i := m.find(f.Tag); i >= 0 && size <= len(m.parts[i].bytes) {
			ours := m.Head.parts[i].digest
			if size < len(m.parts[i].bytes) {
				ours = sumOf(m.parts[i].bytes[:size])
			}
			if bytes.Equal(theirs, ours[:]) {
				shared[i] = size
			}
		}
	}
	if err := f.Err(); err != nil {
		return nil, fmt.Errorf("list of parts held: %w", err)
	}
	for i, ref := range m.Head.parts {
		dst = appendEnd(dst, ref.tag, m.parts[i].bytes[shared[i]:])
	}
	return dst, nil
}

// content is what a new version has in one part.
type content struct {
	tag   wire.Tag
	bytes []byte
}

// describe sets h's parts to the given contents, which are in order of tag, and returns the delta from prev.
func (h *Head) describe(prev *Manifest, contents []content) (delta []byte) {
	for _, c := range contents {
		if len(c.bytes) == 0 {
			continue
		}
		had, digest := prev.part(c.tag), prev.ref(c.tag).digest
		added := c.bytes[sharedLen(c.bytes, had):]
		if len(added) > 0 || len(had) != len(c.bytes) {
			digest = sumOf(c.bytes)
		}
		h.parts = append(h.parts, partRef{digest: digest, tag: c.tag, size: uint32(len(c.bytes)), added: uint32(len(added))})
		delta = appendEnd(delta, c.tag, added)
	}
	return delta
}

// sharedLen returns how many bytes a and b start with in common.
func sharedLen(a, b []byte) (n int) {
	if bytes.HasPrefix(a, b) {
		return len(b)
	}
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}
