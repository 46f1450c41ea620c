package index

import (
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/record"
)

// A doc lasts if its span is more than its sort time. A few that last for months widen every envelope, so a count since
// some day would test each leaf of the months before it. The section "lasting" lists those docs, once for each of
// lastingReaches that they have at least. Under an envelope whose sort times all lie outside a search's span, only the
// docs of one such list can match.
//
//	| postings list ... | 0 × 32 | for each list: docs u32, length u32 |
//
// Only speed depends on it, and small segments have none.
const lastingSection, lastingVersion = "lasting", 1

// lastingReaches are a microsecond, 19 hours, 13 days, 51 days and 204 days. See row.reach.
var lastingReaches = [...]byte{1, 37, 41, 43, 45}

// leastLastingDocs is the fewest docs of a segment that has the section. Tests lower it.
var leastLastingDocs = 1 << 15

// lastingWriter has the docs of each list.
type lastingWriter [len(lastingReaches)][]uint32

func (w *lastingWriter) add(doc uint32, reach byte) {
	for i := 0; i < len(w) && reach >= lastingReaches[i]; i++ {
		w[i] = append(w[i], doc)
	}
}

func (w *lastingWriter) write(out *pageWriter) {
	var lists listEncoder
	sizes := make([]byte, cpu.GapSlack)
	for _, docs := range w {
		e := out.write(lists.append(nil, &termPostings{docs: docs}))
		sizes = le.AppendUint32(le.AppendUint32(sizes, uint32(len(docs))), uint32(e.Len))
	}
	out.write(sizes)
}

func (s *reader) lastingList(n int) (l list) {
	const sizesLen = uint64(8 * len(lastingReaches))
	e := s.layout.section(lastingSection)
	l.At = e.At
	for sizes := range slices.Chunk(s.pages.read(&s.pages.brief, e.At+e.Len-sizesLen, sizesLen)[:8*(n+1)], 8) {
		l = list{extent: extent{l.At + l.Len, uint64(le.Uint32(sizes[4:]))}, docs: le.Uint32(sizes)}
	}
	return l
}

// lastingCursors reads the lists of one segment, for one walk.
type lastingCursors struct {
	cursors [len(lastingReaches)]*cursor
	bound   [len(lastingReaches)]bool
	only    *cursor // if not nil, it has all docs of the node being walked that can match
}

// reaching returns a list with every doc that has a sort time in sorts and yet overlaps span, or nil if there is none.
func (l *lastingCursors) reaching(seg *reader, sorts, span record.Span) *cursor {
	if span.Overlaps(sorts) || !seg.has(lastingSection, lastingVersion) {
		return nil
	}
	gap := distance(sorts.End, span.Start)
	if sorts.Start > span.End {
		gap = distance(span.End, sorts.Start)
	}
	n, _ := slices.BinarySearch(lastingReaches[:], gap+1)
	if n--; l.cursors[n] == nil {
		l.cursors[n] = new(cursor)
	}
	if !l.bound[n] {
		l.cursors[n].reset(seg, seg.lastingList(n))
		l.bound[n] = true
	}
	return l.cursors[n]
}
