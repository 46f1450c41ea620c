package index

import (
	"bytes"
	"iter"
	"math/bits"
)

type pieceKind int

const (
	phrasePiece pieceKind = iota
	digitsPiece
	idPiece
	factPiece
	copyPiece
)

// piece is the n bytes of a body from at.
type piece struct {
	kind     pieceKind
	at, n    int
	distance int // of a copy
	fact     int
}

// pieces cuts a body into the pieces that the coder encodes one by one. It looks for copies only if from is not nil,
// and for facts other than the id only if factual is set.
func pieces(body []byte, f *facts, factual bool, from *passages) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		var seen *recent
		if from != nil && len(body) <= maxCopied {
			seen = new(recent)
		}
		var known spellings
		if factual {
			known.start(f)
		}
		for at := 0; at < len(body); {
			p := piece{kind: factPiece, at: at}
			if isDigit(body[at]) || body[at] == ',' {
				p.fact, p.n = known.take(body[at:])
			}
			if p.n == 0 {
				p.kind, p.n = nextPiece(body[at:], f.id)
			}
			if seen != nil && p.kind != idPiece && p.kind != factPiece {
				if n, distance := from.longestCopy(body, at, seen); n >= max(minCopy, p.n+1) {
					p = piece{kind: copyPiece, at: at, n: n, distance: distance}
				}
			}
			if at += p.n; !yield(p) {
				return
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
		v := le.Uint64(b[n:])
		small := v&^byteTops | 0x20*eachByte
		letters := v | (small+(0x80-'a')*eachByte)&^(small+(0x7f-'z')*eachByte)
		if others := byteTops &^ letters; others != 0 {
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
