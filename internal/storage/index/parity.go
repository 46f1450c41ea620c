package index

import (
	"bytes"
	"crypto/subtle"
	"slices"
)

// A segment's parity lets a reader work out a damaged page from the others. The body is cut
// into blocks of 4 MiB, and each block into strips of four pages. A block's parity is the XOR
// of its strips. So it takes 0.4% of a large segment, and makes up for any four pages in a row.
const (
	stripBytes = 4 * pageBytes
	blockBytes = 256 * stripBytes
)

// parityAt is the offset in the parity that covers an offset in the body.
func parityAt(at uint64) uint64 { return at/blockBytes*stripBytes + at%stripBytes }

// parityLen is the length of the parity of a body of that length.
func parityLen(body uint64) uint64 {
	return body/blockBytes*stripBytes + min(body%blockBytes, stripBytes)
}

// addParity adds the page at body offset at to the parity of the pages before it.
func addParity(parity []byte, at uint64, page []byte) []byte {
	if at%blockBytes < stripBytes {
		return append(parity, page...)
	}
	sum := parity[parityAt(at):]
	subtle.XORBytes(sum, sum[:len(page)], page)
	return parity
}

// restore returns what a damaged page held, or nil if the parity cannot tell.
func (b *body) restore(damaged uint32) []byte {
	if len(b.parity) == 0 {
		return nil
	}
	at := uint64(damaged) * pageBytes
	page, buf := slices.Clone(b.parity[parityAt(at):][:len(b.page(damaged))]), make([]byte, pageBytes)
	block := at / blockBytes * blockBytes
	for other := block + at%stripBytes; other < min(block+blockBytes, uint64(len(b.bytes))); other += stripBytes {
		if n := uint32(other / pageBytes); n != damaged {
			sound := buf[:len(b.page(n))]
			if !b.copyPage(sound, b.page(n), n) {
				return nil
			}
			subtle.XORBytes(page, page, sound)
		}
	}
	// If the parity gives the page as it is, the damage is to its checksum.
	if checksum(page) != b.sum(damaged) && !bytes.Equal(page, b.page(damaged)) {
		return nil
	}
	return page
}

// patch raises the alarm for a damaged page, and returns a restored copy, which p uses from then on. It panics if there
// is none.
func (p *pages) patch(damaged uint32) (page []byte) {
	if p.raiseAlarm(); !p.strict {
		page = p.restore(damaged)
	}
	if page == nil {
		panic(badPage(damaged))
	}
	if p.patches == nil {
		p.patches = map[uint32][]byte{}
	}
	p.patches[damaged] = page
	return page
}
