package link

import (
	"crypto/subtle"
	"slices"
	"sync"
)

const (
	// maxPiece is the most of a body that one datagram holds, however wide the path.
	maxPiece = 16 << 10
	// groupSize is the most pieces that share a parity in a short body. A long one has a parity for each longGroupSize, and two more.
	groupSize, longGroupSize = 4, 16
	// maxPieces leaves room in a set for the parities.
	maxPieces = setSize * groupSize / (groupSize + 1)
)

// cut says how a body is divided into pieces: all have one size, but the last may be shorter. They are dealt in turn into groups,
// and may be followed by one more piece for each group: the exclusive or of its pieces, called its parity.
// With the parities, a receiver can do without any one piece of each group.
type cut struct {
	length, size int
}

// cutInto returns the cut with the fewest pieces of at most room bytes.
func cutInto(length, room int) cut {
	if length <= room {
		return cut{length: length, size: length}
	}
	return cut{length: length, size: divideUp(length, divideUp(length, room))}
}

func divideUp(a, b int) int { return (a + b - 1) / b }

func (c cut) whole() bool { return c.size == c.length }

func (c cut) groups() int {
	return min(divideUp(c.count(), groupSize), 2+c.count()/longGroupSize)
}

func (c cut) count() int {
	if c.whole() {
		return 1
	}
	return divideUp(c.length, c.size)
}

// appendPiece appends a piece or a parity, padded with zeros to the size.
func (c cut) appendPiece(dst, body []byte, index int) []byte {
	piece := func(i int) []byte { return body[i*c.size : min((i+1)*c.size, c.length)] }
	count := c.count()
	if index < count {
		return append(append(dst, piece(index)...), make([]byte, c.size-len(piece(index)))...)
	}
	dst = append(dst, make([]byte, c.size)...)
	parity := dst[len(dst)-c.size:]
	for i := index - count; i < count; i += c.groups() {
		subtle.XORBytes(parity, parity, piece(i))
	}
	return dst
}

// draft is a body of which some pieces have come.
type draft struct {
	cut
	got    set
	pieces []byte // with room for the parities
}

var spareDrafts = sync.Pool{New: func() any { return new(draft) }}

func newDraft() *draft { return spareDrafts.Get().(*draft) }

// release ends the use of a draft, which may be nil, and of the body that it has returned.
func (d *draft) release() {
	if d != nil {
		d.cut = cut{}
		spareDrafts.Put(d)
	}
}

// add takes a piece, and returns the body if that is now whole. A piece of another cut begins it anew, since a path can narrow.
func (d *draft) add(c cut, index int, piece []byte) []byte {
	count, groups := c.count(), c.groups()
	if d.cut != c {
		room := (count + groups) * c.size
		*d = draft{cut: c, pieces: slices.Grow(d.pieces[:0], room)[:room]}
	}
	copy(d.piece(index), piece)
	if d.got.add(index); d.got.count() < count {
		return nil
	}
	spent := d.got // loses each parity that a missing piece needs
	for i := range count {
		if parity := count + i%groups; !d.got.has(i) {
			if !spent.has(parity) {
				return nil
			}
			spent.remove(parity)
		}
	}
	for i := range count {
		if !d.got.has(i) {
			d.restore(i)
		}
	}
	return d.pieces[:c.length]
}

func (d *draft) piece(i int) []byte { return d.pieces[i*d.size:][:d.size] }

// restore makes a piece from the rest of its group.
func (d *draft) restore(index int) {
	count, groups, missing := d.count(), d.groups(), d.piece(index)
	copy(missing, d.piece(count+index%groups))
	for i := index % groups; i < count; i += groups {
		if i != index {
			subtle.XORBytes(missing, missing, d.piece(i))
		}
	}
}

// label names a request or a reply on its connection.
type label struct {
	number uint64
	reply  bool
}

// maxUnfinished is how many drafts a peer can make one connection hold unasked.
const maxUnfinished = 4

// unfinished holds those drafts, oldest first.
type unfinished []labelledDraft

type labelledDraft struct {
	label
	*draft
}

// of returns the draft with a label. A new one may displace the oldest.
func (u *unfinished) of(l label) *draft {
	for _, d := range *u {
		if d.label == l {
			return d.draft
		}
	}
	if len(*u) == maxUnfinished {
		u.drop((*u)[0].label)
	}
	d := newDraft()
	*u = append(*u, labelledDraft{l, d})
	return d
}

func (u *unfinished) drop(l label) {
	*u = slices.DeleteFunc(*u, func(d labelledDraft) bool { return d.label == l })
}
