package index

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// Each body is compressed on its own against a phrase book of common words and
// runs of JSON structure. Reading a winner then costs a few dozen short copies,
// not a block of its neighbours, and a merge copies bodies as they are.
//
//	book:  | slot × phrases | text of the long phrases |
//	slot:  | text, up to 15 bytes | length u8 |   or   | offset u32 | 0 × 11 | length u8 |
//
// A coded body is a run of these codes:
const (
	codePair    = 0   // +0..99: two digits
	codeDigit   = 100 // +0..9: one digit
	codeID      = 110 // the record's id
	codeRaw     = 111 // a uvarint length and that many bytes follow
	codeLetters = 112 // +0..11: a space and 1 to 12 small letters, which follow in 5 bits each
	codeHot     = 124 // +0..51: one of the first phrases
	codeCold    = 176 // +0..79: with the next byte, one of the others

	maxLetters = codeHot - codeLetters
	hotPhrases = codeCold - codeHot
	maxPhrases = hotPhrases + (256-codeCold)*256
	slotBytes  = 16
	maxPhrase  = 255
)

type book []byte

func (b book) phrase(i int) []byte {
	slot := b[i*slotBytes:][:slotBytes]
	n := int(slot[slotBytes-1])
	if n < slotBytes {
		return slot[:n]
	}
	return b[le.Uint32(slot):][:n]
}

// appendPhrase copies a short phrase's whole slot, so that nothing branches on
// its length and the cache misses of successive phrases overlap.
func (b book) appendPhrase(dst []byte, i int) []byte {
	slot := (*[slotBytes]byte)(b[i*slotBytes:])
	n := int(slot[slotBytes-1])
	if n >= slotBytes || cap(dst)-len(dst) < slotBytes {
		return append(dst, b.phrase(i)...)
	}
	*(*[slotBytes]byte)(dst[len(dst):cap(dst)]) = *slot
	return dst[:len(dst)+n]
}

func (b book) decode(dst, coded, id []byte) []byte {
	dst = slices.Grow(dst, 4*len(coded))
	for len(coded) > 0 {
		code := int(coded[0])
		coded = coded[1:]
		switch {
		case code >= codeCold:
			dst = b.appendPhrase(dst, hotPhrases+(code-codeCold)<<8+int(coded[0]))
			coded = coded[1:]
		case code >= codeHot:
			dst = b.appendPhrase(dst, code-codeHot)
		case code < codeDigit:
			dst = append(dst, byte('0'+code/10), byte('0'+code%10))
		case code < codeID:
			dst = append(dst, byte('0'+code-codeDigit))
		case code == codeID:
			dst = append(dst, id...)
		case code == codeRaw:
			var raw []byte
			raw, coded = field(coded)
			dst = append(dst, raw...)
		default:
			dst, coded = unpackLetters(dst, coded, code-codeLetters+1)
		}
	}
	return dst
}

func unpackLetters(dst, coded []byte, n int) (_, rest []byte) {
	var packed [8]byte
	size := (5*n + 7) / 8
	copy(packed[:], coded[:size])
	dst = append(dst, ' ')
	for letters := le.Uint64(packed[:]); n > 0; n, letters = n-1, letters>>5 {
		dst = append(dst, 'a'+byte(letters%32))
	}
	return dst, coded[size:]
}

// coder compresses bodies against a book.
type coder struct {
	book  book
	slots [1 << 16]uint16 // an open hash table of phrase+1, under a third full
}

func newCoder(b book, phrases int) *coder {
	c := &coder{book: b}
	for i := range phrases {
		*c.slot(b.phrase(i)) = uint16(i + 1)
	}
	return c
}

// slot returns the slot that holds piece, or the free one where it belongs.
func (c *coder) slot(piece []byte) *uint16 {
	at := uint16(xxh3.Hash(piece))
	for c.slots[at] != 0 && !bytes.Equal(c.book.phrase(int(c.slots[at])-1), piece) {
		at++
	}
	return &c.slots[at]
}

func (c *coder) encode(dst, body, id []byte) []byte {
	for len(body) > 0 {
		kind, n := nextPiece(body, id)
		piece := body[:n]
		body = body[n:]
		switch kind {
		case idPiece:
			dst = append(dst, codeID)
		case digitsPiece:
			for ; len(piece) >= 2; piece = piece[2:] {
				dst = append(dst, codePair+(piece[0]-'0')*10+piece[1]-'0')
			}
			if len(piece) == 1 {
				dst = append(dst, codeDigit+piece[0]-'0')
			}
		case phrasePiece:
			switch i := int(*c.slot(piece)) - 1; {
			case i < 0:
				dst = appendUnknown(dst, piece)
			case i < hotPhrases:
				dst = append(dst, codeHot+byte(i))
			default:
				dst = append(dst, codeCold+byte((i-hotPhrases)>>8), byte(i-hotPhrases))
			}
		}
	}
	return dst
}

func appendUnknown(dst, piece []byte) []byte {
	letters, n := uint64(0), len(piece)-1
	small := piece[0] == ' ' && n >= 1 && n <= maxLetters
	for i := n; small && i > 0; i-- {
		letters, small = letters<<5|uint64(piece[i]-'a'), piece[i]-'a' < 26
	}
	if !small {
		return appendField(append(dst, codeRaw), piece)
	}
	dst = le.AppendUint64(append(dst, codeLetters+byte(n-1)), letters)
	return dst[:len(dst)-8+(5*n+7)/8]
}
