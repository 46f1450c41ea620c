package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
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

// finish ends the body, and writes the checksums, the parity and the footer of l, twice, after it.
func (p *pageWriter) finish(l *layout) error {
	p.flush(len(p.buf))
	l.Body, l.Parity, l.ParitySum = p.written, uint64(len(p.parity)), checksum(p.parity)
	if footer := p.footer(l); p.err == nil {
		_, p.err = p.w.Write(slices.Concat(p.sums, p.parity, footer, footer))
	}
	return p.err
}

func (p *pageWriter) footer(l *layout) []byte {
	footer, err := l.footer()
	p.fail(err)
	return footer
}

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
