package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/cpu"
	"tidewater/internal/storage/vfs"
)

const (
	pageBytes = 4096
	// Linux caches a file in pieces as large as the writes that made it, and maps one
	// of this size as a huge page: one fault and one TLB entry in place of 512.
	writeBytes = 2 << 20
	// spareBytes is about the most that is appended between spills.
	spareBytes = 16 * pageBytes
	cacheLine  = 64
	// warmBytes is the most that is prefetched of one row, block or list.
	warmBytes = 6 * cacheLine
)

// maxListBytes is the most that an offset of 32 bits may be. Tests lower it.
var maxListBytes uint64 = math.MaxUint32

var le = binary.LittleEndian

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

// extent is a run of bytes in a segment file.
type extent struct{ At, Len uint64 }

// pageWriter writes a segment's body, and keeps its parity and a checksum of each page. After the first error it writes
// nothing more, and finish returns that error.
type pageWriter struct {
	w       io.Writer
	buf     []byte // not yet written; callers append to it, then call spill
	written uint64
	sums    []byte
	parity  []byte
	err     error
}

func (p *pageWriter) offset() uint64 { return p.written + uint64(len(p.buf)) }

func (p *pageWriter) write(b []byte) extent {
	e := extent{p.offset(), uint64(len(b))}
	for chunk := range slices.Chunk(b, spareBytes) {
		p.buf = append(p.buf, chunk...)
		p.spill()
	}
	return e
}

// Write implements io.Writer.
func (p *pageWriter) Write(b []byte) (int, error) {
	p.write(b)
	return len(b), p.err
}

func (p *pageWriter) fail(err error) { p.err = cmp.Or(p.err, err) }

// narrow returns n for a field of 32 bits. If n does not fit, the segment fails with ErrTooLarge.
func (p *pageWriter) narrow(n uint64, what string) uint32 {
	if n > maxListBytes {
		p.fail(fmt.Errorf("%w: %s would take more than 4 GiB", ErrTooLarge, what))
	}
	return uint32(n)
}

// align pads to the start of a cache line.
func (p *pageWriter) align() {
	p.buf = append(p.buf, make([]byte, -p.offset()%cacheLine)...)
}

// spill writes out whole huge pages.
func (p *pageWriter) spill() {
	if len(p.buf) >= writeBytes {
		p.flush(len(p.buf) / writeBytes * writeBytes)
	}
}

func (p *pageWriter) flush(n int) {
	for page := range slices.Chunk(p.buf[:n], pageBytes) {
		p.parity = addParity(p.parity, uint64(len(p.sums)/4)*pageBytes, page)
		p.sums = le.AppendUint32(p.sums, checksum(page))
	}
	if p.err == nil {
		_, p.err = p.w.Write(p.buf[:n])
	}
	p.written += uint64(n)
	p.buf = p.buf[:copy(p.buf, p.buf[n:])]
}

// finish ends the body, and writes the checksums, the parity and the footer of l after it.
func (p *pageWriter) finish(l *layout) error {
	p.flush(len(p.buf))
	l.Body, l.Parity, l.ParitySum = p.written, uint64(len(p.parity)), checksum(p.parity)
	footer, err := l.footer()
	if p.fail(err); p.err == nil {
		_, p.err = p.w.Write(slices.Concat(p.sums, p.parity, footer))
	}
	return p.err
}

// body is the part of a segment that has checksums, and which of its pages have passed theirs.
type body struct {
	bytes  []byte
	sums   []byte
	parity []byte // empty in formats 2 and 3
	// checked has a word for every 32 pages. Its high half is the low 32 bits of a stamp of the mapping (see
	// reader.go), and its low half has a bit for each page that passed its check under that stamp. So a change of the
	// stamp voids all the checks without a write.
	checked []atomic.Uint64
	alarm   func() // if not nil, called when a page fails
}

func newBody(bytes, sums []byte) body {
	return body{bytes: bytes, sums: sums, checked: make([]atomic.Uint64, pageCount(uint64(len(bytes)))/32+1)}
}

func pageCount(bytes uint64) uint64 { return (bytes + pageBytes - 1) / pageBytes }

func (b *body) page(n uint32) []byte {
	rest := b.bytes[uint64(n)*pageBytes:]
	return rest[:min(len(rest), pageBytes)]
}

func (b *body) sum(page uint32) uint32 { return le.Uint32(b.sums[uint64(page)*4:]) }

// sound reports whether a page can be read and has its checksum.
func (b *body) sound(page uint32) (ok bool) {
	defer func() {
		if cause := recover(); cause != nil {
			if _, unreadable := cause.(fault); !unreadable {
				panic(cause)
			}
		}
	}()
	return checksum(b.page(page)) == b.sum(page)
}

