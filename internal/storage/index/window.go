package index

import (
	"errors"
	"slices"
	"weak"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
)

// chunkBytes is the least that a search copies out of the cache.
const chunkBytes = 256

// window is a checked copy of a run of bytes of some body. The zero value is empty.
type window struct {
	address uint64
	bytes   []byte
	list    extent // if it is for reading a list of postings, that list
	stream  stream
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
	cache  pagecache.Reader
	scan   vfs.Scan
}

// empty has the next reading use the segments again, and so notice any damage to them.
func (ws *windows) empty() {
	ws.shared = nil
	ws.cache.Reset()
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
	*pagefile
	*windows
	mapped   []byte // the body, in the mapping that suits this reader
	searches bool   // it reads through the cache

	strict  bool              // a damaged page is an error, even if it could be restored
	patches map[uint32][]byte // the pages restored from the parity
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
	if !p.searches || p.cached.InPlace() {
		unit = pageBytes
	}
	from, to := at&-unit, min((at+n+unit-1)&-unit, uint64(len(p.mapped)))
	kept := w.bytes[min(p.origin+from-w.address, uint64(len(w.bytes))):]
	w.address, w.bytes = p.origin+from, slices.Grow(append(w.bytes[:0], kept...), int(to-from)-len(kept))
	for next := from + uint64(len(kept)); next < to; {
		end := min(next|(pageBytes-1)+1, to)
		dst := w.bytes[next-from : end-from]
		if !p.searches || !p.copyCached(w, dst, next, to) {
			copy(dst, p.checkedPage(uint32(next / pageBytes))[next%pageBytes:])
		}
		w.bytes, next = w.bytes[:end-from], end
	}
}

// copyCached fills a part of a window from within one page, on the way to an offset, and reports whether the cache could get that sound.
func (p *pages) copyCached(w *window, dst []byte, at, to uint64) bool {
	if p.cache.CopyHeld(p.cached, dst, at) {
		return true
	}
	if p.patches[uint32(at/pageBytes)] != nil {
		return false
	}
	if p.cold() {
		p.wantWith(w, extent{at, to - at})
	}
	p.want(extent{at, to - at})
	err := p.cache.Read(p.cached, dst, at)
	if errors.Is(err, pagecache.ErrStopped) {
		panic(stopped{})
	}
	if errors.Is(err, pagecache.ErrUnsound) { // even if the next try passes
		p.raiseAlarm()
	}
	return err == nil
}

// checkedPage returns a sound copy of a page, which is valid until the next call.
func (p *pages) checkedPage(n uint32) []byte {
	if restored := p.patches[n]; restored != nil {
		return restored
	}
	if p.onDisk {
		if p.searches {
			return p.pageAside(n)
		}
		p.scan.Need(p.mapped, int(n)*pageBytes, pageBytes)
		p.scan.Need(p.sums, 4*int(n), 4)
	}
	page := p.windows.page[:len(p.pagefile.page(n))]
	if !p.copyPage(page, p.mapped[uint64(n)*pageBytes:], n) {
		return p.patch(n)
	}
	return page
}

// pageAside is checkedPage for a search that the cache has failed. Restoring a page may take seconds of the disk, which
// the search need not wait out.
func (p *pages) pageAside(n uint32) []byte {
	var page []byte
	var failed error
	other := pages{pagefile: p.pagefile, windows: new(windows), mapped: p.bytes}
	err := p.cache.Aside(p.cached, func() {
		defer guard(&failed, trapFaults())
		page = other.checkedPage(n)
	})
	if errors.Is(err, pagecache.ErrStopped) {
		panic(stopped{})
	}
	if err != nil || failed != nil {
		panic(badPage(n))
	}
	return p.keepPatch(n, page)
}

func (p *pages) uint32(at uint64) uint32 { return le.Uint32(p.read(&p.brief, at, 4)) }
func (p *pages) uint64(at uint64) uint64 { return le.Uint64(p.read(&p.brief, at, 8)) }
