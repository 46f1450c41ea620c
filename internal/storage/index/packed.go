package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A book of format 5 is packed: its bodies are symbols (prefixcode.go), and it says how ids are spelt (idcode.go).
// Its first slot, which is blank in earlier books, says where those tables are.
//
//	first slot:  | what it packs u8 | 0 × 3 | offset of the tables u32 | 0 × 8 |
//	book:        | slot × phrases | text of the long phrases | spelling of ids | codes | passages |
//
// The classes below codeHot mean what those codes do in book.go. Their operands are bits: 5 for a letter, 8 for a raw
// byte, and for a number 5 that give its width, and then the number without its top bit. The other classes are:
const (
	// codeHot+0..70 are one phrase each. From classRun, every four classes have twice the phrases of the four before.
	classRun     = 196
	classBare    = 252 // the next word has no space before it
	classCapital = 253 // the next word starts with a capital
	classBoth    = 254
	classEnd     = 255 // it also stands before the first symbol

	packedBodies, packedIDs = 1, 2 // the bits of a book's first byte
)

// firstPhrase and phraseBits give the phrases of a class: the first, and the bits that say how far after it one is.
var firstPhrase, phraseBits = func() (first [classes]uint16, width [classes]uint8) {
	for class := codeHot + 1; class < classBare; class++ {
		first[class], width[class] = first[class-1]+1<<width[class-1], uint8(max(class-classRun, 0)/4)
	}
	return first, width
}()

// classOfPhrase has no branch, since common and rare words come in no order.
func classOfPhrase(i int) uint8 {
	beyond := i - (classRun - codeHot)
	short := beyond & (beyond >> 63)
	n := uint(beyond - short + 4)
	width := uint(bits.Len(n)-3) % 64
	return uint8(classRun + short + int(4*width+n>>width&3))
}

func appendUvarint(dst []byte, n int) []byte { return binary.AppendUvarint(dst, uint64(n)) }

func (b book) packs(what byte) bool { return len(b) > 0 && b.factual() && b[0]&what != 0 }

// tables returns nil for ids that are stored as they are, and for bodies that are bytes, as in book.go.
func (b book) tables() (ids *idSpelling, c *codes) {
	if !b.packs(packedIDs) {
		return nil, nil
	}
	ids, rest := readIDSpelling(b[le.Uint32(b[4:]):])
	if b.packs(packedBodies) {
		c = new(readCodes(rest))
	}
	return ids, c
}

// bitWriter appends bits to bytes, from the least significant.
type bitWriter struct {
	bytes   []byte
	pending uint64
	held    uint
}

// put takes up to 56 bits. It writes eight bytes every time, and keeps the whole ones.
func (w *bitWriter) put(v uint64, n uint) {
	v, n = w.pending|v<<(w.held%8), w.held+n
	w.bytes = le.AppendUint64(w.bytes, v)[:len(w.bytes)+int(n/8)]
	w.pending, w.held = v>>(n&56), n%8
}

// putWide takes up to 64 bits.
func (w *bitWriter) putWide(v uint64, n uint) {
	if n > 32 {
		w.put(uint64(uint32(v)), 32)
		v, n = v>>32, n-32
	}
	w.put(v, n)
}

// putNumber takes a number below 2³¹.
func (w *bitWriter) putNumber(n int) {
	width := uint(bits.Len(uint(n)+1) - 1)
	w.put(uint64(width), 5)
	w.put(uint64(n+1)&^(1<<width), width)
}

func (w *bitWriter) finish() []byte {
	return le.AppendUint32(w.bytes, uint32(w.pending))[:len(w.bytes)+int(w.held+7)/8]
}

// bitsAt returns at least 56 bits. Eight bytes must follow the one that they start in.
func bitsAt(b []byte, at uint) uint64 { return le.Uint64(b[at/8:at/8+8]) >> (at % 8) }

func numberAt(b []byte, at uint) (n uint64, end uint) {
	v := bitsAt(b, at)
	width := uint(v % 32)
	return v>>5&(1<<width-1) | 1<<width - 1, at + 5 + width
}

// symbolWriter writes the symbols of one body or, while a book is trained, counts them.
type symbolWriter struct {
	bitWriter
	coder  *coder
	counts *frequencies
	before uint8
}

