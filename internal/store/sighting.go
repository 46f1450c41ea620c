package store

import (
	"slices"

	"tidewater/internal/index"
)

// sighting is where the ids of a batch were in some snapshot. Writers take theirs side by
// side, which leaves for the turn only the parts that have appeared since.
type sighting struct {
	parts  []index.Part // only to tell them apart: their files may be gone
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

// sightingOf has not moved yet.
func sightingOf(ops []Op) *sighting {
	s := &sighting{keys: make([]index.Key, 0, len(ops)), places: make([]place, 0, len(ops))}
	for _, op := range ops {
		s.seek(op.id())
	}
	return s
}

// look moves a sighting to the current snapshot and tries the conditions of its ops, without the turn.
func (s *Store) look(ids *sighting, ops []Op) error {
	snap := s.Snapshot()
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
			at.part = snap.partOf(s.parts[at.part].Source)
			at.live = at.part >= 0 && !snap.parts[at.part].Deleted.Has(at.doc)
			s.places[i], s.met[i] = at, s.met[i] && at.live
		}
	}
	for p, part := range snap.parts {
		if slices.ContainsFunc(s.parts, func(seen index.Part) bool { return seen.Source == part.Source }) {
			continue
		}
		err := part.Source.LookupAll(s.keys, func(i int, doc uint32) {
			if !part.Deleted.Has(doc) {
				s.places[i], s.met[i] = place{p, doc, true}, false
			}
		})
		if err != nil {
			return err
		}
	}
	s.parts = snap.parts
	return snap.err
}

// byPart returns the live docs that were found.
func (s *sighting) byPart() [][]uint32 { return byPart(s.places, len(s.parts)) }

func byPart(places []place, parts int) [][]uint32 {
	docs := make([][]uint32, parts)
	for _, at := range places {
		if at.live {
			docs[at.part] = append(docs[at.part], at.doc)
		}
	}
	return docs
}
