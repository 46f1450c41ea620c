package shelver

import (
	"errors"
	"maps"
	"slices"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

// sweep is how far one shelf has come in a purge whose segments have all been replaced.
type sweep struct {
	purge uint64
	// left is the files that it had once its drafts from then were gone, and that are in no table from then on.
	left []layout.Name
	// drafted says that it may still have a draft from before.
	drafted bool
}

// purge begins a purge that the operator has asked for, and ends it once merge has written each segment anew and forget
// has removed all other files. A shelf that is down holds it up until it is back or retired.
func (p *plan) purge() {
	const name = "purging"
	unpurged := func(seg layout.Segment) bool { return seg.Purge < p.PurgeBegun }
	_, keeping := p.requests[store.KeepFiles] // which is the earlier wish, and so is logged first
	switch request, asked := p.requests[store.PurgeShelves]; {
	case asked && p.PurgeBegun > request.At.Seq:
		p.dismiss(store.PurgeShelves)
	case asked && !keeping && len(p.Shelves) > 0:
		p.start(name, nil, func(j *job) error { return j.logAsIs(layout.Change{Step: layout.BeginPurge}) })
	case p.PurgeDone == p.PurgeBegun:
		p.renewOutline()
	case slices.ContainsFunc(p.Segments, unpurged) || p.running(func(j *job) bool { return j.base.PurgeBegun < p.PurgeBegun || j.claimsAny(unpurged) }):
	case p.sweptPurge != p.PurgeBegun:
		p.sweptPurge, p.swept = p.PurgeBegun, p.now
	case p.allSwept():
		p.start(name, nil, func(j *job) error { return j.outline(layout.Change{Step: layout.EndPurge}) })
	}
}

func (j *job) claimsAny(match func(layout.Segment) bool) bool {
	return slices.ContainsFunc(j.base.Segments, func(seg layout.Segment) bool { return match(seg) && slices.Contains(j.claims, seg.Digest.Name()) })
}

// allSwept reports whether no shelf has a file from before the purge.
func (p *plan) allSwept() bool {
	swept := true
	for at, w := range p.seen {
		if p.emptied(at) || p.Shelves[at].Service == layout.Retired && w.state == down && w.askedAt > p.swept {
			continue
		}
		if w.heardAt <= p.swept {
			swept = false
			continue
		}
		if w.sweep.purge != p.PurgeBegun || w.sweep.drafted { // a draft may have become a file
			w.sweep = sweep{p.PurgeBegun, slices.Collect(maps.Keys(w.files)), w.drafts > 0}
		}
		w.sweep.left = slices.DeleteFunc(w.sweep.left, func(name layout.Name) bool {
			held, has := w.files[name]
			_, inUse := p.Find(name)
			return !has || inUse || p.offered(held)
		})
		swept = swept && !w.sweep.drafted && len(w.sweep.left) == 0
	}
	return swept
}

// outline logs a change with the union of the outlines that the shelves give for the present segments.
func (j *job) outline(c layout.Change) error {
	var union []byte
	covered := map[*layout.File]bool{}
	for {
		for _, seg := range j.table().Segments {
			if covered[seg.File] {
				continue
			}
			described, err := j.describe(seg)
			if err == nil {
				union, err = shelf.JoinOutlines(union, described.Outline)
			}
			if covered[seg.File] = true; err != nil {
				return err
			}
		}
		if union != nil && !shelf.Readable(union) {
			return errors.New("the node and its shelves are of different releases")
		}
		_, err := j.log(c.Step, func(snap *store.Snapshot) (*layout.Change, error) {
			t := snap.Shelved()
			if t.PurgeBegun != j.base.PurgeBegun || slices.ContainsFunc(t.Segments, func(seg layout.Segment) bool { return !covered[seg.File] }) {
				return nil, store.ErrMovedOn
			}
			c.Outline = union
			return &c, nil
		})
		if !errors.Is(err, store.ErrMovedOn) || j.table().PurgeBegun != j.base.PurgeBegun {
			return err
		}
	}
}

func (j *job) describe(seg layout.Segment) (described shelf.Description, err error) {
	for _, at := range seg.Copies {
		if described, err = j.keep(at, seg.Digest, seg.Size); err == nil {
			break
		}
	}
	return described, err
}
