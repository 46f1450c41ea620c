package index

import "math/bits"

const (
	// minCopy is about the length from which a copy is shorter than its pieces' codes.
	minCopy = 8
	// maxPassages is the most bytes of passages in a book.
	maxPassages = 1<<16 - 1
	// copyTries is how many places in the passages that start alike are compared.
	copyTries = 16
)

// passages is an index of a book's passages, for finding the longest run of them that matches part of a body.
type passages struct {
	text   []byte
	last   [1 << 14]uint16 // by the hash of minCopy bytes: the last offset in text with that hash, plus 1
	before []uint16        // by offset: the previous offset with the same hash, plus 1
}

// recent is, by the same hash, where a piece of the body itself last started, plus 1.
type recent [1 << 10]uint32

func copyHash(b []byte) uint64 { return le.Uint64(b) * mixer >> 48 }

func indexPassages(text []byte) *passages {
	if len(text) == 0 {
		return nil
	}
	p := &passages{text: text, before: make([]uint16, len(text))}
	for at := range len(text) - minCopy + 1 {
		last := &p.last[copyHash(text[at:])%uint64(len(p.last))]
		p.before[at], *last = *last, uint16(at+1)
	}
	return p
}

// longestCopy returns the longest match that it finds for the start of body[at:], earlier in the body or in the
// passages.
func (p *passages) longestCopy(body []byte, at int, seen *recent) (n, distance int) {
	rest := body[at:]
	if len(rest) < minCopy {
		return 0, 0
	}
	hash := copyHash(rest)
	own := &seen[hash%uint64(len(seen))]
	if from := int(*own) - 1; from >= 0 {
		n, distance = commonLen(body[from:at], rest), at-from
	}
	*own = uint32(at + 1)
	next := p.last[hash%uint64(len(p.last))]
	for try := 0; try < copyTries && next != 0; try++ {
		text := p.text[next-1:]
		if n < min(len(text), len(rest)) && text[n] == rest[n] {
			if same := commonLen(text, rest); same > n {
				n, distance = same, at+len(text)
			}
		}
		next = p.before[next-1]
	}
	return n, distance
}

// commonLen is how many bytes a and b both start with.
func commonLen(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; most-n >= 8; n += 8 {
		if differ := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}
