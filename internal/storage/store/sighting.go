package store

import (
	"iter"

	"tidewater/internal/storage/index"
)

// sighting is where the ids of a batch were in some snapshot. Writers take theirs side by
// side, which leaves for the turn only the parts that have appeared since.
type sighting struct {
	seen   *Snapshot // nil before the first move; it may have been released
	keys   []index.Key
	places []place
	// met says of each id that the record in its place has met the condition of its op.
	met  []bool
	body []byte // a buffer
}

// seek adds an id, before the first move.
func (s *sighting) seek(id string) {
	s.keys, s.places, s.met = append(s.keys, index.NewKey(id)), append(s.places, place{}), append(s.met, false)
}

// take adds the i'th id of another sighting, which has moved as far.
func (s *sighting) take(other *sighting, i int) {
	s.keys, s.places, s.met = append(s.keys, other.keys[i]), append(s.places, other.places[i]), append(s.met, false)
}

// sightingOf has not moved yet.
func sightingOf(ops []Op) *sighting {
	s := &sighting{keys: make([]index.Key, 0, len(ops)), places: make([]place, 0, len(ops))}
	for _, op := range ops {
		s.seek(op.id())
	}
	return s
}

// look moves a sighting to the current snapshot and tries the conditions of its ops, without the turn.
func (c *current) look(ids *sighting, ops []Op) error {
	snap := c.hold()
	defer snap.Release()
	if err := ids.moveTo(snap); err != nil {
		return err
	}
	_ = ids.checkAll(ops) // only a check with the turn can refuse a batch
	return nil
}

// moveTo brings s up to a later snapshot. Sources never change, and a deleted doc stays so.
func (s *sighting) moveTo(snap *Snapshot) error {
	for i, at := range s.places {
		if at.live {
			at.part = snap.partOf(s.seen.parts[at.part].Source)
			at.live = at.part >= 0 && !snap.parts[at.part].Deleted.Has(at.doc)
			s.places[i], s.met[i] = at, s.met[i] && at.live
		}
	}
	for from, to := range snap.partsSince(s.seen) {
		err := index.FindIDs(snap.parts[from:to], s.keys, func(i, part int, doc uint32) {
			s.places[i], s.met[i] = place{from + part, doc, true}, false
		})
		if err != nil {
			return err
		}
	}
	s.seen = snap
	return snap.err
}

// partsSince yields the runs of parts that an earlier snapshot, which may be nil, did not have.
func (snap *Snapshot) partsSince(earlier *Snapshot) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		if earlier == nil {
			yield(0, len(snap.parts))
			return
		}
		first := 0
		if earlier.lineup == snap.lineup {
			first = snap.firstBuffer()
		}
		for at := first; at < len(snap.parts); at++ {
			if earlier.partOf(snap.parts[at].Source) < 0 && !yield(at, at+1) {
				return
			}
		}
	}
}

// byPart returns the live docs that were found.
func (s *sighting) byPart() map[int][]uint32 { return byPart(s.places) }

func byPart(places []place) map[int][]uint32 {
	docs := map[int][]uint32{}
	for _, at := range places {
		if at.live {
			docs[at.part] = append(docs[at.part], at.doc)
		}
	}
	return docs
}
