package store

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

func (e *decoded) setsBack(clock record.Time) bool { return e.clock != 0 && e.clock < clock }

// noteRehiddenLocked lists among the gone the records that an entry puts under embargo again, by setting the clock back.
// Readers may have copies of them. The draft must have the records and the clock from just before that entry.
//
// At a replay it has those of the catalogue, which may be later. So the catalogue keeps this list until it is flushed.
func (s *Store) noteRehiddenLocked(next *Snapshot, e *decoded) {
	switch p := &next.past; {
	case e.clock == 0 || e.Seq <= p.horizon:
	case e.Seq <= s.catalogued:
		eachGone(p.rehidden, func(seq uint64, audience property.Audience, id []byte) bool {
			if seq == e.Seq {
				p.recent = appendGone(p.recent, seq, audience, wire.Lent(id))
			}
			return seq <= e.Seq
		})
	case e.setsBack(next.clock):
		if list, err := next.rehiddenBy(e); err != nil {
			p.horizon = e.Seq
		} else {
			p.recent, p.rehidden = append(p.recent, list...), append(p.rehidden, list...)
		}
	}
}

func (snap *Snapshot) rehiddenBy(e *decoded) (list []byte, _ error) {
	for _, part := range snap.parts {
		for _, audience := range []property.Audience{property.Public, property.Members} {
			err := part.ReleasedIDs(audience, e.clock, snap.clock, func(id []byte) { list = appendGone(list, e.Seq, audience, wire.Lent(id)) })
			if err != nil {
				return nil, err
			}
		}
	}
	return list, nil
}
