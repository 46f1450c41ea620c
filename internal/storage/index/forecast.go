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
	for _, e := range [...]extent{l.Book, l.Groups, l.Tree, {l.Ticks.At, ticks}, s.fineTicks, l.section(idFilterSection).extent, l.TermIndex, l.TermKeys, l.TermTable} {
		add(pagecache.Certain, e)
	}
	add(pagecache.Possible, extent{l.Ticks.At + ticks, l.Ticks.Len - ticks})
	r := read.of(s)
	r.pages.want(l.TermIndex)
	for i, end := 0, uint64(0); l.nearLists && i < r.termBlocks(); i++ {
		block, near := r.blockAt(i)
		if block.At != end { // it is the first of a batch
			add(pagecache.Likely, extent{near, block.At - near})
		}
		add(pagecache.Certain, block)
		end = block.At + block.Len
	}
	add(pagecache.Possible, l.terms().extent)
	return f
}
