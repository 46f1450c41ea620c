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
	page := slices.Clone(b.parity[parityAt(at):][:len(b.page(damaged))])
	block := at / blockBytes * blockBytes
	for other := block + at%stripBytes; other < min(block+blockBytes, uint64(len(b.bytes))); other += stripBytes {
		if n := uint32(other / pageBytes); n != damaged {
			if !b.sound(n) {
				return nil
			}
			subtle.XORBytes(page, page, b.page(n))
		}
	}
	// If the parity gives the page as it is, the damage is to its checksum.
	if checksum(page) != b.sum(damaged) && !bytes.Equal(page, b.page(damaged)) {
		return nil
	}
	return page
}

// patch has a damaged page read from its restored copy from now on, and reports whether it could.
func (p *pages) patch(damaged uint32) bool {
	if p.strict {
		return false
	}
	page := p.restore(damaged)
	if page == nil {
		return false
	}
	if p.patches == nil {
		p.patches = map[uint32][]byte{}
	}
	p.patches[damaged] = page
	return true
}

// patched returns n bytes of the body. They are a copy if they include a restored page.
func (p *pages) patched(at, n uint64) []byte {
	first, end := uint32(at/pageBytes), uint32(pageCount(at+n))
	touched := false
	for page := range p.patches {
		touched = touched || first <= page && page < end
	}
	if !touched {
		return p.bytes[at : at+n : at+n]
	}
	whole := make([]byte, 0, (end-first)*pageBytes)
	for page := first; page < end; page++ {
		restored, ok := p.patches[page]
		if !ok {
			restored = p.page(page)
		}
		whole = append(whole, restored...)
	}
	return whole[at%pageBytes:][:n:n]
}
