package store

import (
	"sync/atomic"

	"tidewater/internal/storage/index"
)

// lineup is what snapshots share from one flush, merge or bulk batch to the next: the same segments in
// the same order. It holds the segments for all of them, so that an ordinary commit need touch none.
type lineup struct {
	refs      atomic.Int32
	segments  []*segment // the first parts; the others are buffers
	places    map[index.Source]int
	small     int   // parts that were not full when the lineup was made
	records   int64 // live at that time
	unmerged  int64 // of those; see Unmerged
	bytes     int64 // of the segments
	largest   int64 // the bytes of one of them
	unpurged  int   // segments of an earlier era
	bulks     int   // segments that only the log names
	restricts bool  // some segment has restricted docs
}

func newLineup(snap *Snapshot, l limits) *lineup {
	up := &lineup{places: make(map[index.Source]int, len(snap.parts)), records: snap.ownRecords(), unmerged: l.unmerged(snap)}
	for i, part := range snap.parts {
		if !l.full(l.size(part)) {
			up.small++
		}
		if seg := snap.origins[i].segment; seg != nil {
			seg.retain()
			up.restricts = up.restricts || seg.Restricts()
			up.segments, up.places[part.Source] = append(up.segments, seg), i
			if up.bytes, up.largest = up.bytes+seg.Size(), max(up.largest, seg.Size()); snap.unpurged(i) {
				up.unpurged++
			}
			if !snap.listed(i) {
				up.bulks++
			}
		}
	}
	return up
}

func (up *lineup) release() {
	if up.refs.Add(-1) == 0 {
		for _, seg := range up.segments {
			seg.release()
		}
	}
}
