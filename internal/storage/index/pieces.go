package index

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
)

type pieceKind uint8

const (
	phrasePiece pieceKind = iota
	digitsPiece
	idPiece
	factPiece
	copyPiece
)

// piece is the n bytes of a body from at.
type piece struct {
	kind  pieceKind
	at, n int32
	// value is the number of a fact, the distance of a copy, or, once it has been looked up, the number of a phrase or -1.
	value int32
}

// cutter cuts a body into the pieces that the coder encodes one by one.
type cutter struct {
	body, id []byte
	at       int
	from     *passages
	seen     *recent
	known    spellings
}

// start has c look for copies only if from is not nil, and for facts other than the id only if factual is set.
func (c *cutter) start(body []byte, f *facts, factual bool, from *passages) {
	if c.body, c.id, c.at, c.from, c.known = body, f.id, 0, nil, (spellings{}); from != nil && len(body) <= maxCopied {
		if c.seen == nil {
			c.seen = new(recent)
		}
		c.from, *c.seen = from, recent{}
	}
	if factual {
		c.known.start(f)
	}
}

func (c *cutter) more() bool { return c.at < len(c.body) }

// appendPieces appends up to so many more.
func (c *cutter) appendPieces(dst []piece, most int) []piece {
	most = min(most, len(c.body)-c.at)
	body, at, cut, pieces := c.body, c.at, len(dst), slices.Grow(dst, most)[:len(dst)+most]
	onlyWords := c.from == nil && (len(c.id) == 0 || c.id[0] != ' ') // start with a space and a letter
	for ; cut < len(pieces) && at < len(body); cut++ {
		if onlyWords && at+1+slotBytes <= len(body) && body[at] == ' ' {
			b := (*[slotBytes]byte)(body[at+1:])
			if n := bytesBefore(nonLetters(le.Uint64(b[:])), nonLetters(le.Uint64(b[8:]))); n%slotBytes != 0 {
				pieces[cut] = piece{phrasePiece, int32(at), int32(1 + n), 0}
				at += 1 + n
				continue
			}
		}
		kind, n, value := factPiece, 0, 0
		if isDigit(body[at]) || body[at] == ',' {
			value, n = c.known.take(body[at:])
		}
		if n == 0 {
			kind, n = nextPiece(body[at:], c.id)
		}
		if c.from != nil && kind != idPiece && kind != factPiece {
			if same, distance := c.from.longestCopy(body, at, c.seen); same >= max(minCopy, n+1) {
				kind, n, value = copyPiece, same, distance
			}
		}
		pieces[cut] = piece{kind, int32(at), int32(n), int32(value)}
		at += n
	}
	c.at = at
	return pieces[:cut]
}

// nonLetters has the top bit of each of eight bytes that is no letter.
func nonLetters(v uint64) uint64 {
	small := v&^byteTops | 0x20*eachByte
	return byteTops &^ (v | (small+(0x80-'a')*eachByte)&^(small+(0x7f-'z')*eachByte))
}

// pieces yields all that a cutter makes of a body.
func pieces(body []byte, f *facts, factual bool, from *passages) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		var c cutter
		var room [64]piece
		for c.start(body, f, factual, from); c.more(); {
			for _, p := range c.appendPieces(room[:0], len(room)) {
				if !yield(p) {
					return
				}
			}
		}
	}
}

func isDigit(c byte) bool  { return c-'0' < 10 }
func isLetter(c byte) bool { return (c|0x20)-'a' < 26 || c >= 0x80 }

// nextPiece cuts the next piece off a body: the record's id, a run of digits, a
// word with the space before it, or the punctuation and member names up to the
// next value. Any cut is lossless; these make pieces that recur.
func nextPiece(b, id []byte) (kind pieceKind, n int) {
	switch {
	case len(id) > 2 && b[0] == id[0] && bytes.HasPrefix(b, id):
		return idPiece, len(id)
	case isDigit(b[0]):
		for n = 1; n < len(b) && isDigit(b[n]); {
			n++
		}
		return digitsPiece, n
	case startsWord(b):
		return phrasePiece, 1 + lettersLen(b[1:])
	}
	for n < len(b) && !isDigit(b[n]) && !startsWord(b[n:]) {
		if b[n] == '"' && (n > 0 && (b[n-1] == ',' || b[n-1] == '{')) {
			n += memberNameLen(b[n+1:])
		}
		n++
	}
	return phrasePiece, n
}

// lettersLen is the length of the run of letters that b starts with. It takes
// eight at a time, since a loop that ends with each word is mispredicted.
func lettersLen(b []byte) (n int) {
	for ; len(b)-n >= 8; n += 8 {
		if others := nonLetters(le.Uint64(b[n:])); others != 0 {
			return n + bits.TrailingZeros64(others)/8
		}
	}
	for n < len(b) && isLetter(b[n]) {
		n++
	}
	return n
}

func startsWord(b []byte) bool {
	return isLetter(b[0]) || b[0] == ' ' && len(b) > 1 && isLetter(b[1])
}

// memberNameLen is the length up to and with the next quote, if a colon follows it, or else 0.
func memberNameLen(b []byte) int {
	if end := bytes.IndexByte(b, '"') + 1; end > 0 && end < len(b) && b[end] == ':' {
		return end
	}
	return 0
}
