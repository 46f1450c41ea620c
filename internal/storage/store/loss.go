package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// noteLoss starts a new history at a draft that has given up records. Nothing lists those, so whatever was learnt of the archive
// before is void: a reader's point, a write's token, and a sender's last batch. At a replay the catalogue may know of later ones.
func (snap *Snapshot) noteLoss() {
	snap.past.loss, snap.past.horizon = max(snap.past.loss, snap.seq), max(snap.past.horizon, snap.seq)
	snap.senders = maps.Clone(snap.senders)
	maps.DeleteFunc(snap.senders, func(name string, b begunBatch) bool {
		return b.seq <= snap.seq && !strings.HasPrefix(name, settingPrefix)
	})
}

// LostSince reports whether the archive has given up records after a sequence.
func (s *Store) LostSince(seq uint64) bool { return seq < s.current.Load().past.loss }

// LastLoss returns the sequence at which the store in dir last gave up records, or zero. After an error it is the last that could be read.
func LastLoss(dir vfs.FS) (uint64, error) {
	p, err := pinLive(dir)
	defer p.release()
	if p.c == nil {
		return 0, err
	}
	loss := p.c.past.loss
	note := func(e logged) error {
		if e.Kind != kindShelving {
			return nil
		}
		c, err := parseShelving(e.Entry)
		if err == nil && c.Step == layout.Lose {
			loss = max(loss, e.Seq)
		}
		return err
	}
	if err != nil {
		return loss, err
	}
	r, err := p.c.replay(p.logs, note)
	for i := 0; i < len(r.pending) && err == nil; i++ {
		err = note(r.pending[i])
	}
	return loss, err
}

// killDoubtful deletes from a draft the shelved records whose ids were written or deleted after a lost entry. That may have
// killed them, and then no later one names them. None is the later version, since only what is flushed is handed over.
func (s *salvager) killDoubtful(next *Snapshot) error {
	t, ids := next.Shelved(), slices.Compact(slices.Sorted(slices.Values(s.doubtful)))
	among := slices.DeleteFunc(slices.Clone(t.Since(layout.None.Placement)), func(i int) bool {
		return t.Live(i) == 0 || !slices.ContainsFunc(ids, t.Segments[i].Bounds.MayHaveID)
	})
	if len(among) == 0 {
		return nil
	}
	found, err := s.asFound(t)
	if err != nil {
		return err
	}
	gone := layout.Change{Step: layout.Lose}
	among = slices.DeleteFunc(among, func(i int) bool {
		if seg := found.Segments[i]; seg.Copies == nil {
			gone.Removed = append(gone.Removed, seg.Digest.Name())
			s.damage = append(s.damage, fmt.Errorf("no shelf has the segment %s, with %d records: %w", seg.Digest, t.Live(i), vfs.ErrCorrupt))
		}
		return found.Segments[i].Copies == nil
	})
	var docs []layout.Doc
	if err := shelf.NewClient(s.access.Host).Find(found, ids, among, shelf.Patience{}, func(_ int, at layout.Doc) { docs = append(docs, at) }); err != nil {
		return fmt.Errorf("a damaged write may have replaced shelved records, so each shelf must be running or retired: %w", err)
	}
	if t, err = t.Without(docs); err == nil {
		t, err = t.Apply(&gone, next.seq)
	}
	next.shelved, next.removed = t, next.removed+uint64(len(docs))
	return err
}

// asFound returns a table in which each segment is where the shelves say. It has no copy only if all that are in use have denied it.
func (s *salvager) asFound(t *layout.Table) (_ *layout.Table, err error) {
	found, placed := *t, *t.Placement
	if placed.Setup, err = s.access.Wanted(t.Setup); err != nil {
		return nil, err
	}
	census := shelf.TakeCensus(s.access.Host, placed.Shelves, func() bool { return false })
	found.Placement, placed.Segments = &placed, slices.Clone(t.Segments)
	for i, seg := range t.Segments {
		if listers := census.Listers(seg.Digest); listers != nil || census.Silence(placed.Shelves) == nil {
			placed.Segments[i].Copies = listers[:min(len(listers), layout.MaxCopies)]
		}
	}
	return &found, nil
}
