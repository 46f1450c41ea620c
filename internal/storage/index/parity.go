package index

import (
	"crypto/subtle"
	"hash/crc32"
	"maps"
	"slices"

	"tidewater/internal/base/vfs"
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

// restore returns what a page that fails its checksum held, or nil if that cannot be told. The result has always passed
// a checksum: damage can make a page agree with its parity, as when both are zeroed.
func (f *pagefile) restore(damaged uint32) []byte {
	asItLies := make([]byte, len(f.page(damaged)))
	f.pageIn(f.spareSums, 4*uint64(damaged), 4)
	readable := copyMapped(asItLies, f.page(damaged))
	if readable && hasSum(f.spareSums, damaged, asItLies) {
		return asItLies
	}
	page := f.fromParity(damaged)
	switch {
	case page != nil && (hasSum(f.sums, damaged, page) || hasSum(f.spareSums, damaged, page)):
		return page
	case f.rebuiltSums == nil:
	case readable && hasSum(f.rebuiltSums(), damaged, asItLies):
		return asItLies
	case page != nil && hasSum(f.rebuiltSums(), damaged, page):
		return page
	}
	return nil
}

// fromParity returns the XOR of a page's parity and the other pages under it, unchecked, or nil if any cannot be read.
func (f *pagefile) fromParity(damaged uint32) []byte {
	if len(f.parity) == 0 {
		return nil
	}
	defer ignoreFault()
	at := uint64(damaged) * pageBytes
	block := at / blockBytes * blockBytes
	f.pageIn(f.parity, parityAt(at), pageBytes)
	f.pageIn(f.bytes, block, blockBytes)
	page := slices.Clone(f.parity[parityAt(at):][:len(f.page(damaged))])
	for other := block + at%stripBytes; other < min(block+blockBytes, uint64(len(f.bytes))); other += stripBytes {
		if n := uint32(other / pageBytes); n != damaged {
			subtle.XORBytes(page, page, f.page(n))
		}
	}
	return page
}

// rebuildSums is for a body that has no spare checksums. It reads all of it, and returns the checksums of its pages as
// they lie if that shows the damage to be in the stored checksums, and otherwise nil. Last, unless it is nil, takes the
// place of the last page.
//
// The pages must give a parity with the checksum that the footer has. That leaves only changes to pages which cancel
// out under one parity. A CRC is linear, so the changes to those pages' checksums then cancel out too.
func (f *pagefile) rebuildSums(paritySum uint32, last []byte) (sums []byte) {
	var parity []byte
	changes := map[uint64]uint32{} // by offset in the parity, where any page differs from its stored checksum
	buf := make([]byte, pageBytes)
	var scan vfs.Scan
	for n := range uint32(pageCount(uint64(len(f.bytes)))) {
		at, page := uint64(n)*pageBytes, buf[:len(f.page(n))]
		scan.Need(f.bytes, int(at), pageBytes)
		scan.Need(f.sums, 4*int(n), 4)
		if last != nil && at+pageBytes >= uint64(len(f.bytes)) {
			page = last
		} else if !copyMapped(page, f.page(n)) {
			return nil
		}
		sum, stored := checksum(page), make([]byte, 4)
		parity, sums = addParity(parity, at, page), le.AppendUint32(sums, sum)
		if copyMapped(stored, f.sums[4*uint64(n):]); le.Uint32(stored) != sum {
			// The last page may be short, and counts as if zeros filled it.
			table, zeros := crc32.MakeTable(crc32.Castagnoli), make([]byte, pageBytes-len(page))
			changes[parityAt(at)] ^= crc32.Update(sum, table, zeros) ^ crc32.Update(le.Uint32(stored), table, zeros)
		}
	}
	if checksum(parity) != paritySum || slices.Contains(slices.Collect(maps.Values(changes)), 0) {
		return nil
	}
	return sums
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
	return p.keepPatch(damaged, page)
}

func (p *pages) keepPatch(n uint32, page []byte) []byte {
	if p.patches == nil {
		p.patches = map[uint32][]byte{}
	}
	p.patches[n] = page
	return page
}
