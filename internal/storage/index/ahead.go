package index

// A search says what it will read next, so that the waits for memory overlap, and so that one batch of reads brings in
// all that the cache lacks. Only speed depends on anything here.

// warm prefetches what read will need, or has the next miss bring it in.
func (p *pages) warm(at, n uint64) {
	if e := (extent{at, n}); !p.prefetch(e) {
		p.want(e)
	}
}

// prefetch is warm for bytes that may not be needed, and so are not worth a read. It reports whether they are in memory.
func (p *pages) prefetch(e extent) bool {
	from, to := e.At&^(chunkBytes-1), min((e.At+e.Len+chunkBytes-1)&^(chunkBytes-1), uint64(len(p.mapped)))
	return !p.searches || p.cached.Prefetch(from, to-min(from, to))
}

// want has the next miss bring in some bytes.
func (p *pages) want(e extent) {
	if p.searches {
		p.cache.Want(p.cached, e.At, e.Len)
	}
}

// cold reports whether it pays to work out what will be wanted.
func (p *pages) cold() bool { return p.searches && p.cached.Cold() }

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
	if page == s.last || !p.cold() {
		return
	}
	if page > s.last+2 {
		s.start = page
	}
	s.last = page
	if ahead := min(page-s.start, mostAhead); ahead >= leastRun && s.fetched <= page+ahead/2 {
		from := max(s.fetched, page) * pageBytes
		if s.fetched = page + 1 + ahead; from < end {
			p.want(extent{from, min(s.fetched*pageBytes, end) - from})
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
			common.pages.want(extent{common.first + uint64(start), uint64(common.end(block) - start)})
		}
	}
}
