package version

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"tidewater/internal/transport/wire"
)

// maxPartBytes bounds all parts together.
const maxPartBytes = 224 << 10

// ErrMissing reports a delta that does not turn the parts held into those of a head. Its sender may only have had other parts in mind.
var ErrMissing = errors.New("the delta does not fit the version held")

type part struct {
	bytes  []byte
	digest Digest
}

// Parts are those of a manifest that are not empty, by tag. They are immutable.
type Parts map[wire.Tag]part

func sum(b []byte) Digest {
	whole := sha256.Sum256(b)
	return Digest(whole[:])
}

// With returns the parts with one of them replaced.
func (p Parts) With(tag wire.Tag, b []byte) Parts {
	next := Parts{}
	maps.Copy(next, p)
	if next[tag] = (part{b, sum(b)}); len(b) == 0 {
		delete(next, tag)
	}
	return next
}

// Digest returns what a head says of the parts: the digest of each one's tag and digest, in order of tag.
func (p Parts) Digest() Digest {
	var list []byte
	for _, tag := range slices.Sorted(maps.Keys(p)) {
		d := p[tag].digest
		list = append(binary.AppendUvarint(list, uint64(tag)), d[:]...)
	}
	return sum(list)
}

// AppendDelta appends a field for each part that differs from before. A field is edits, whose results are joined. Numbers are varints.
//
//	where in the old part | how many bytes to copy from there | length | new bytes
//
// With a unit above 0, it looks for items of that size that have moved. Otherwise it copies only the start of a part.
func (p Parts) AppendDelta(dst []byte, before Parts, unit int) []byte {
	all := Parts{}
	maps.Copy(all, before)
	maps.Copy(all, p)
	for _, tag := range slices.Sorted(maps.Keys(all)) {
		if before[tag].digest != p[tag].digest {
			dst = wire.AppendBytes(binary.AppendUvarint(dst, uint64(tag)), edits(before[tag].bytes, p[tag].bytes, unit))
		}
	}
	return dst
}

func edits(old, next []byte, unit int) (dst []byte) {
	items := map[string]int{}
	for at := 0; unit > 0 && at+unit <= len(old); at += unit {
		items[string(old[at:at+unit])] = at
	}
	for from := 0; len(next) > 0; {
		same := 0
		for same < min(len(next), len(old)-from) && next[same] == old[from+same] {
			same++
		}
		if unit > 0 && len(next)%unit == 0 {
			same -= same % unit
		}
		dst, next = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(from)), uint64(same)), next[same:]
		added := len(next)
		for at := 0; unit > 0 && at+unit <= len(next) && added == len(next); at += unit {
			if moved, found := items[string(next[at:at+unit])]; found {
				from, added = moved, at
			}
		}
		dst, next = wire.AppendBytes(dst, next[:added]), next[added:]
	}
	return dst
}

// Apply returns the parts that a delta makes of p, if they are those of a head.
func (p Parts) Apply(delta []byte, h *Head) (Parts, error) {
	r, room := wire.NewReader(delta), maxPartBytes
	for last := -1; r.Len() > 0 && r.Err() == nil; {
		tag := r.Int(1 << 10)
		old, list := p[wire.Tag(tag)].bytes, wire.NewReader(r.Bytes())
		var next bytes.Buffer
		for list.Len() > 0 && list.Err() == nil {
			from, n := list.Int(maxPartBytes), list.Int(max(room-next.Len(), 0))
			if from+n > len(old) {
				return nil, ErrMissing
			}
			next.Write(old[from:][:n])
			next.Write(list.Bytes())
		}
		if room -= next.Len(); list.Err() != nil || tag <= last || room < 0 {
			r.Fail()
		}
		p, last = p.With(wire.Tag(tag), next.Bytes()), tag
	}
	if err := r.Err(); err != nil {
		return nil, err
	}
	if p.Digest() != h.Parts {
		return nil, ErrMissing
	}
	return p, nil
}
