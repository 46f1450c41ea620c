package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
)

// A segment becomes suspect when any reader finds a bad page in it, and merges then leave it out.
// Maintain writes it anew from its records. If those are damaged too it is ruined, and
// stays as it is until all its records are deleted: its sound pages go on serving. A disk may fail to read
// only for a while, so the patrol has it tried again.

// The wait before that doubles from leastRetry to mostRetry, since each attempt may read the whole segment.
const leastRetry, mostRetry = 10 * time.Second, time.Hour

// retryRuined lets Maintain try the ruined segments again, if that is due after so much more time.
func (s *Store) retryRuined(p *patrol, passed time.Duration) {
	segments := s.current.Load().lineup.segments
	if !slices.ContainsFunc(segments, func(seg *segment) bool { return seg.suspect.Load() }) {
		p.ruinedFor, p.retryAt = 0, 0
		return
	}
	if p.ruinedFor += passed; p.ruinedFor < p.retryAt {
		return
	}
	p.retryAt = p.ruinedFor + min(max(p.ruinedFor, leastRetry), mostRetry)
	for _, seg := range segments {
		if seg.ruined.Swap(false) {
			s.wake()
		}
	}
}

// watch has a segment that is not shared yet become suspect at its first bad checksum.
func (d *folder) watch(seg *segment) {
	seg.OnDamage(func() {
		if !seg.suspect.Swap(true) {
			d.wake()
		}
	})
}

// mend tries to write one suspect segment anew, and returns the outcome as an error. It returns nil if there is none.
func (r *rewriter) mend() error {
	r.turn.lock()
	chosen := r.policy.candidatesLocked(func(seg *segment, _ int) bool { return seg.suspect.Load() && !seg.ruined.Load() })
	chosen = slices.DeleteFunc(chosen[:min(1, len(chosen))], func(c candidate) bool { return !r.long.mayRewriteLocked(c) })
	m := r.beginMergeLocked(chosen)
	r.turn.unlock()
	if m == nil {
		return nil
	}
	defer m.release()
	seg := m.segments[0]
	name := fileName(seg.file, segmentSuffix)
	var ruin error
	err := r.rewrite(m, func(w io.Writer, parts []index.Part, like *index.Segment, stop func() bool) ([][]uint32, error) {
		helped := parts[0]
		helped.Source = seg.With(readEssentials(r.folder.fs, seg.file))
		moved, err := index.Mend(w, []index.Part{helped}, like, stop)
		if errors.Is(err, vfs.ErrCorrupt) {
			seg.ruined.Store(true) // while it is claimed, so that no other caller tries too
			ruin = err
		}
		return moved, err
	})
	switch {
	case ruin != nil:
		return fmt.Errorf("records in %s cannot be read: %w. Whatever needs them fails, and merges leave the file out. "+
			"Restart the node if it has a mirror, and otherwise restore a backup", name, ruin)
	case err != nil:
		return fmt.Errorf("mend segment %s: %w", name, err)
	}
	return fmt.Errorf("segment %s %w", name, errMended)
}

var errMended = fmt.Errorf("was written anew from its records, and nothing was lost, but check the disk: %w", vfs.ErrCorrupt)
