package store

import (
	"sync"
	"sync/atomic"

	"tidewater/internal/model/record"
)

// A merge copies bodies that share its phrase book, and must code all others again. So the runs of a load share one from
// the start: the second large batch founds a book as a large archive would have it, and those beside it wait for that.
// One large batch alone says nothing of what follows, and a small archive is quicker to read with a book of its own size.

// founder lets one batch at a time found a book.
type founder struct {
	mu      sync.Mutex
	batches atomic.Int64 // large ones, since the store was opened
}

// lendsBetterThan prefers a book that will last to that of a larger segment. Other may be nil.
func (seg *segment) lendsBetterThan(other *segment) bool {
	if other == nil || seg.HasFinalBook() == other.HasFinalBook() {
		return other == nil || seg.Len() > other.Len()
	}
	return seg.HasFinalBook()
}

// addRun stages some records with the final book of their archive, and founds that if there is none.
func (st *stage) addRun(records []*record.Record) (*stagedFile, error) {
	st.founder.mu.Lock()
	letOthersOn := sync.OnceFunc(st.founder.mu.Unlock)
	defer letOthersOn()
	// A segment leaves the stage only after a snapshot shows it, so the stage is searched first.
	var staged *segment
	if st.each(func(f *stagedFile) bool {
		if f.seg.HasFinalBook() {
			staged = f.seg
			staged.retain()
		}
		return staged != nil
	}) {
		defer staged.release()
	}
	return st.addSegment(func(snap *Snapshot) (*segment, error) {
		b := snap.basis()
		if staged != nil && staged.era == b.era && (b.like == nil || !b.like.HasFinalBook()) {
			b.like = staged
		}
		if b.isRun = true; b.like != nil && b.like.HasFinalBook() {
			letOthersOn()
		}
		return st.writeRecords(b, records)
	})
}
