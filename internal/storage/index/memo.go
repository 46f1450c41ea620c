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
	// Of the candidates that need a test of area, a search looks for memos once it has had recallDocs in all, and makes
	// one for a segment in which it has had noteDocs.
	recallDocs, noteDocs = 128, 1024
	memoPageLeaves       = 32
	// When a segment gets a new memo, old ones are evicted until all take at most a byte a doc, plus memoSpareBytes.
	memoSpareBytes = 16 << 10
)

// memo caches, for one segment and one region, which docs searches have tested against the region and which passed. A
// region's outline often follows a coast, where the records lie too, so a count may need millions of exact tests. But
// the same regions are searched again and again, and a segment never changes. Bits are only ever set, so searches share
// a memo without a lock.
type memo struct {
	pages  []atomic.Pointer[memoPage]
	bytes  atomic.Int64
	counts atomic.Int32 // until inside is known
	inside atomic.Pointer[regionDocs]
	used   uint64 // the value of memos.clock at its last use
}

// memoPage has, for each leaf, the docs that were tested and those that passed.
type memoPage [memoPageLeaves]struct{ known, inside atomic.Uint64 }

// recall returns the docs of a leaf that have been tested, and those of them that passed. It is safe beside note, which
// sets inside before known, while recall reads known first.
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

// memos is one segment's cache of memos. The least recently used is evicted first.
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
