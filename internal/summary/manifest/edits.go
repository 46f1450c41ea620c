package manifest

import (
	"bytes"
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// edit is one step from a part's old bytes to its new ones. The results of the steps are joined.
//
//	where in the old part | how many bytes to copy from there | length | new bytes
type edit struct {
	from, copied int
	added        []byte
}

const (
	// editSize is the most bytes that an edit takes beside its new ones.
	editSize = 9
	// minCopy is the fewest bytes that are worth an edit of their own.
	minCopy = editSize + 1
)

func (e edit) append(dst []byte) []byte {
	if e.copied+len(e.added) == 0 {
		return dst
	}
	return wire.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(e.from)), uint64(e.copied)), e.added)
}

func readEdit(r *wire.Reader) edit { return edit{r.Int(maxPartBytes), r.Int(maxPartBytes), r.Bytes()} }

// appendEdits appends the edits that make next of old. It copies the start and the end that they share. Between those,
// if they are lists of items of unit bytes, it also copies the runs of items that have moved.
func appendEdits(dst, old, next []byte, unit int) []byte {
	start := sharedLen(next, old)
	end := 0
	for end < min(len(old), len(next))-start && old[len(old)-1-end] == next[len(next)-1-end] {
		end++
	}
	if end < minCopy {
		end = 0
	}
	last := edit{from: len(old) - end, copied: end}
	old, next = old[:len(old)-end], next[:len(next)-end]

	e, done := edit{copied: start}, start
	if width := (minCopy + unit - 1) / unit * unit; unit > 1 && min(len(old), len(next))-start >= 2*width {
		first := (start + unit - 1) / unit * unit
		places := make(map[string]int, (len(old)-first)/unit)
		for at := first; at+width <= len(old); at += unit {
			places[wire.Lent(old[at:at+width])] = at
		}
		for at := first; at+width <= len(next); at += unit {
			if from, found := places[string(next[at:at+width])]; found && at >= done {
				e.added = next[done:at]
				dst, e = e.append(dst), edit{from: from, copied: sharedLen(next[at:], old[from:])}
				done = at + e.copied
			}
		}
	}
	e.added = next[done:]
	return last.append(e.append(dst))
}

// edited returns what some edits make of p, which may be at most room bytes, and whether they copied any of p.
func (p part) edited(edits []byte, room int) (_ part, copies bool, _ error) {
	var e edit
	size, count := 0, 0
	for r := wire.NewReader(edits); r.Len() > 0; count++ {
		e = readEdit(&r)
		if size += e.copied + len(e.added); r.Err() != nil || size > room {
			return p, false, wire.ErrMalformed
		}
		if copies = copies || e.copied > 0; e.from+e.copied > len(p.bytes) {
			return p, false, ErrMissing
		}
	}
	switch {
	case len(edits) > size+editSize: // a relay could otherwise pad what others pass on, at its owner's cost
		return p, false, wire.ErrMalformed
	case count == 1 && e.from == 0:
		return p.extend(e.copied, e.added), copies, nil
	}
	next := make([]byte, 0, size)
	for r := wire.NewReader(edits); r.Len() > 0; {
		e = readEdit(&r)
		next = append(append(next, p.bytes[e.from:][:e.copied]...), e.added...)
	}
	return newPart(p.tag, next), copies, nil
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
