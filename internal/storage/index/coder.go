package index

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

// coder compresses bodies against a book. It is safe for concurrent use.
type coder struct {
	book    book
	factual bool
	ids     *idSpelling
	// encodings is nil unless the book packs bodies. After says which of them follows each class.
	encodings [][classes]uint32
	after     [classes]uint8
	passages  *passages       // nil if the book has none
	slots     [1 << 16]uint16 // an open hash table of phrase+1, under a third full
}

func newCoder(b book, info bookInfo) *coder {
	c := &coder{book: b, factual: info.Phrases > 0 && b.factual(), passages: indexPassages(b[len(b)-int(info.Passages):])}
	var packing *codes
	if c.ids, packing = b.tables(); packing != nil {
		c.encodings, c.after = packing.encodings(), packing.after
	}
	for i := range int(info.Phrases) {
		if phrase := b.phrase(i); len(phrase) > 0 {
			*c.slot(phrase, len(phrase)) = uint16(i + 1)
		}
	}
	return c
}

// slot returns the slot that holds the piece text[:n], or the free one where it belongs.
func (c *coder) slot(text []byte, n int) *uint16 {
	if n >= slotBytes {
		at := uint16(xxh3.Hash(text[:n]))
		for c.slots[at] != 0 && !bytes.Equal(c.book.phrase(int(c.slots[at])-1), text[:n]) {
			at++
		}
		return &c.slots[at]
	}
	if len(text) < slotBytes {
		text = append(make([]byte, 0, slotBytes), text...)[:slotBytes]
	}
	low, high := shortPhrase((*[slotBytes]byte)(text), n)
	for at := shortHome(low, high); ; at++ {
		slot := &c.slots[at]
		if *slot == 0 {
			return slot
		}
		if have := c.book[(int(*slot)-1)*slotBytes:][:slotBytes]; le.Uint64(have) == low && le.Uint64(have[8:]) == high {
			return slot
		}
	}
}

// shortPhrase returns the two words that the slot of text[:n] in a book would be.
func shortPhrase(text *[slotBytes]byte, n int) (low, high uint64) {
	return le.Uint64(text[:]) & firstBytes[n][0], le.Uint64(text[8:])&firstBytes[n][1] | uint64(n)<<56
}

func shortHome(low, high uint64) uint16 { return uint16((low*mixer + high) * mixer >> 48) }

// mixer is an odd multiplier for hashing: the top bits of a product depend on all bits of the other factor.
const mixer = 0x9e3779b97f4a7c15

func (c *coder) encode(dst, body []byte, f *facts) []byte {
	if c.encodings != nil {
		return c.pack(dst, body, f, nil)
	}
	var cut cutter
	for cut.start(body, f, c.factual, c.passages); cut.more(); {
		dst = appendCodes(dst, body, c.find(body, cut.next()))
	}
	return dst
}

// find sets the value of each phrase among some pieces of a body. It first tries one slot for each, in short loops with
// no branch on what that holds, so that the cache misses overlap. The commonest phrases were the first to get their slots.
func (c *coder) find(body []byte, pieces []piece) []piece {
	var keys [mostPieces]struct{ low, high uint64 }
	var slots [mostPieces]uint16
	var missed uint64
	near := len(pieces) // those before it have enough bytes after them for wide loads
	for ; near > 0 && (int(pieces[near-1].at)+slotBytes > len(body) || len(c.book) < slotBytes); near-- {
		missed |= uint64(bit(pieces[near-1].kind == phrasePiece)) << (near - 1)
	}
	for i, p := range pieces[:near] {
		low, high := shortPhrase((*[slotBytes]byte)(body[p.at:]), int(p.n)&(slotBytes-1))
		keys[i].low, keys[i].high, slots[i] = low, high, shortHome(low, high)&-uint16(bit(p.kind == phrasePiece))
	}
	for i, home := range slots[:near] {
		slots[i] = c.slots[home]
	}
	for i, slot := range slots[:near] {
		have := c.book[(int(slot)-int(bit(slot != 0)))*slotBytes:][:slotBytes]
		keys[i].low = (keys[i].low ^ le.Uint64(have)) | (keys[i].high ^ le.Uint64(have[8:]))
	}
	for i := range pieces[:near] {
		p := &pieces[i]
		wanted := bit(p.kind == phrasePiece)
		p.value |= (int32(slots[i]) - 1) & -int32(wanted)
		missed |= uint64(wanted&bit(keys[i].low|uint64(p.n)/slotBytes != 0)) << (i % mostPieces)
	}
	for ; missed != 0; missed &= missed - 1 {
		p := &pieces[bits.TrailingZeros64(missed)]
		p.value = int32(*c.slot(body[p.at:], int(p.n))) - 1
	}
	return pieces
}

func appendCodes(dst, body []byte, pieces []piece) []byte {
	for _, p := range pieces {
		text := body[p.at:]
		switch p.kind {
		case idPiece:
			dst = append(dst, codeID)
		case factPiece:
			dst = append(dst, codeHot+byte(p.value))
		case copyPiece:
			dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, codeCopy), uint64(p.n)), uint64(p.value))
		case digitsPiece:
			for text = text[:p.n]; len(text) >= 2; text = text[2:] {
				dst = append(dst, codePair+(text[0]-'0')*10+text[1]-'0')
			}
			if len(text) == 1 {
				dst = append(dst, codeDigit+text[0]-'0')
			}
		case phrasePiece:
			switch i := p.value; {
			case i < 0:
				dst = appendUnknown(dst, text[:p.n])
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
		return wire.AppendBytes(append(dst, codeRaw), piece)
	}
	dst = le.AppendUint64(append(dst, codeLetters+byte(n-1)), letters)
	return dst[:len(dst)-8+(5*n+7)/8]
}
