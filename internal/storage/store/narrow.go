package store

import (
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/property"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
)

// narrowed stands in for the stored outlines of an exposing segment until that is rewritten. It is kept only in memory.
type narrowed struct {
	outlines *index.Outlines // of the records that were live, or nil
	exposing int             // as the segment's origin had it then
}

// exposes reports whether the outline that is in use for a segment may tell of a record that was hidden.
func (o origin) exposes() bool { return o.segment != nil && o.exposing > o.narrowed.exposing }

func (snap *Snapshot) outlineOf(part int, a property.Audience) (*summary.Summary, error) {
	if outlines := snap.origins[part].narrowed.outlines; outlines != nil {
		return snap.written(part).OutlineFrom(outlines, a, snap.clock)
	}
	return snap.written(part).OutlineOf(a, snap.clock)
}

// outlineAnew rewrites the smallest segment that is exposing, or in which many embargoes have lapsed, and reports whether it did.
func (r *rewriter) outlineAnew() (bool, error) {
	const manyLapsed, lapsedShare = 4096, 16
	now := r.current.Load()
	if !now.Restricts() && !slices.ContainsFunc(now.origins, func(o origin) bool { return o.exposing > 0 }) {
		return false, nil
	}
	return r.mergeOne(func(snap *Snapshot, part int) bool {
		o := snap.origins[part]
		due := o.exposing > 0 || o.segment.LapsedSinceOutlined(snap.clock) > max(manyLapsed, o.segment.Len()/lapsedShare)
		return due && o.segment.Size()/2*3 <= r.folder.fs.Room()
	})
}

// narrow outlines in memory one segment that exposes, and reports whether it did. Unlike a rewrite, it needs no room
// on the disk, and no place among the merges.
func (s *Store) narrow() (bool, error) {
	if !slices.ContainsFunc(s.current.Load().origins, origin.exposes) {
		return false, nil
	}
	s.turn.lock()
	snap := s.Snapshot()
	part := slices.IndexFunc(snap.origins, func(o origin) bool { return o.exposes() && !o.segment.merging && !o.segment.suspect.Load() })
	s.turn.unlock()
	defer snap.Release()
	if part < 0 {
		return false, nil
	}
	o := snap.origins[part]
	outlines, err := o.segment.OutlineLive(snap.parts[part].Deleted, snap.clock, s.closed.Load)
	if errors.Is(err, vfs.ErrCorrupt) && errors.Is(o.segment.verify(), vfs.ErrCorrupt) {
		o.segment.suspect.Store(true)
		return true, nil
	} else if err != nil {
		return false, err
	}
	s.turn.lock()
	defer s.turn.unlock()
	next := s.current.draft()
	if at := next.partOf(o.segment.Segment); at >= 0 && next.origins[at].narrowed.exposing < o.exposing {
		next.origins[at].narrowed = narrowed{outlines, o.exposing}
		next.hidings++
		s.current.publish(next)
		s.folder.unsaved.Store(true)
	}
	return true, nil
}
