package store

import (
	"tidewater/internal/model/idset"
	"tidewater/internal/model/property"
)

// latelyDeleted has the audiences of the records that were deleted last, by the hashes of their ids, in two generations.
// A merge may have dropped such a record, so that no segment is exposing when its id is written as hidden. What was built
// from earlier Summaries still tells of it, and so that write counts as a hiding too.
type latelyDeleted [2]map[uint64]property.Audience

const deletedPerGeneration = 1 << 15

// note takes a change that is being shown in a draft.
func (l *latelyDeleted) note(next *Snapshot, c change) {
	switch {
	case c.record == nil && c.had != nothing:
		if l[0] == nil || len(l[0]) >= deletedPerGeneration {
			l[0], l[1] = map[uint64]property.Audience{}, l[0]
		}
		l[0][idset.Hash(c.id)] = property.Audience(c.had - publicRecord)
	case c.record != nil && c.record.HasAccess:
		l.noteWrite(next, c.id, property.AccessOf(c.record).At(next.clock))
	}
}

func (l *latelyDeleted) noteWrite(next *Snapshot, id string, given property.Audience) {
	hash := idset.Hash(id)
	for _, generation := range l {
		if had, ok := generation[hash]; ok && given > had {
			delete(generation, hash)
			next.hidings++
			next.noteHiddenOnShelves()
		}
	}
}
