package index

import (
	"bytes"
	"encoding/binary"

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
	return c.shortSlot(shortPhrase((*[slotBytes]byte)(text), n))
}

// shortSlot is slot for a result of shortPhrase.
func (c *coder) shortSlot(low, high uint64) *uint16 {
	for at := shortHome(low, high); ; at++ {
		if slot := &c.slots[at]; *slot == 0 || c.book.isShort(int(*slot)-1, low, high) {
			return slot
		}
	}
}

func (b book) isShort(phrase int, low, high uint64) bool {
	have := b[phrase*slotBytes:][:slotBytes]
	return le.Uint64(have) == low && le.Uint64(have[8:]) == high
}

// shortPhrase returns the two words that the slot of text[:n] in a book would be.
func shortPhrase(text *[slotBytes]byte, n int) (low, high uint64) {
	return le.Uint64(text[:]) & firstBytes[n][0], le.Uint64(text[8:])&firstBytes[n][1] | uint64(n)<<56
}

func shortHome(low, high uint64) uint16 { return uint16((low*mixer + high) * mixer >> 48) }

// mixer is an odd multiplier for hashing: the top bits of a product depend on all bits of the other factor.
const mixer = 0x9e3779b97f4a7c15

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
