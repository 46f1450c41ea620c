package shelver

import (
	"cmp"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

const (
	// A segment is rewritten alone once one in wasteShare of its docs is deleted. So is the one with the most deletions
	// while all have more than mostDead, since the head keeps four bytes for each.
	wasteShare, mostDead = 3, 16 << 20
	// growth is how many times larger than its largest input a merge of small segments must be.
	growth = 3
	// mostInputs bounds the segments of one merge.
	mostInputs = 32
)

// merging is a merge that is to be done.
type merging struct {
	segments []int
	most     int  // docs in one output
	afresh   bool // see shelf.Request
}

// merge starts the rewrites, merges and cuts that are due. Each shelf does one at a time.
func (p *plan) merge() {
	var empty, small, full []int
	most, placeable, deadest := SegmentDocs(p.Count(layout.Active), p.Records), p.canPlace(), 0
	for _, d := range p.Deleted {
		deadest = max(deadest, len(d.Docs))
	}
	for segment, seg := range p.Segments {
		dead := len(p.Deleted[segment].Docs)
		switch alone := []int{segment}; {
		case p.claimed(segment):
		case p.Live(segment) == 0:
			empty = append(empty, segment)
		case !placeable || len(p.confirmed(seg)) == 0:
		case p.Unpurged(segment) || p.narrowing.exposing[seg.File]:
			p.startMerge(merging{alone, index.MaxDocs, true})
		case len(p.confirmed(seg)) < p.Copies: // its repair comes first
		case dead*wasteShare >= seg.Bounds.Docs || p.Dead > mostDead && dead == deadest || p.outdated(seg):
			p.startMerge(merging{alone, index.MaxDocs, false})
		case p.Live(segment) <= most/2 && p.weight(segment) <= index.MaxDocs/2:
			small = append(small, segment)
		default:
			full = append(full, segment)
		}
	}
	if empty != nil {
		p.start("dropping empty segments", empty, func(j *job) error { return j.logAsIs(layout.Change{Step: layout.Merge, Removed: j.claims}) })
	}
	p.startMerge(merging{p.tier(small, most), index.MaxDocs, false})
	p.cut(full, most)
}

// outdated reports whether all of a segment's shelves would write it otherwise. While they are of two releases, each would undo the other's work.
func (p *plan) outdated(seg layout.Segment) bool {
	return !slices.ContainsFunc(seg.Copies, func(at int) bool { return !p.seen[at].files[seg.Digest.Name()].Outdated })
}

// weight is the room that a segment's live docs take in a merge.
func (p *plan) weight(segment int) int {
	seg := p.Segments[segment]
	return store.Weight(p.Live(segment), seg.Size, seg.Fullness)
}

// tier returns the longest run of the smallest segments that is worth merging: it grows enough, or makes one that is not small.
func (p *plan) tier(small []int, most int) (chosen []int) {
	slices.SortStableFunc(small, func(a, b int) int { return cmp.Compare(p.Live(a), p.Live(b)) })
	var docs, weight int
	for i, segment := range small[:min(len(small), mostInputs)] {
		if docs, weight = docs+p.Live(segment), weight+p.weight(segment); docs > most || weight > index.MaxDocs {
			break
		}
		if docs >= growth*p.Live(segment) || docs > most/2 && 2*docs >= growth*p.Live(segment) {
			chosen = small[:i+1]
		}
	}
	return chosen
}

// cut has full segments that overlap rewritten as some that do not, so that a search needs fewer.
func (p *plan) cut(full []int, most int) {
	if p.uncut == p.Placement || len(full) == 0 {
		return
	}
	for _, segment := range full {
		most = max(most, p.Live(segment))
	}
	divided := regions(p.Table, most)
	full = p.entangled(full, divided)
	candidates := make([]index.Overlapping, len(full))
	for i, segment := range full {
		seg := p.Segments[segment]
		candidates[i] = index.Overlapping{Bounds: &seg.Bounds, Size: seg.Size, Fullness: seg.Fullness}
	}
	room := int64(1 << 62)
	for _, at := range p.suitable(nil, 0) {
		room = min(room, p.seen[at].room/3) // for the inputs and the outputs
	}
	chosen := index.Deepest(candidates, divided, room)
	for i := range chosen {
		chosen[i] = full[chosen[i]]
	}
	if p.startMerge(merging{chosen, most, false}); len(chosen) == 0 && len(p.jobs) == 0 {
		p.uncut = p.Placement
	}
}

// entangled returns those of some segments that share their regions and their times with two of the others. When a region's
// boundary moves, all its slices of time seem to overlap in the order of cuts. Writing those again would spare a search little.
func (p *plan) entangled(segments []int, divided *index.Regions) (kept []int) {
	reaches, loaded := make([]index.Reach, len(segments)), make([]bool, len(segments))
	for i, segment := range segments {
		reaches[i], loaded[i] = divided.ReachOf(&p.Segments[segment].Bounds), p.isSortedPiece(p.Segments[segment])
	}
	for i, segment := range segments {
		others := 0
		for j, other := range reaches {
			if i != j && (!loaded[i] || !loaded[j]) && other.Coincides(reaches[i]) {
				others++
			}
		}
		if others >= 2 {
			kept = append(kept, segment)
		}
	}
	return kept
}

// isSortedPiece reports whether a segment came from a load that named its size. Such a load has divided all its records
// by far more marks than a table has, so its pieces only seem to overlap each other.
func (p *plan) isSortedPiece(seg layout.Segment) bool {
	return slices.ContainsFunc(seg.Copies, func(at int) bool { return layout.SizeOfLoad(p.seen[at].files[seg.Digest.Name()].Load) > 0 })
}

// startMerge gives a merge to the idle shelf that has the most of its inputs, if there is one.
func (p *plan) startMerge(m merging) {
	has := make([]int64, len(p.Shelves))
	for _, segment := range m.segments {
		seg := p.Segments[segment]
		able := p.confirmed(seg)
		if willing := slices.DeleteFunc(slices.Clone(able), p.balks); len(willing) > 0 {
			able = willing
		}
		for _, at := range able {
			if !p.busy(at) {
				has[at] += seg.Size
			}
		}
	}
	if len(m.segments) == 0 || slices.Max(has) == 0 {
		return
	}
	builder := slices.Index(has, slices.Max(has))
	p.assign(p.start("rewriting "+short(p.Segments[m.segments[0]]), m.segments, func(j *job) error { return j.merge(m, builder) }), builder, 0)
}

func (j *job) merge(m merging, builder int) error {
	t := j.base
	merged, err := j.build(m, builder)
	if err != nil {
		return err
	}
	like := layout.Segment{Purge: t.PurgeBegun} // only a merge that starts afresh takes segments from before that
	for _, segment := range m.segments {
		like.Newest = max(like.Newest, t.Segments[segment].Newest)
	}
	var outputs []layout.Added
	for i, output := range merged.Outputs {
		j.noteKept(&t.Shelves[builder], output.Digest)
		// The pieces of a cut go to different shelves, so that a count of their region runs on many.
		if like.File, like.Copies = output.File, nil; i == 0 && t.Shelves[builder].Service == layout.Active {
			like.Copies = []int{builder}
		}
		if like.Copies, err = j.spread(output.File, like.Copies...); err != nil {
			return err
		}
		outputs = append(outputs, layout.Added{Segment: like})
	}
	return j.replace(layout.Merge, m.segments, outputs, merged.Moved)
}

// replace logs that new segments take the place of those that the job claims. Moved is as in shelf.Merged.
func (j *job) replace(step layout.Step, segments []int, outputs []layout.Added, moved [][]uint32) error {
	t := j.base
	_, err := j.log(step, func(snap *store.Snapshot) (*layout.Change, error) {
		now, c := snap.Shelved(), &layout.Change{Removed: j.claims, Added: outputs}
		late := make([][]uint32, len(outputs))
		for i, segment := range segments {
			at, ok := now.Find(j.claims[i])
			if !ok || now.Segments[at].File != t.Segments[segment].File {
				return nil, store.ErrMovedOn
			}
			index.Follow(late, moved[i], slices.Values(now.Deleted[at].Docs[len(t.Deleted[segment].Docs):]))
		}
		for i := range late {
			c.Added[i].Deleted = late[i]
		}
		return c, nil
	})
	return err
}

// build has a shelf fetch the inputs of a merge, and write its outputs.
func (j *job) build(m merging, builder int) (shelf.Merged, error) {
	t := j.base
	req := &shelf.Request{Op: shelf.OpMerge, Epoch: j.rank, Data: regions(t, m.most)[:], At: uint64(m.most), Afresh: m.afresh}
	for _, segment := range m.segments {
		seg, part := t.Segments[segment], shelf.PartOf(t, segment)
		if !m.afresh { // otherwise the builder has it
			if _, err := j.keep(builder, seg.Digest, seg.Size); err != nil {
				return shelf.Merged{}, err
			}
		}
		req.Parts, req.Written = part.Append(req.Parts), append(req.Written, seg.Newest)
	}
	payload, err := shelf.Do(j.cfg.Host, &t.Shelves[builder], req, j.stopFor(&t.Shelves[builder]))
	if err != nil {
		return shelf.Merged{}, err
	}
	merged, err := shelf.ParseMerged(payload)
	if err == nil && !slices.EqualFunc(merged.Moved, m.segments, func(docs []uint32, segment int) bool { return len(docs) == t.Segments[segment].Bounds.Docs }) {
		err = wire.ErrMalformed
	}
	return merged, err
}