// symbol writes a class, and an operand of up to 32 bits.
func (w *symbolWriter) symbol(class uint8, operand uint64, width uint) {
	if w.counts != nil {
		w.counts[w.before][class]++
	} else {
		code := w.coder.encodings[w.coder.after[w.before]][class]
		w.put(uint64(code>>8)|operand<<(code%64), uint(code&0xff)+width)
	}
	w.before = class
}

func (w *symbolWriter) class(class int) { w.symbol(uint8(class), 0, 0) }

func (w *symbolWriter) phrase(i int) {
	class := classOfPhrase(i)
	w.symbol(class, uint64(i-int(firstPhrase[class])), uint(phraseBits[class]))
}

// known writes the facts and the phrases of the book that some pieces begin with, and returns their number. Nearly all
// pieces are such, so it is a loop by itself, whose variables stay in registers.
func (w *symbolWriter) known(pieces []piece) (n int) {
	c, out := w.coder, slices.Grow(w.bytes, 8*len(pieces)+8)
	size, pending, held, before := uint(len(out)), w.pending, w.held, w.before
	for out = out[:cap(out)]; n < len(pieces) && pieces[n].isKnown(); n++ {
		class := classOfPhrase(int(pieces[n].value))
		code := c.encodings[c.after[before]][class]
		pending |= (uint64(code>>8) | uint64(uint16(pieces[n].value)-firstPhrase[class])<<(code%64)) << (held % 8)
		held, before = held+uint(uint8(code))+uint(phraseBits[class]), class
		le.PutUint64(out[size:size+8], pending)
		size, pending, held = size+held/8, pending>>(held&56), held%8
	}
	w.bytes, w.pending, w.held, w.before = out[:size], pending, held, before
	return n
}

// isKnown holds for a phrase of the book, and for a fact, since the first phrases stand for those.
func (p *piece) isKnown() bool { return (p.kind == phrasePiece || p.kind == factPiece) && p.value >= 0 }

func (w *symbolWriter) pieces(body []byte, pieces []piece) {
	for i := 0; i < len(pieces); i++ {
		p := &pieces[i]
		switch text := body[p.at:][:p.n]; {
		case p.isKnown() && w.counts == nil:
			i += w.known(pieces[i:]) - 1
		case p.isKnown():
			w.phrase(int(p.value))
		case p.kind == idPiece:
			w.class(codeID)
		case p.kind == copyPiece:
			w.class(codeCopy)
			w.putNumber(len(text) - minCopy)
			w.putNumber(int(p.value))
		case p.kind == digitsPiece:
			for ; len(text) >= 2; text = text[2:] {
				w.class(int(codePair + (text[0]-'0')*10 + text[1] - '0'))
			}
			if len(text) == 1 {
				w.class(int(codeDigit + text[0] - '0'))
			}
		case !w.word(text):
			w.class(codeRaw)
			w.putNumber(len(text) - 1)
			for _, b := range text {
				w.put(uint64(b), 8)
			}
		}
	}
}

// word writes a piece that the book lacks, if it is a word of small letters but perhaps for the first.
func (w *symbolWriter) word(piece []byte) bool {
	letters, form := piece, classBare
	if piece[0] == ' ' {
		letters, form = piece[1:], classBare-1
	}
	if len(letters) == 0 || len(letters) > maxLetters {
		return false
	}
	plain := [2 * slotBytes]byte{' '}
	n := copy(plain[1:], letters)
	if plain[1]-'A' < 26 {
		plain[1], form = plain[1]+'a'-'A', form+2
	}
	low, high, mask := le.Uint64(plain[1:]), le.Uint64(plain[9:]), &firstBytes[n]
	if nonSmall(low)&mask[0]|nonSmall(high)&mask[1] != 0 {
		return false
	}
	if form >= classBare {
		w.class(form)
		if i := int(*w.coder.slot(plain[:], 1+n)) - 1; i >= 0 {
			w.phrase(i)
			return true
		}
	}
	w.class(codeLetters + n - 1)
	w.put(fiveBits(low, mask[0]), 5*uint(min(n, 8)))
	w.put(fiveBits(high, mask[1]), 5*uint(max(n-8, 0)))
	return true
}

// nonSmall has the top bit of each of eight bytes that is not from a to z.
func nonSmall(v uint64) uint64 {
	low := v &^ byteTops
	return byteTops & (v | ^(low + (0x80-'a')*eachByte) | (low + (0x7f-'z')*eachByte))
}

