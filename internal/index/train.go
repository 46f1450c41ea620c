package index

import (
	"bytes"
	"cmp"
	"slices"
)

const (
	// A book is trained on a sample of at most this many records and bytes.
	sampleDocs  = 16 << 10
	sampleBytes = 8 << 20
	// A book is handed on until a segment is this many times larger than the one
	// that it was trained for, so it follows the archive at a constant cost a record.
	retrainGrowth = 4
)

type pieceKind int

const (
	phrasePiece pieceKind = iota
	digitsPiece
	idPiece
)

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
		for n = 1; n < len(b) && isLetter(b[n]); {
			n++
		}
		return phrasePiece, n
	}
	for n < len(b) && !isDigit(b[n]) && !startsWord(b[n:]) {
		if b[n] == '"' && (n > 0 && (b[n-1] == ',' || b[n-1] == '{')) {
			n += memberNameLen(b[n+1:])
		}
		n++
	}
	return phrasePiece, n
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

// trainer counts the pieces of a sample of bodies.
type trainer struct {
	pieces lexicon
	counts []uint32 // of each piece
	bytes  int
}

// sampleStride is how many docs to step over between samples.
func sampleStride(docs int) int { return docs/sampleDocs + 1 }

func (t *trainer) add(body, id []byte) {
	if t.bytes += len(body); t.bytes > sampleBytes {
		return
	}
	for len(body) > 0 {
		kind, n := nextPiece(body, id)
		if kind == phrasePiece && n <= maxPhrase {
			i := t.pieces.intern(keyOf(body[:n]))
			if int(i) == len(t.counts) {
				t.counts = append(t.counts, 0)
			}
			t.counts[i]++
		}
		body = body[n:]
	}
}

// book returns the phrases that recur, commonest first, so that those in most
// use have the short codes and share cache lines.
func (t *trainer) book() (b book, phrases int) {
	var kept []uint32
	for piece, count := range t.counts {
		if count > 1 {
			kept = append(kept, uint32(piece))
		}
	}
	slices.SortFunc(kept, func(a, b uint32) int { return cmp.Or(cmp.Compare(t.counts[b], t.counts[a]), cmp.Compare(a, b)) })
	kept = kept[:min(len(kept), maxPhrases)]
	b = make(book, len(kept)*slotBytes)
	for i, piece := range kept {
		text := t.pieces.text(piece)
		b[i*slotBytes+slotBytes-1] = byte(len(text))
		if len(text) < slotBytes {
			copy(b[i*slotBytes:], text)
		} else {
			le.PutUint32(b[i*slotBytes:], uint32(len(b)))
			b = append(b, text...)
		}
	}
	return b, len(kept)
}
