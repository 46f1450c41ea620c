package index

import (
	"fmt"
	"slices"
	"weak"

	"tidewater/internal/base/vfs"
)

// Mapped bytes can change at any moment: someone writes the file, or the kernel drops a page and reads it again from a
// failing disk. So a read copies them into a window and checks the copy, every time.
//
// A scan checks whole pages against the checksums in the file. A search uses a few bytes of each page, so it checks
// only the chunks that it needs, against checksums that were worked out when their page last passed (chunksums.go).

// body is the part of a segment that has checksums.
type body struct {
	bytes  []byte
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

func newBody(bytes, sums []byte) body {
	return body{bytes: bytes, sums: sums, origin: newOrigin(uint64(len(bytes)))}
}

func pageCount(bytes uint64) uint64 { return (bytes + pageBytes - 1) / pageBytes }

func (b *body) page(n uint32) []byte {
	rest := b.bytes[uint64(n)*pageBytes:]
	return rest[:min(len(rest), pageBytes)]
}

// copyPage fills dst from mapped, which starts with a page, and reports whether the copy has that page's checksum.
func (b *body) copyPage(dst, mapped []byte, page uint32) (sound bool) {
	return copyMapped(dst, mapped) && hasSum(b.sums, page, dst)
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

func (b *body) raiseAlarm() {
	if b.alarm != nil {
		b.alarm()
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

// window is a checked copy of a run of bytes of some body. The zero value is empty.
type window struct {
	address uint64
	bytes   []byte
}

// windows has a window for each thing that one goroutine may be reading at a time, in any segment.
type windows struct {
	tree                        [maxLevels]window
	ticks, groups, entries, row window
	pins                        window
	table, terms, values        window
	brief                       window // for bytes that are used up before the next read
	page                        [pageBytes]byte
	id                          []byte // of the last row, if it had to be spelt out
	// shared has the long runs of bytes that cursors are at, by their address and length.
	shared map[[2]uint64]weak.Pointer[window]
}

// empty has the next reading use the segments again, and so notice any damage to them.
func (ws *windows) empty() {
	ws.shared = nil
	for i := range ws.tree {
		ws.tree[i].bytes = ws.tree[i].bytes[:0]
	}
	for _, w := range [...]*window{&ws.ticks, &ws.pins, &ws.groups, &ws.entries, &ws.row, &ws.table, &ws.terms, &ws.values, &ws.brief} {
		w.bytes = w.bytes[:0]
	}
}

// pages gives one goroutine checked access to a body. A page that fails is restored from the parity if possible, and
// otherwise read panics.
type pages struct {
	*body
	*windows
	mapped []byte     // the body, in the mapping that suits this reader
	chunks *chunkSums // nil in a scan

	strict  bool              // a damaged page is an error, even if it could be restored
	patches map[uint32][]byte // the pages restored from the parity

	disk vfs.Mapping // set if pages are likely to be out of memory
}

// read returns n checked bytes, which are valid until the next read into w. It must run under guard.
func (p *pages) read(w *window, at, n uint64) []byte {
	from, size := p.origin+at-w.address, uint64(len(w.bytes))
	if from > size || n > size-from {
		p.load(w, at, n)
		from = p.origin + at - w.address
	}
	return w.bytes[from : from+n : from+n]
}

// readOn is read, with all further bytes that the window has.
func (p *pages) readOn(w *window, at, n uint64) []byte {
	p.read(w, at, n)
	return w.bytes[p.origin+at-w.address:]
}

// readShared is read for a long run that many readers may be at together. They get one copy, which lasts while any keeps its window.
func (p *pages) readShared(at, n uint64) (*window, []byte) {
	key := [2]uint64{p.origin + at, n}
	w := p.shared[key].Value()
	if w == nil {
		w = new(window)
		if p.load(w, at, n); p.shared == nil {
			p.shared = map[[2]uint64]weak.Pointer[window]{}
		}
		p.shared[key] = weak.Make(w)
	}
	return w, p.read(w, at, n)
}

// load moves a window to the chunks or pages that hold n bytes. It keeps those of them that the window has already.
func (p *pages) load(w *window, at, n uint64) {
	if p.cutShort && at+n > uint64(len(p.mapped)) {
		panic(damage("the file is cut short"))
	}
	_ = p.mapped[at : at+n]
	unit := uint64(chunkBytes)
	if p.chunks == nil {
		unit = pageBytes
	}
	from, to := at&-unit, min((at+n+unit-1)&-unit, uint64(len(p.mapped)))
	kept := w.bytes[min(p.origin+from-w.address, uint64(len(w.bytes))):]
	w.address, w.bytes = p.origin+from, slices.Grow(append(w.bytes[:0], kept...), int(to-from)-len(kept))
	for next := from + uint64(len(kept)); next < to; {
		end := min(next|(pageBytes-1)+1, to)
		dst := w.bytes[next-from : end-from]
		if p.chunks == nil || !p.chunks.copy(dst, p.mapped[next:end], p.origin+next) {
			copy(dst, p.checkedPage(uint32(next / pageBytes))[next%pageBytes:])
		}
		w.bytes, next = w.bytes[:end-from], end
	}
}

// checkedPage returns a sound copy of a page, which is valid until the next call.
func (p *pages) checkedPage(n uint32) []byte {
	if restored := p.patches[n]; restored != nil {
		return restored
	}
	at := uint64(n) * pageBytes
	page := p.windows.page[:len(p.body.page(n))]
	if !p.copyPage(page, p.mapped[at:], n) {
		return p.patch(n)
	}
	if p.chunks != nil {
		p.chunks.learn(page, p.origin+at)
	}
	return page
}

func (p *pages) uint32(at uint64) uint32 { return le.Uint32(p.read(&p.brief, at, 4)) }
func (p *pages) uint64(at uint64) uint64 { return le.Uint64(p.read(&p.brief, at, 8)) }
