package index

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/query"
)

const (
	// A search looks for memos once it has found recallDocs candidates near its
	// outline, and makes one for a segment that has noteDocs of them.
	recallDocs, noteDocs = 128, 1024
	memoPageLeaves       = 32
	// Before it gets another, a segment's memos are cut to a byte a doc and this many more.
	memoSpareBytes = 16 << 10
)

// memo holds which docs of a segment searches have found in or out of one region.
// Records crowd along the very shores that bays are cut from, so a count may test
// millions of them; but the same bays are asked for all day, and a segment never changes.
type memo struct {
	pages []atomic.Pointer[memoPage]
	bytes atomic.Int64
	used  uint64 // when, by the clock of its memos
}

// memoPage has, for each leaf, the docs that were tested and those that passed.
type memoPage [memoPageLeaves]struct{ known, inside atomic.Uint64 }

// recall returns nothing that is not so, whatever note does meanwhile.
func (m *memo) recall(leaf uint32) (known, inside uint64) {
	page := m.pages[leaf/memoPageLeaves].Load()
	if page == nil {
		return 0, 0
	}
	known = page[leaf%memoPageLeaves].known.Load()
	return known, known & page[leaf%memoPageLeaves].inside.Load()
}

// warm prefetches what is known of a leaf.
func (m *memo) warm(leaf uint32) {
	if page := m.pages[leaf/memoPageLeaves].Load(); page != nil {
		cpu.PrefetchAt(&page[leaf%memoPageLeaves])
	}
}

func (m *memo) note(leaf uint32, known, inside uint64) {
	slot := &m.pages[leaf/memoPageLeaves]
	if slot.Load() == nil && slot.CompareAndSwap(nil, new(memoPage)) {
		m.bytes.Add(int64(unsafe.Sizeof(memoPage{})))
	}
	l := &slot.Load()[leaf%memoPageLeaves]
	l.inside.Or(inside)
	l.known.Or(known)
}

// memos is those of one segment.
type memos struct {
	mu    sync.Mutex
	all   [2]map[string]*memo // by shape: for intersects, and for within
	clock uint64
}

// memoOf returns the memo for a search's area, or nil. It makes one if asked to, and if that is worth it.
func (s *Segment) memoOf(q query.Parts, create bool) *memo {
	region, test := q.Intersects, 0
	if region == nil {
		region, test = q.Within, 1
	}
	pages := leaves(s.layout.Docs)/memoPageLeaves + 1
	size, most := int64(len(region.Shape()))+8*int64(pages), int64(s.layout.Docs)+memoSpareBytes
	// A box is quickly tested, and seldom drawn twice.
	if q.Intersects != nil && q.Within != nil || region.IsBox() || size > most/4 {
		return nil
	}
	ms := &s.memos
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := ms.all[test][string(region.Shape())]
	if m == nil {
		if !create {
			return nil
		}
		ms.trim(most - size)
		if ms.all[test] == nil {
			ms.all[test] = map[string]*memo{}
		}
		m = &memo{pages: make([]atomic.Pointer[memoPage], pages)}
		m.bytes.Store(size)
		ms.all[test][string(region.Shape())] = m
	}
	ms.clock++
	m.used = ms.clock
	return m
}

// trim forgets the memos that have gone unused for longest, until the rest fit.
func (ms *memos) trim(most int64) {
	byUse := slices.AppendSeq(slices.Collect(maps.Values(ms.all[0])), maps.Values(ms.all[1]))
	slices.SortFunc(byUse, func(a, b *memo) int { return cmp.Compare(b.used, a.used) })
	for _, last := range byUse {
		if most -= last.bytes.Load(); most < 0 {
			for _, byShape := range ms.all {
				maps.DeleteFunc(byShape, func(_ string, m *memo) bool { return m.used <= last.used })
			}
			return
		}
	}
}
