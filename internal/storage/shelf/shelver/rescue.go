package shelver

import (
	"cmp"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

// rescue looks after the segments of which no shelf has a sound copy. It has the damaged copies joined. Of those segments that
// the operator has named it gives up what no copy has, once every shelf that is in use has said what it has.
func (p *plan) rescue() {
	request, asked := p.requests[store.LoseSegments]
	allHeard, waits := true, false
	for at, w := range p.seen {
		service := p.Shelves[at].Service
		allHeard = allHeard && (service == layout.Retired || w.askedAt > p.losingSince && (w.state == up || service == layout.Retiring))
	}
	for segment, seg := range p.Segments {
		if len(p.holders(seg.Digest.Name())) > 0 {
			continue
		}
		named, listers := slices.Contains(request.Segments, seg.Digest), p.listers(seg.Digest.Name())
		switch waits = waits || named; {
		case p.claimed(segment) || p.Live(segment) == 0: // merge drops one that is empty
		case listers != nil:
			p.startMend(segment, listers, named && allHeard)
		case named && allHeard:
			p.start("giving up "+short(seg), []int{segment}, func(j *job) error { return j.lose(segment) })
		}
	}
	if asked && allHeard && !waits {
		p.dismiss(store.LoseSegments)
	}
}

// dismissMootLoss is for a machine that does not lead. It removes a request whose segments are each back or given up,
// which would otherwise cover a later loss.
func (p *plan) dismissMootLoss() {
	request, asked := p.requests[store.LoseSegments]
	if asked && !slices.ContainsFunc(p.Segments, func(seg layout.Segment) bool {
		return slices.Contains(request.Segments, seg.Digest) && len(p.holders(seg.Digest.Name())) == 0
	}) {
		p.dismiss(store.LoseSegments)
	}
}

// listers is holders for copies in any state.
func (p *plan) listers(name layout.Name) (shelves []int) {
	for at, w := range p.seen {
		if _, has := w.files[name]; has && w.state == up && p.Shelves[at].Service != layout.Retired {
			shelves = append(shelves, at)
		}
	}
	return shelves
}

// startMend gives the work to the one of a segment's listers that has gone longest without a failure.
func (p *plan) startMend(segment int, listers []int, mayLose bool) {
	name := "mending "
	if mayLose {
		name = "salvaging "
	}
	slices.SortStableFunc(listers, func(a, b int) int { return cmp.Compare(p.seen[a].balksUntil, p.seen[b].balksUntil) })
	if !p.busy(listers[0]) {
		p.assign(p.start(name+short(p.Segments[segment]), []int{segment}, func(j *job) error { return j.mend(segment, listers, mayLose) }), listers[0], 0)
	}
}

// mend leaves one sound copy, on the first of the listers. Repair makes the others.
func (j *job) mend(segment int, listers []int, mayLose bool) error {
	t := j.base
	seg, part, builder := t.Segments[segment], shelf.PartOf(t, segment), &t.Shelves[listers[0]]
	req := &shelf.Request{Op: shelf.OpMend, Epoch: j.rank, Digest: seg.Digest, At: uint64(seg.Size), Data: part.Append(nil), Written: []uint64{seg.Newest}, MayLose: mayLose}
	for _, at := range listers[1:] {
		req.Sources = append(req.Sources, t.Shelves[at])
	}
	payload, err := shelf.Do(j.cfg.Host, builder, req, j.stopFor(builder))
	if err != nil {
		return err
	}
	mended, err := shelf.ParseMerged(payload)
	switch {
	case err == nil && len(mended.Outputs) == 0 && mayLose:
		return j.lose(segment)
	case err != nil || len(mended.Outputs) != 1:
		return wire.ErrMalformed
	}
	output := layout.Segment{File: mended.Outputs[0].File, Copies: listers[:1], Purge: t.PurgeBegun, Newest: seg.Newest}
	if j.noteKept(builder, output.Digest); output.Digest == seg.Digest {
		return nil
	}
	if len(mended.Moved) != 1 || len(mended.Moved[0]) != seg.Bounds.Docs {
		return wire.ErrMalformed
	}
	step := layout.Merge // which fits only if no record is lost
	if lost := t.Live(segment) - output.Bounds.Docs; lost > 0 && mayLose {
		step = layout.Lose
		j.noteLosing(seg, lost)
	}
	return j.replace(step, []int{segment}, []layout.Added{{Segment: output}}, mended.Moved)
}

func (j *job) lose(segment int) error {
	j.noteLosing(j.base.Segments[segment], j.base.Live(segment))
	return j.logAsIs(layout.Change{Step: layout.Lose, Removed: j.claims})
}

// noteLosing also makes the segment a stray, so that a copy which turns up stays for strayTime.
func (j *job) noteLosing(seg layout.Segment, records int) {
	j.cfg.Log.Warn("giving up a segment that no shelf has whole", "digest", seg.Digest, "records", records)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.made = slices.DeleteFunc(j.made, func(name layout.Name) bool { return name == seg.Digest.Name() })
}
