package store

import (
	"cmp"
	"slices"

	"tidewater/internal/storage/index"
)

// A load in large batches is a sorted build. Each batch is written once, as a run: an ordinary segment, which is durable,
// searched and mirrored like any other. While the load lasts, runs are merged only when they fill a whole segment, and
// full segments are cut only when there are enough for the widest cut. So a record of an archive of 250 million is
// rewritten twice, and is not parsed again. Once writes pause, Tidy merges and cuts what is left.

// The paces of writes. The faster they come, the more segments wait for a merge.
const (
	steady   = iota // small batches have filled a buffer since the last bulk one
	loading         // the last bulk batch was of ordinary size
	building        // its segment had limits.build bytes
)

// noteSteady follows the flush of a full buffer.
func (p *policy) noteSteady() { p.pace.Store(steady) }

// noteBulk follows a batch that was written as a segment.
func (p *policy) noteBulk(seg *segment) {
	if p.limits.build > 0 && seg.Size() >= p.limits.build {
		p.pace.Store(building)
		seg.isRun.Store(true)
	} else {
		p.pace.Store(loading)
	}
}

// mostRuns is how many runs one merge takes. Smaller segments are merged as usual until they count as runs.
const mostRuns = 256

// isRun reports whether a segment is large enough to wait, during a load, until its like fill a whole one.
func (l limits) isRun(c candidate) bool {
	const ofLargeRecords = 3 << 20 // a batch of a bulk import makes as many bytes, and that of another does not
	return c.size >= max(l.segment/mostRuns, 16*l.tiny) || c.bytes >= ofLargeRecords
}

// Unmerged returns how many records are in runs that Tidy would merge. They are far cheaper to summarise after that.
func (snap *Snapshot) Unmerged() int64 {
	if snap.lineup == nil {
		return 0
	}
	return snap.lineup.unmerged
}

func (l limits) unmerged(snap *Snapshot) (records int64) {
	var all []candidate
	for i, part := range snap.parts {
		if snap.origins[i].segment != nil {
			all = append(all, candidate{part: i, live: live(part), size: l.size(part)})
		}
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(a.size, b.size) })
	for _, c := range l.tier(all, l.segment, tidyGrowth) {
		if snap.origins[c.part].segment.isRun.Load() {
			records += int64(c.live)
		}
	}
	return records
}

func (p *policy) pickInLoad(idle []candidate) []candidate {
	return p.pickTier(idle, max(growth, p.limits.loadGrowth))
}

func (p *policy) pickInBuild(idle []candidate) []candidate {
	if chosen := p.pickInLoad(slices.DeleteFunc(slices.Clone(idle), p.limits.isRun)); len(chosen) > 0 || !p.long.mayStartLocked() {
		return chosen
	}
	// Batches too small to found a book are merged as soon as they are enough for one, and later bodies are then coded only once.
	if like := p.current.Load().basis().like; like != nil && !like.HasFinalBook() && !like.merging &&
		total(idle) >= index.LeastPackedDocs && !p.limits.full(totalSize(idle)) {
		return idle
	}
	return p.pickRuns(idle, 1)
}

// pickRuns chooses the oldest runs that fit one segment, if the runs would make more than so many. A file is often in
// some order, so those that came together are likeliest to belong together.
func (p *policy) pickRuns(idle []candidate, segments int) []candidate {
	runs := slices.DeleteFunc(slices.Clone(idle), func(c candidate) bool { return !p.limits.isRun(c) || p.limits.full(c.size) })
	if totalSize(runs) <= segments*p.limits.segment && len(runs) <= segments*mostRuns {
		return nil
	}
	origins := p.current.Load().origins
	slices.SortStableFunc(runs, func(a, b candidate) int { return cmp.Compare(origins[a.part].newest, origins[b.part].newest) })
	runs = runs[:min(len(runs), mostRuns)]
	for size := totalSize(runs); size > p.limits.segment; runs = runs[:len(runs)-1] {
		size -= runs[len(runs)-1].size
	}
	return runs
}
