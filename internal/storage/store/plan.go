package store

import (
	"fmt"
	"maps"

	"tidewater/internal/model/record"
)

// plan is the effect of some batches on a snapshot. All that can fail happens in
// making it, so once the batches are in the log it can be carried out for sure.
type plan struct {
	base    *Snapshot
	seq     uint64
	added   []*record.Record
	killed  []place
	touched map[string]place // where each id that the batches wrote or deleted now is
	// lenient lets a delete find nothing, as it may when the log is replayed.
	lenient bool
}

func newPlan(base *Snapshot) *plan { return &plan{base: base, seq: base.seq} }

// add plans the next batch, or fails and leaves the plan as it was.
func (p *plan) add(ops []Op, ids *sighting) error {
	if err := ids.moveTo(p.base); err != nil {
		return err
	}
	added, killed := p.added, p.killed
	touched := make(map[string]place, len(ops))
	buffer := len(p.base.parts) - 1
	for i, op := range ops {
		id := op.id()
		old, ok := touched[id]
		if !ok {
			old, ok = p.touched[id]
		}
		if !ok {
			old = ids.places[i]
		}
		switch {
		case old.live && op.Kind == Insert:
			return fmt.Errorf("%q: %w", id, ErrExists)
		case old.live:
			killed = append(killed, old)
		case op.Kind == Delete && (op.MayBeAbsent || p.lenient):
			continue
		case op.Kind == Replace || op.Kind == Delete:
			return fmt.Errorf("%q: %w", id, ErrNotFound)
		}
		var err error
		switch {
		case !ok:
			err = ids.check(i, op)
		case old.live: // the plan itself adds that record
			err = op.check(added[int(old.doc)-p.base.parts[buffer].Source.Len()].JSON)
		default:
			err = op.check(nil)
		}
		if err != nil {
			return err
		}
		touched[id] = place{buffer, uint32(p.base.parts[buffer].Source.Len() + len(added)), op.Kind != Delete}
		if op.Kind != Delete {
			added = append(added, op.Record)
		}
	}
	if p.touched == nil {
		p.touched = touched
	} else {
		maps.Copy(p.touched, touched)
	}
	p.added, p.killed = added, killed
	p.seq++
	return nil
}

// carryOutLocked publishes a plan that was made on the current snapshot.
func (s *Store) carryOutLocked(p *plan) {
	next := s.revision()
	next.seq = p.seq
	if len(p.added) > 0 {
		for _, r := range p.added {
			s.buffer.Add(r)
		}
		next.parts[len(next.parts)-1].Source = s.buffer.View()
	}
	if len(p.killed) > 0 {
		next.remove(byPart(p.killed))
	}
	s.publish(next)
}

// remove deletes live docs, given by part, from a draft and counts them.
func (snap *Snapshot) remove(byPart map[int][]uint32) {
	for part, docs := range byPart {
		snap.kill(part, docs...)
		snap.removed += uint64(len(docs))
	}
}
