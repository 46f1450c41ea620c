package index

import "slices"

// A body is a record's stored JSON. Each is compressed on its own against the segment's phrase book, a dictionary of
// common words and runs of JSON structure. So reading a hit takes a few dozen short copies and decodes no other body,
// and a merge copies bodies as they are if it keeps the book. Where records were generated from one template, the book
// also has some whole bodies, called passages, from which a body can copy long runs.
//
//	book:  | slot × phrases | text of the long phrases | passages |
//	slot:  | text, up to 15 bytes | length u8 |   or   | offset u32 | 0 × 11 | length u8 |
//
// A book trained for format 3 or later starts with blank slots, whose codes stand for facts (facts.go). A coded body is
// a run of these codes:
const (
	codePair    = 0   // +0..99: two digits
	codeDigit   = 100 // +0..9: one digit
	codeID      = 110 // the record's id
	codeRaw     = 111 // a uvarint length and that many bytes follow
	codeLetters = 112 // +0..11: a space and 1 to 12 small letters, which follow in 5 bits each
	codeCopy    = 124 // a length and a distance follow, as uvarints; the book counts as lying before the body
	codeHot     = 125 // +0..50: one of the first phrases
	codeCold    = 176 // +0..79: with the next byte, one of the others

	maxLetters = codeCopy - codeLetters
	hotPhrases = codeCold - codeHot
	maxPhrases = hotPhrases + (256-codeCold)*256
	slotBytes  = 16
	maxPhrase  = 255
	// No copy ends further into a body than this.
	maxCopied = 1 << 24
)

// book is a phrase book, in the layout above.
type book []byte

// factual reports whether the book's first codes stand for facts. The book must have at least one slot.
func (b book) factual() bool { return b[slotBytes-1] == 0 }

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

func (b book) decode(dst, coded []byte, f *facts) []byte {
	dst, start := slices.Grow(dst, 4*len(coded)), len(dst)
	for next := 0; len(coded) > 0; {
		code := int(coded[0])
		coded = coded[1:]
		switch {
		case code >= codeCold:
			dst = b.appendPhrase(dst, hotPhrases+(code-codeCold)<<8+int(coded[0]))
			coded = coded[1:]
		case code >= codeHot+factKinds || code >= codeHot && !b.factual():
			dst = b.appendPhrase(dst, code-codeHot)
		case code >= codeHot:
			dst = f.spell(dst, code-codeHot, next)
			next += int(bit(code == codeHot+factCoordinate))
		case code < codeDigit:
			dst = append(dst, byte('0'+code/10), byte('0'+code%10))
		case code < codeID:
			dst = append(dst, byte('0'+code-codeDigit))
		case code == codeID:
			dst = append(dst, f.id...)
		case code == codeRaw:
			var raw []byte
			raw, coded = field(coded)
			dst = append(dst, raw...)
		case code == codeCopy:
			dst, coded = b.appendCopy(dst, start, coded)
		default:
			dst, coded = unpackLetters(dst, coded, code-codeLetters+1)
		}
	}
	return dst
}

// appendCopy decodes the operands of a codeCopy and appends the bytes that they name. The body began at dst[start].
func (b book) appendCopy(dst []byte, start int, coded []byte) (_, rest []byte) {
	n, coded := uvarint(coded)
	distance, coded := uvarint(coded)
	return b.copyFrom(dst, start, n, distance), coded
}

func (b book) copyFrom(dst []byte, start int, n, distance uint64) []byte {
	from := dst[start:]
	if distance > uint64(len(from)) {
		from, distance = b, distance-uint64(len(from))
	}
	if n > distance || uint64(len(dst)-start)+n > maxCopied {
		panic(malformed("a body copies too much"))
	}
	return append(dst, from[uint64(len(from))-distance:][:n]...)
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
