package index

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"

	"tidewater/internal/base/wire"
)

// idSpelling stores ids in few bytes. Most ids of an archive start with one stem, and go on in a small alphabet.
//
//	in the book:  | length, stem | length, alphabet |
//	an id:        | characters after the stem u8 | their numbers in the alphabet, in as few bits as it allows |
//	any other:    | 255 | length, id |
type idSpelling struct {
	stem, alphabet []byte
	width          uint
	near           [48]byte   // has the stem and the alphabet if they fit, which spares each search a cache miss
	numbers        [256]uint8 // one more than the number of each character, or 0
}

const otherID = 255

func newIDSpelling(stem, alphabet []byte) *idSpelling {
	s := &idSpelling{width: uint(bits.Len(uint(max(len(alphabet), 1) - 1)))}
	both := append(append(s.near[:0], stem...), alphabet...)
	s.stem, s.alphabet = both[:len(stem)], both[len(stem):]
	for i, c := range alphabet {
		s.numbers[c] = uint8(i + 1)
	}
	return s
}

func readIDSpelling(b []byte) (_ *idSpelling, rest []byte) {
	stem, b := field(b)
	alphabet, b := field(b)
	return newIDSpelling(stem, alphabet), b
}

// appendIDSpelling chooses a spelling for some ids. The stem ends with no digit, since serial numbers go on growing.
func appendIDSpelling(dst []byte, ids iter.Seq[[]byte]) []byte {
	const mostCharacters = 128
	all := slices.Collect(ids)
	var stem []byte
	for i, id := range all {
		if i == 0 {
			stem = id
		}
		stem = stem[:commonLen(stem, id)]
	}
	stem = bytes.TrimRight(stem, "0123456789")
	alphabet := []byte("0123456789")
	for _, id := range all {
		for _, c := range id[len(stem):] {
			if len(alphabet) < mostCharacters && bytes.IndexByte(alphabet, c) < 0 {
				alphabet = append(alphabet, c)
			}
		}
	}
	return wire.AppendBytes(wire.AppendBytes(dst, stem), alphabet)
}

// append stores an id. A nil spelling stores it after its length, as earlier formats do.
func (s *idSpelling) append(dst, id []byte) []byte {
	if s == nil {
		return wire.AppendBytes(dst, id)
	}
	rest, ok := bytes.CutPrefix(id, s.stem)
	if !ok || len(rest) >= otherID || slices.ContainsFunc(rest, func(c byte) bool { return s.numbers[c] == 0 }) {
		return wire.AppendBytes(append(dst, otherID), id)
	}
	w := bitWriter{bytes: append(dst, byte(len(rest)))}
	for _, c := range rest {
		w.put(uint64(s.numbers[c]-1), s.width)
	}
	return w.finish()
}

// skip returns what follows the id at the front of b.
func (s *idSpelling) skip(b []byte) (rest []byte) {
	if s != nil && b[0] != otherID {
		return b[1+(uint(b[0])*s.width+7)/8:]
	}
	return s.readOther(b, new([]byte))
}

func (s *idSpelling) readOther(b []byte, id *[]byte) (rest []byte) {
	*id, rest = field(b[bit(s != nil):])
	return rest
}

// read returns the id at the front of b, which it may build in buf.
func (s *idSpelling) read(b []byte, buf *[]byte) (id []byte) {
	if s == nil || b[0] == otherID {
		s.readOther(b, &id)
		return id
	}
	id = append((*buf)[:0], s.stem...)
	pending, held, next := uint(0), uint(0), 1
	for range b[0] {
		if held < s.width {
			pending, held, next = pending|uint(b[next])<<held, held+8, next+1
		}
		id, pending, held = append(id, s.alphabet[pending&(1<<s.width-1)]), pending>>s.width, held-s.width
	}
	*buf = id
	return id
}
