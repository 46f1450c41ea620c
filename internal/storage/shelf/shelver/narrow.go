package shelver

import (
	"slices"
	"time"

	"tidewater/internal/storage/shelf/layout"
)

// narrowing rids the shelves' outline of the records that were hidden up to a sequence.
type narrowing struct {
	upTo  uint64
	epoch uint64
	began time.Duration
	// exposing is the segments that had deletions once every earlier job had ended. It is nil until then.
	exposing map[*layout.File]bool
}

// narrow has merge write anew each segment that may have an earlier version of a hidden record, and then logs the outline of
// what is left. Records that are hidden meanwhile wait for the next time.
func (p *plan) narrow() {
	hidden, n := p.cfg.Store.ShelvesExpose(), &p.narrowing
	if hidden == 0 || n.upTo == 0 || n.epoch != p.epoch {
		*n = narrowing{upTo: hidden, epoch: p.epoch, began: p.now}
		return // the plan's table may be from before that hiding
	}
	if n.exposing == nil {
		if p.running(func(j *job) bool { return j.began <= n.began }) {
			return
		}
		n.exposing = map[*layout.File]bool{}
		for i, seg := range p.Segments {
			n.exposing[seg.File] = len(p.Deleted[i].Docs) > 0
		}
	}
	if slices.ContainsFunc(p.Segments, func(seg layout.Segment) bool { return n.exposing[seg.File] }) {
		return
	}
	change := layout.Change{Step: layout.Outline, Fence: n.upTo}
	p.start("taking hidden records out of the outline", nil, func(j *job) error {
		if err := j.outline(change); err != nil {
			return err
		}
		j.mu.Lock()
		defer j.mu.Unlock()
		j.narrowing = narrowing{}
		return nil
	})
}
