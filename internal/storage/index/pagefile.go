package index

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
)

// pagefile is a segment's file as pages with checksums, and the only holder of its mapping. It is read in two ways.
//
// A search reads through the process's cache of checked pages, so it never waits in a page fault, and its wait for the
// disk ends when it does. A scan, a merge or a repair reads the mapping, once vfs has paged it in. Mapped bytes can change
// at any moment: someone writes the file, or the kernel drops a page and reads it again from a failing disk. So it copies
// each page and checks the copy, every time. window.go has both ways, and parity.go what either does about a page that fails.
type pagefile struct {
	mapping vfs.Mapping     // nil for a body that was made in memory
	cached  *pagecache.File // nil unless the segment is fit for searches
	onDisk  bool

	bytes  []byte // the body, which is the part that has checksums
	sums   []byte
	parity []byte // empty in formats 2 and 3
	// spareSums has the checksums of the pages before it once more (spare.go). A body that has parity also has
	// rebuiltSums, which is the last resort.
	spareSums   []byte
	rebuiltSums func() []byte
	// origin is the address of the first byte. Addresses number the bytes of all bodies that the process has opened.
	origin uint64
	// cutShort is set if the file has lost its end, so that a read beyond bytes meets damage.
	cutShort bool
	alarm    func() // if not nil, called when a page fails
}

// pageCache returns the cache through which new segments are searched. Tests replace it.
var pageCache = pagecache.Shared

var nextAddress atomic.Uint64

// newBody returns a body in memory. Its addresses are followed by a gap, so that no window runs into the next body.
func newBody(bytes, sums []byte) pagefile {
	size := (pageCount(uint64(len(bytes))) + 1) * pageBytes
	return pagefile{bytes: bytes, sums: sums, origin: nextAddress.Add(size) - size + pageBytes}
}

// mappedBody is newBody for bytes at the start of a mapping.
func mappedBody(m vfs.Mapping, bytes, sums []byte) pagefile {
	f := newBody(bytes, sums)
	f.mapping = m
	_, f.onDisk = m.(vfs.DiskMapping)
	return f
}

// openPagefile returns the body that a layout describes in data, which is m's content.
func openPagefile(m vfs.Mapping, data []byte, l layout) pagefile {
	rest := data[:l.footerAt()]
	f := mappedBody(m, rest[:l.Body:l.Body], rest[l.Body:])
	f.parity = rest[uint64(len(rest))-l.Parity:]
	if f.spareSums = l.spareSums(f.bytes); l.Parity > 0 {
		whole := f
		whole.bytes = f.inOrder()
		f.rebuiltSums = sync.OnceValue(func() []byte {
			if whole.spareSums != nil {
				return whole.rebuildSpareSums(l)
			}
			return whole.rebuildSums(l.ParitySum, nil)
		})
	}
	return f
}

// openCached makes the body fit for searches. It must run under guard. The checksums of a file on a disk are copied to
// the heap, so that checking a page takes no second read. Any that are damaged only send readers to the mapping.
func (f *pagefile) openCached() {
	size := uint64(len(f.bytes))
	sums := f.sums[:4*pageCount(size)]
	if f.onDisk {
		vfs.PageIn(sums)
		sums = make([]byte, len(sums))
		for at := 0; at < len(sums); at += pageBytes {
			copyMapped(sums[at:min(at+pageBytes, len(sums))], f.sums[at:])
		}
	}
	f.cached = pageCache().Open(f.mapping, size, func(page uint32, content []byte) bool { return hasSum(sums, page, content) })
}

// whole returns all of the file unchecked, and inOrder the body, in the mapping that reads ahead.
func (f *pagefile) whole() []byte   { return f.mapping.Bytes() }
func (f *pagefile) inOrder() []byte { return slices.Clip(f.whole()[:len(f.bytes)]) }

// pageIn is vfs.PageIn for up to n bytes from an offset in some part of the mapping.
func (f *pagefile) pageIn(mapped []byte, at, n uint64) {
	if size := uint64(len(mapped)); f.onDisk && at < size {
		vfs.PageIn(mapped[at:min(at+n, size)])
	}
}

// readDisk returns up to n unchecked bytes from the disk itself.
func (f *pagefile) readDisk(at, n uint64) ([]byte, error) { return f.mapping.ReadDisk(at, n) }

func pageCount(bytes uint64) uint64 { return (bytes + pageBytes - 1) / pageBytes }

func (f *pagefile) page(n uint32) []byte {
	rest := f.bytes[uint64(n)*pageBytes:]
	return rest[:min(len(rest), pageBytes)]
}

// copyPage fills dst from mapped, which starts with a page, and reports whether the copy has that page's checksum.
func (f *pagefile) copyPage(dst, mapped []byte, page uint32) (sound bool) {
	return copyMapped(dst, mapped) && hasSum(f.sums, page, dst)
}

// copyMapped fills dst, and reports whether the disk could be read.
func copyMapped(dst, mapped []byte) (read bool) {
	defer ignoreFault()
	copy(dst, mapped)
	return true
}

// hasSum reports whether a table of checksums can be read, and has that of content for a page.
func hasSum(sums []byte, page uint32, content []byte) bool {
	defer ignoreFault()
	at := 4 * uint64(page)
	return at+4 <= uint64(len(sums)) && checksum(content) == le.Uint32(sums[at:])
}

func (f *pagefile) raiseAlarm() {
	if f.alarm != nil {
		f.alarm()
	}
}

func badPage(page uint32) damage { return damage(fmt.Sprintf("page %d fails its checksum", page)) }

// OnDamage has alarm called, by whichever goroutine is reading, each time that a page
// fails its checksum. It must be called before s is shared, and alarm must not block.
func (s *Segment) OnDamage(alarm func()) {
	if s.body.alarm = alarm; s.layout.badFooter || s.badRoot {
		alarm()
	}
}