// fiveBits packs the small letters among eight bytes that a mask has.
func fiveBits(v, mask uint64) uint64 {
	v -= 'a' * eachByte & mask
	v = v&0x001f_001f_001f_001f | v>>3&0x03e0_03e0_03e0_03e0
	v = v&0x3ff_000003ff | v>>6&0xffc00_000ffc00
	return v&0xfffff | v>>32<<20
}

// unpack is decode for a packed book.
func (b book) unpack(dst, coded []byte, d *decoder, f *facts) []byte {
	f.padded = append(append(f.padded[:0], coded...), 0, 0, 0, 0, 0, 0, 0, 0)
	dst, start, coded := slices.Grow(dst, 8*len(coded)), len(dst), f.padded
	at, table, coordinate, form := uint(0), uint(d.escaped[classEnd]>>16), 0, 0
	// The bits that find a step were loaded for the symbol before, so that one load from memory waits for no other.
	for steps, next := d.steps, bitsAt(coded, 0); ; {
		v, mask := bitsAt(coded, at), table^(table-1)
		s := steps[table&^mask|uint(next)&mask]
		if s>>12&15 == escapedStep {
			at, v = at+uint(s>>8&15), v>>(s>>8&15)
			s = d.escaped[uint8(v)]
		}
		class, width, word := int(uint8(s)), uint(s>>12&15), len(dst)
		at, table, v = at+uint(s>>8&15)+width, uint(s>>16), v>>(s>>8&15)
		next = v >> width
		switch {
		case uint(class-(codeHot+factKinds)) < classBare-(codeHot+factKinds):
			i := int(firstPhrase[class]) + int(v&(1<<width-1))
			if slot := (*[slotBytes]byte)(b[i*slotBytes:]); slot[slotBytes-1] < slotBytes && cap(dst)-word >= slotBytes {
				*(*[slotBytes]byte)(dst[word:cap(dst)]) = *slot
				dst = dst[:word+int(slot[slotBytes-1])]
			} else {
				dst = append(dst, b.phrase(i)...)
			}
		case class == classEnd:
			return dst
		case class >= classBare:
			form = class
			continue
		case class >= codeHot:
			dst = f.spell(dst, class-codeHot, coordinate)
			coordinate += int(bit(class == codeHot+factCoordinate))
		case class < codeDigit:
			dst = append(dst, byte('0'+class/10), byte('0'+class%10))
		case class < codeID:
			dst = append(dst, byte('0'+class-codeDigit))
		case class == codeID:
			dst = append(dst, f.id...)
		default:
			dst, at = b.unpackRun(dst, start, class, coded, at)
			next = bitsAt(coded, at)
		}
		if form != 0 {
			dst, form = reshape(dst, word, form), 0
		}
	}
}

// unpackRun appends the bytes of a symbol that has many: raw ones, letters or a copy.
func (b book) unpackRun(dst []byte, start, class int, coded []byte, at uint) (_ []byte, end uint) {
	switch class {
	case codeRaw:
		n, at := numberAt(coded, at)
		for left := int(n + 1); left > 0; left -= 7 {
			dst, at = le.AppendUint64(dst, bitsAt(coded, at))[:len(dst)+min(left, 7)], at+8*uint(min(left, 7))
		}
		return dst, at
	case codeCopy:
		n, at := numberAt(coded, at)
		distance, at := numberAt(coded, at)
		return b.copyFrom(dst, start, n+minCopy, distance), at
	}
	dst = append(dst, ' ')
	for n := class - codeLetters + 1; n > 0; n -= 8 {
		// Eight letters are moved apart, to a byte each.
		v := bitsAt(coded, at)
		v = v&0xfffff | v>>20&0xfffff<<32
		v = v&0x3ff_000003ff | v&0xffc00_000ffc00<<6
		v = v&0x001f_001f_001f_001f | v&0x03e0_03e0_03e0_03e0<<3
		dst, at = le.AppendUint64(dst, v+'a'*eachByte)[:len(dst)+min(n, 8)], at+5*uint(min(n, 8))
	}
	return dst, at
}

// reshape gives another form to the word at the end of a body, which starts with a space at that offset.
func reshape(body []byte, word, form int) []byte {
	if form != classBare {
		body[word+1] -= 'a' - 'A'
	}
	if form != classCapital {
		body = append(body[:word], body[word+1:]...)
	}
	return body
}
