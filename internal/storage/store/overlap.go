package store

import (
	"cmp"
	"slices"

	"tidewater/internal/storage/index"
)

// cutState is what the choice of a cut depends on.
type cutState struct {
	files uint64 // the sum of the numbers of the full segments, which changes with them since numbers only grow
	least int    // segments in a cut
	room  int64  // for how many of them
}

func (ct *cutter) widest() int { return max(ct.spare.CutSegments, index.CutSegments) }

// pick returns the segments that a cut would do most for, if any are worth it and the disk has room.
func (ct *cutter) pick(least int) ([]*segment, *index.Regions) {
	snap := ct.current.hold()
	defer snap.Release()
	var full []*segment
	var files uint64
	for i, seg := range snap.lineup.segments {
		if snap.listed(i) && !snap.unpurged(i) && !seg.suspect.Load() && !seg.divided && ct.limits.full(ct.limits.size(snap.parts[i])) {
			full, files = append(full, seg), files+seg.file
		}
	}
	if len(full) < max(least, 2) {
		return nil, nil
	}
	room := ct.folder.fs.Room() / 3 * 2
	state := &cutState{files, least, min(room/snap.lineup.largest, int64(ct.widest()))}
	if last := ct.uncut.Load(); last != nil && *last == *state {
		return nil, nil
	}
	regions := ct.regions(snap)
	chosen := deepest(full, regions, index.CutLimit{Least: least, Most: ct.widest(), Bytes: room, Hopeful: !ct.narrow.Load()})
	if len(chosen) == 0 {
		ct.uncut.Store(state)
	}
	return chosen, regions
}

// regions divides the map by where the archive's records are. A segment whose bounds cannot be read has no say.
func (ct *cutter) regions(snap *Snapshot) *index.Regions {
	var all []*index.Bounds
	for _, seg := range snap.lineup.segments {
		if b, err := seg.Bounds(); err == nil {
			all = append(all, b)
		}
	}
	return index.RegionsOf(all, ct.limits.segment)
}

// deepest is index.CutLimit.Deepest for segments, the oldest first. It leaves out those whose bounds cannot be read.
func deepest(full []*segment, regions *index.Regions, limit index.CutLimit) (chosen []*segment) {
	var known []*segment
	var candidates []index.Overlapping
	slices.SortFunc(full, func(a, b *segment) int { return cmp.Compare(a.file, b.file) })
	for _, seg := range full {
		if b, err := seg.Bounds(); err == nil {
			known, candidates = append(known, seg), append(candidates, index.Overlapping{Bounds: b, Size: seg.Size(), Fullness: seg.Fullness()})
		}
	}
	for _, i := range limit.Deepest(candidates, regions) {
		chosen = append(chosen, known[i])
	}
	return chosen
}
