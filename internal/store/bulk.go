package store

import (
	"io"
	"slices"

	"tidewater/internal/index"
	"tidewater/internal/record"
)

// applyBulk writes a large batch straight into a segment, and logs only its name.
// Nearly all the work needs no lock, so batches side by side use a core each.
func (s *Store) applyBulk(ops []Op) (uint64, error) {
	records := lastOfEachID(ops)
	snap := s.Snapshot()
	seg, err := s.writeSegment(snap, func(w io.Writer, like *index.Segment) error {
		_, err := index.Write(w, records, like)
		return err
	})
	snap.Release()
	if err != nil {
		return 0, err
	}
	defer seg.release()

	rivals := rivals{keys: make([]index.Key, len(records))}
	for i, r := range records {
		rivals.keys[i] = index.NewKey(r.ID)
	}
	snap = s.Snapshot()
	_, err = rivals.in(snap) // leaves for the turn only the parts that appear from now on
	snap.Release()

	s.lock()
	defer s.unlock()
	var replaced [][]uint32
	if err == nil {
		err = s.skipFailedLocked()
	}
	if err == nil {
		replaced, err = rivals.in(s.current.Load())
	}
	if err == nil {
		err = s.appendLocked(appendEntry(nil, s.Seq()+1, seg, nil), s.Seq()+1)
	}
	if err != nil {
		if s.log.Settle() == nil { // otherwise the log may name the file after all
			s.discard(fileName(seg.file, segmentSuffix))
		}
		return 0, err
	}
	s.attachLocked(seg, replaced)
	return s.Seq(), nil
}

// attachLocked publishes seg as the next batch.
func (s *Store) attachLocked(seg *segment, replaced [][]uint32) {
	next := s.draft()
	next.seq++
	next.remove(replaced)
	next.addSegment(seg, next.seq)
	s.publish(next)
}

func lastOfEachID(ops []Op) []*record.Record {
	records := make([]*record.Record, 0, len(ops))
	at := make(map[string]int, len(ops))
	for _, op := range ops {
		if i, seen := at[op.Record.ID]; seen {
			records[i] = op.Record
			continue
		}
		at[op.Record.ID] = len(records)
		records = append(records, op.Record)
	}
	return records
}

// rivals finds the records that share an id with a bulk batch.
type rivals struct {
	keys []index.Key
	seen map[index.Source][]uint32 // what each source had, deleted or not; sources never change
}

// in returns the live rivals in snap, by part.
func (r *rivals) in(snap *Snapshot) ([][]uint32, error) {
	byPart := make([][]uint32, len(snap.parts))
	seen := make(map[index.Source][]uint32, len(snap.parts))
	for i, part := range snap.parts {
		docs, ok := r.seen[part.Source]
		if !ok {
			var err error
			if docs, err = part.Source.LookupAll(r.keys); err != nil {
				return nil, err
			}
		}
		seen[part.Source] = docs
		byPart[i] = slices.DeleteFunc(slices.Clone(docs), part.Deleted.Has)
	}
	r.seen = seen
	return byPart, nil
}
