package index

import (
	"sync"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/memory"
)

// A search says what it will read next, so that the waits for memory overlap, and those for the disk if that is busy.
// Page faults would read one page at a time. Only speed depends on anything here.

// warm prefetches what read will need.
func (p *pages) warm(at, n uint64) {
	p.fetch(extent{at, n})
	p.prefetch(extent{at, n})
}

func (p *pages) prefetch(e extent) {
	if p.chunks != nil {
		p.chunks.warm(p.origin + e.At)
		cpu.Prefetch(p.mapped[e.At&^(chunkBytes-1) : min((e.At+e.Len+chunkBytes-1)&^(chunkBytes-1), uint64(len(p.mapped)))])
	}
}

// warmInRun is warm for one of several extents in ascending order. It joins neighbours into a run, so that the disk
// gets one request for them, and returns the run that is still to be fetched.
func (p *pages) warmInRun(run, next extent) extent {
	if p.prefetch(next); run.Len > 0 && pageCount(run.At+run.Len) >= next.At/pageBytes {
		return extent{run.At, next.At + next.Len - run.At}
	}
	p.fetch(run)
	return next
}

// fetch asks a busy disk for pages without waiting. That takes a system call, so it skips those that were used lately.
func (p *pages) fetch(e extent) {
	if p.disk == nil || e.Len == 0 {
		return
	}
	first, end := e.At+e.Len, uint64(0)
	for page := e.At &^ (pageBytes - 1); page < e.At+e.Len; page += pageBytes {
		if !p.chunks.markUsed(p.origin + page) {
			first, end = min(first, page), page+1
		}
	}
	if first < end {
		p.disk.Fetch(first, end)
	}
}

// stream follows reads that go forwards, to tell when they use page after page.
type stream struct {
	start, last uint64 // the first and the latest page of the present run
	fetched     uint64 // the page before which all have been asked for
	sought      uint32 // the last doc for which seekAhead has asked
}

// readAhead comes before each read of a stream, which ends at end. Where pages must come from the disk, it asks for as
// many more as the present run has used. One large read costs little more than a small one.
func (p *pages) readAhead(s *stream, at, end uint64) {
	const leastRun, mostAhead = 2, 32
	page := at / pageBytes
	if p.disk == nil || page == s.last {
		return
	}
	if page > s.last+2 {
		s.start = page
	}
	s.last = page
	if ahead := min(page-s.start, mostAhead); ahead >= leastRun && s.fetched <= page+ahead/2 {
		from := max(s.fetched, page) * pageBytes
		if s.fetched = page + 1 + ahead; from < end {
			p.fetch(extent{from, min(s.fetched*pageBytes, end) - from})
		}
	}
}

// seekAhead is for a bound AND or phrase whose rarest word sends seeks to one page after another of the next rarest.
// It asks the disk for the blocks in which the next few will land, as far as a doc.
func (c *condition) seekAhead(end uint32) {
	const seeks, leastGap = 16, pageBytes / 4
	if c.op != opAnd && c.op != opPhrase || c.none || len(c.byRarity) < 2 || c.byRarity[0].op != opTerm || c.byRarity[1].op != opTerm {
		return
	}
	rare, common := &c.byRarity[0].cursor, &c.byRarity[1].cursor
	if common.blocks == 0 || common.next < 0 || common.list.Len < uint64(rare.list.docs)*leastGap {
		return
	}
	for _, doc := range rare.docs[rare.i:min(rare.i+seeks, rare.n)] {
		if doc <= common.stream.sought || doc >= end {
			continue
		}
		common.stream.sought = doc
		if block := common.findBlock(doc); block > 0 && block < common.blocks {
			start := common.end(block - 1)
			common.pages.fetch(extent{common.first + uint64(start), uint64(common.end(block) - start)})
		}
	}
}

var physicalMemory = sync.OnceValue(memory.Physical)

// favour has the kernel keep in memory a part of the segment that is in constant use. A miss then reads up to
// megabytes, so it does that only if the like parts of all open segments fit in a sixth of the memory.
func (s *Segment) favour(e extent) {
	const least, memoryShare = 1 << 20, 6
	if e.Len >= least && float64(e.Len)/float64(s.layout.Body)*float64(bytesOpen()) <= float64(physicalMemory()/memoryShare) {
		s.mapping.Favour(e.At, e.At+e.Len)
	}
}
