package shelver

import (
	"slices"
	"time"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// renewEvery is how often shelves of 0.4.0 are asked whether they have been upgraded.
const renewEvery = time.Minute

// renewOutline reads the outlines again: at once if the stored one is unreadable, and if it is of 0.4.0, once the segments are rebuilt.
func (p *plan) renewOutline() {
	const name = "reading the outlines"
	change := layout.Change{Step: layout.Outline}
	switch {
	case len(p.Segments) == 0 || shelf.Current(p.Outline):
	case !shelf.Readable(p.Outline):
		p.start(name, nil, func(j *job) error { return j.outline(change) })
	case slices.ContainsFunc(p.Segments, p.awaitsRebuild):
		p.renewAt = 0
	case p.now >= p.renewAt && !slices.ContainsFunc(p.Segments, func(seg layout.Segment) bool { return len(p.confirmed(seg)) == 0 }):
		p.start(name, nil, func(j *job) error {
			for _, seg := range j.base.Segments {
				described, err := j.describe(seg)
				if err != nil {
					return err
				}
				if !shelf.Current(described.Outline) {
					j.mu.Lock()
					j.renewAt = j.cfg.Host.Now() + renewEvery
					j.mu.Unlock()
					return nil
				}
			}
			return j.outline(change)
		})
	}
}

func (p *plan) awaitsRebuild(seg layout.Segment) bool {
	return slices.ContainsFunc(seg.Copies, func(at int) bool { return p.seen[at].files[seg.Digest.Name()].Outdated })
}

// outdatedRecords counts those whose segments await their rebuild. If the shelves name none, all count until their outline is current.
func (p *plan) outdatedRecords() (records int64) {
	for i, seg := range p.Segments {
		if p.awaitsRebuild(seg) {
			records += int64(p.Live(i))
		}
	}
	if records == 0 && !shelf.Current(p.Outline) {
		return p.Records
	}
	return records
}
