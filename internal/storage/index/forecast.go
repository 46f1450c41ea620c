package index

import "tidewater/internal/base/pagecache"

// forecast tells the cache which parts of the segment searches are likely to need (journal/cold-start.md).
func (s *Segment) forecast() (f pagecache.Forecast) {
	read := beginReading()
	defer read.end()
	defer guard(new(error), trapFaults()) // only speed depends on it
	add := func(how pagecache.Likelihood, e extent) {
		if last := len(f[how]) - 1; last >= 0 && e.At-f[how][last].End <= pageBytes {
			f[how][last].End = e.At + e.Len
		} else if e.Len > 0 {
			f[how] = append(f[how], pagecache.Part{At: e.At, End: e.At + e.Len})
		}
	}
	l := &s.layout
	ticks := min(uint64(leaves(l.Docs))*tickBytes, l.Ticks.Len)
	for _, e := range [...]extent{l.Book, l.Groups, l.Tree, {l.Ticks.At, ticks}, l.section(idFilterSection).extent, l.TermIndex, l.TermKeys, l.TermTable} {
		add(pagecache.Certain, e)
	}
	add(pagecache.Likely, extent{l.Ticks.At + ticks, l.Ticks.Len - ticks})
	terms := l.section(termsSection).extent
	add(pagecache.Possible, terms)
	// A rare word is sought in every segment that may have it, and its list lies with its block. Long lists are read in parts.
	const likelyRun = 12 << 10
	r, end := read.of(s), terms.At
	r.pages.want(l.TermIndex)
	for i := range r.termBlocks() {
		b := r.pages.read(&r.pages.terms, r.indexAt(i), blockIndexBytes)
		block := extent{le.Uint64(b), uint64(le.Uint32(b[8:]))}
		if block.At+block.Len-end <= likelyRun {
			block = extent{end, block.At + block.Len - end}
		}
		add(pagecache.Likely, block)
		end = block.At + block.Len
	}
	return f
}
