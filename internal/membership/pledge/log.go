package pledge

import (
	"slices"
	"sync"

	"tidewater/internal/transport/wire"
)

// ExtendLog returns the log of next, given that of prev, which it leaves as it is. Either pledge may be nil.
// A manifest ships only what its parts gain at their ends, so a wide pledge that gains a few cells costs a
// few bytes. The log starts afresh once it is a quarter longer than the pledge. Each entry is:
//
//	number | kind and mirror | witnesses | length | the cells gained or lost since the entry before
func ExtendLog(log []byte, prev, next *Pledge) []byte {
	if next == nil {
		return nil
	}
	entry := func(dst []byte, cells Cells) []byte {
		return wire.AppendBytes(next.appendTerms(dst), cells.append(nil))
	}
	if prev == nil {
		return entry(nil, next.Cells)
	}
	was, is := prev.Cells.edges(), next.Cells.edges()
	if next.Number == prev.Number && next.Kind == prev.Kind && next.Mirror == prev.Mirror && slices.Equal(next.Witnesses, prev.Witnesses) && slices.Equal(was, is) {
		return log
	}
	whole, change := entry(nil, next.Cells), toggle(was, is)
	if log = entry(slices.Clip(log), Cells{list: change}); len(log) > len(whole)+len(whole)/4 || len(change) > 2*maxRuns {
		return whole
	}
	return log
}

// ReadLog reads to the end, and returns the pledge that a log amounts to. Only a silent member is
// judged by its cells, so they are decoded at their first use, and the input must never change.
func ReadLog(r *wire.Reader) (p *Pledge) {
	var changes [][]byte
	for r.Len() > 0 {
		p = readTerms(r)
		changes = append(changes, r.Bytes())
	}
	if p != nil {
		p.Cells.unread = sync.OnceValue(func() []uint32 { return replay(changes) })
	}
	return p
}

// replay returns the edges that the changes leave. If they make no sense, the cells are the whole world.
func replay(changes [][]byte) []uint32 {
	var all []uint32
	for _, change := range changes {
		r := wire.NewReader(change)
		if all = append(all, readCells(&r).list...); r.Done() != nil {
			return []uint32{0, rows * columns}
		}
	}
	slices.Sort(all)
	return toggle(all, nil)
}

// toggle merges two ascending lists of edges, and keeps those that occur an odd number of
// times. They are the edges of the cells that lie in an odd number of the sets.
func toggle(a, b []uint32) (odd []uint32) {
	for ; len(a)+len(b) > 0; a = a[1:] {
		if len(a) == 0 || len(b) > 0 && b[0] < a[0] {
			a, b = b, a
		}
		if n := len(odd); n > 0 && odd[n-1] == a[0] {
			odd = odd[:n-1]
		} else {
			odd = append(odd, a[0])
		}
	}
	return odd
}
