package store

import (
	"sync/atomic"

	"tidewater/internal/storage/index"
)

// shelf is what snapshots share from one flush, merge or bulk batch to the next: the same segments in
// the same order. It holds the segments for all of them, so that an ordinary commit need touch none.
type shelf struct {
	refs     atomic.Int32
	segments []*segment // the first parts; the others are buffers
	places   map[index.Source]int
	small    int   // parts that were not full when the shelf was made
	records  int64 // live at that time
	bytes    int64 // of the segments
	largest  int64 // the bytes of one of them
	unpurged int   // segments of an earlier era
	bulks    int   // segments that only the log names
}

func newShelf(snap *Snapshot, l limits) *shelf {
	sh := &shelf{places: make(map[index.Source]int, len(snap.parts)), records: snap.Records()}
	for i, part := range snap.parts {
		if !l.full(l.size(part)) {
			sh.small++
		}
		if seg := snap.origins[i].segment; seg != nil {
			seg.retain()
			sh.segments, sh.places[part.Source] = append(sh.segments, seg), i
			if sh.bytes, sh.largest = sh.bytes+seg.Size(), max(sh.largest, seg.Size()); snap.unpurged(i) {
				sh.unpurged++
			}
			if !snap.listed(i) {
				sh.bulks++
			}
		}
	}
	return sh
}

func (sh *shelf) release() {
	if sh.refs.Add(-1) == 0 {
		for _, seg := range sh.segments {
			seg.release()
		}
	}
}
