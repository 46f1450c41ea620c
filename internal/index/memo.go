package index

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"tidewater/internal/geo"
)

const (
	// memoLeaves is how many leaves of a segment a search finds near its outline before it uses a memo.
	memoLeaves     = 16
	memoPageLeaves = 64
	// A segment's memos take a byte a doc at most, and this many more.
	memoSpareBytes = 16 << 10
)

// memo holds which docs of a segment searches have found in or out of one region.
// Records crowd along the very shores that bays are cut from, so a count may test
// millions of them; but the same bays are asked for all day, and a segment never changes.
type memo struct {
	owner *memos
	pages []atomic.Pointer[memoPage]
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

func (m *memo) note(leaf uint32, known, inside uint64) {
	slot := &m.pages[leaf/memoPageLeaves]
	if slot.Load() == nil && slot.CompareAndSwap(nil, new(memoPage)) {
		m.owner.bytes.Add(int64(unsafe.Sizeof(memoPage{})))
	}
	l := &slot.Load()[leaf%memoPageLeaves]
	l.inside.Or(inside)
	l.known.Or(known)
}

// memos is those of one segment. When they grow too large, all are forgotten.
type memos struct {
	mu      sync.Mutex
	byShape [2]map[string]*memo // for intersects, and for within
	bytes   atomic.Int64
}

// memoOf returns the memo for a search's area, or nil if that is not worth one.
func (s *Segment) memoOf(intersects, within *geo.Region) *memo {
	region, test := intersects, 0
	if intersects == nil {
		region, test = within, 1
	}
	pages := leaves(s.layout.Docs)/memoPageLeaves + 1
	size, most := int64(len(region.Shape()))+8*int64(pages), int64(s.layout.Docs)+memoSpareBytes
	// A box is quickly tested, and seldom drawn twice.
	if intersects != nil && within != nil || region.IsBox() || size > most/4 {
		return nil
	}
	all := &s.memos
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byShape[0] == nil || all.bytes.Load() > most {
		all.byShape = [2]map[string]*memo{{}, {}}
		all.bytes.Store(0)
	}
	m := all.byShape[test][string(region.Shape())]
	if m == nil {
		m = &memo{all, make([]atomic.Pointer[memoPage], pages)}
		all.byShape[test][string(region.Shape())] = m
		all.bytes.Add(size)
	}
	return m
}