// check reports whether a page is sound. If not, it stops trusting the page and raises the alarm.
func (b *body) check(page uint32) bool {
	if b.sound(page) {
		return true
	}
	b.checked[page/32].And(^(1 << (page % 32)))
	b.raiseAlarm()
	return false
}

// trust records that a page has passed its check under this stamp of the mapping.
func (b *body) trust(page uint32, stamp uint64) {
	word := &b.checked[page/32]
	for old := word.Load(); ; old = word.Load() {
		next := stamp<<32 | 1<<(page%32)
		if old>>32 == next>>32 {
			next |= old
		}
		if next == old || word.CompareAndSwap(old, next) {
			return
		}
	}
}

func (b *body) trusted(page uint32, stamp uint64) bool {
	word := b.checked[page/32].Load()
	return uint32(word>>32) == uint32(stamp) && word&(1<<(page%32)) != 0
}

func (b *body) raiseAlarm() {
	if b.alarm != nil {
		b.alarm()
	}
}

func badPage(page uint32) damage { return damage(fmt.Sprintf("page %d fails its checksum", page)) }

// OnDamage has alarm called, by whichever goroutine is reading, each time that a page
// fails its checksum. It must be called before s is shared, and alarm must not block.
func (s *Segment) OnDamage(alarm func()) {
	if s.body.alarm = alarm; s.layout.oneCopy {
		alarm()
	}
}

// distrust has the i'th of n shares of the pages checked again at their next use.
func (b *body) distrust(i, n uint64) {
	words := uint64(len(b.checked))
	for w := words * i / n; w < words*(i+1)/n; w++ {
		if b.checked[w].Load() != 0 {
			b.checked[w].Store(0)
		}
	}
}

// pages gives one reader checked access to a body. A page is checked when it is first used, so opening a segment need
// not read it all. A page that fails is restored from the parity if possible, and otherwise read panics.
type pages struct {
	body
	wary   bool       // check each page, even if another reader has
	since  uint64     // unless wary, checks made under this stamp are relied on
	begun  bool       // some page has been read
	relied []uint32   // the pages read without a check of its own, with repeats
	recent [32]uint32 // a cache of the pages already used: page+1, at index page%32

	strict  bool              // a damaged page is an error, even if it could be restored
	patches map[uint32][]byte // the pages restored from the parity

	disk  vfs.Mapping // set if pages are likely to be out of memory
	asked uint64      // one more than the page last fetched from it
}

// read returns n checked bytes. It must run under guard.
func (p *pages) read(at, n uint64) []byte {
	b := p.bytes[at : at+n : at+n]
	for page := at / pageBytes; page*pageBytes < at+n; page++ {
		if !p.isRecent(page) {
			p.use(uint32(page))
		}
	}
	if p.patches != nil {
		return p.patched(at, n)
	}
	return b
}

func (p *pages) use(page uint32) {
	switch p.begun = true; {
	case p.patches[page] != nil:
	case !p.wary && p.trusted(page, p.since):
		p.relied = append(p.relied, page)
	case p.check(page):
		if !p.wary {
			p.trust(page, p.since)
		}
	case !p.patch(page):
		panic(badPage(page))
	}
	p.recent[page%uint32(len(p.recent))] = page + 1
}

// warm prefetches what read will return.
func (p *pages) warm(at, n uint64) {
	if p.disk != nil {
		p.fetch(at, n)
	}
	cpu.Prefetch(p.bytes[at : at+n])
}

// fetch asks the disk for pages without waiting, so that it reads those of a batch together. Page faults would read
// them one at a time.
func (p *pages) fetch(at, n uint64) {
	for page, end := at/pageBytes, pageCount(at+n); page < end; page++ {
		if page+1 != p.asked && !p.isRecent(page) {
			p.disk.Fetch(page*pageBytes, at+n)
			p.asked = end
			return
		}
	}
}

func (p *pages) isRecent(page uint64) bool {
	return p.recent[page%uint64(len(p.recent))] == uint32(page)+1
}

func (p *pages) uint32(at uint64) uint32 { return le.Uint32(p.read(at, 4)) }
func (p *pages) uint64(at uint64) uint64 { return le.Uint64(p.read(at, 8)) }

// uvarint reads a number from the front of b and returns the rest.
func uvarint(b []byte) (uint64, []byte) {
	if b[0] < 0x80 {
		return uint64(b[0]), b[1:]
	}
	v, n := binary.Uvarint(b)
	if n <= 0 {
		panic(malformed("a number is cut short"))
	}
	return v, b[n:]
}

// field reads a length and that many bytes from the front of b.
func field(b []byte) (value, rest []byte) {
	n, b := uvarint(b)
	rest = b[n:]
	return b[:n:n], rest
}
