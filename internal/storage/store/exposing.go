package store

import (
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

// A write hides a record if it gives its id a narrower audience than an earlier version had. The outline of each segment with
// such a version, live or not, still tells the old audience of it. The segment is then exposing, and Maintain outlines its live
// records in memory. It then writes the segment anew from those, once there is room.
//
// Only the shelves know which of their segments have a dead version. So after a hiding the shelver has all those with
// deletions written anew, and logs their outline.

// Hidings changes each time that Summaries has stopped covering a record that was hidden.
func (snap *Snapshot) Hidings() uint64 { return snap.hidings }

// ShelvesExpose returns the sequence of the last hiding that the shelves' outline may still tell of, or zero.
func (s *Store) ShelvesExpose() uint64 { return s.current.Load().shelvesExpose }

// exposing returns which of some parts have a version of an id with a wider audience than the id is given now.
func exposing(parts []index.Part, ids []index.Key, given []property.Audience, clock record.Time) map[int]bool {
	found := map[int]bool{}
	for i, part := range parts {
		// A segment that cannot be read is written anew as it is mended.
		_ = index.FindIDs([]index.Part{{Source: part.Source}}, ids, func(id, _ int, doc uint32) {
			if mayNarrow(part, doc, given[id], clock) {
				found[i] = true
			}
		})
	}
	return found
}

// mayNarrow reports whether an audience is narrower than a doc's, or may be since that cannot be read.
func mayNarrow(part index.Part, doc uint32, given property.Audience, clock record.Time) bool {
	had, err := part.AudienceOf(doc, clock)
	return given > had || err != nil && given != property.Public
}

// hiddenByWrites returns the parts of a draft in which some writes have hidden records. Before are its parts without those writes.
func (snap *Snapshot) hiddenByWrites(before []index.Part, writes []replacement) map[int]bool {
	if len(writes) == 0 {
		return nil
	}
	ids, given := make([]index.Key, len(writes)), make([]property.Audience, len(writes))
	for i, w := range writes {
		ids[i], given[i] = index.NewKey(w.by.ID), property.AccessOf(w.by).At(snap.clock)
	}
	parts := exposing(before, ids, given, snap.clock)
	for i, w := range writes { // one may replace another
		if w.old.live && mayNarrow(snap.parts[w.old.part], w.old.doc, given[i], snap.clock) {
			parts[w.old.part] = true
		}
		if w.onShelves && !w.old.live && given[i] != property.Public {
			snap.noteHiddenOnShelves()
		}
	}
	return parts
}

// hiddenByStaged returns the parts of a draft in which a staged write hides records.
func (snap *Snapshot) hiddenByStaged(e *decoded, lately *latelyDeleted) (map[int]bool, error) {
	if !e.seg.Restricts() {
		return nil, nil
	}
	var ids []index.Key
	var given []property.Audience
	staged, doc := index.Part{Source: e.seg.Segment}, uint32(0)
	err := e.seg.IDs(index.Bitmap{}, func(id []byte) {
		if audience, _ := staged.AudienceOf(doc, snap.clock); audience != property.Public { // it is too late to refuse, and a doubt exposes
			ids, given = append(ids, index.NewKey(string(id))), append(given, audience)
			lately.noteWrite(snap, string(id), audience)
		}
		doc++
	})
	if len(e.shelved) > 0 && len(ids) > 0 {
		snap.noteHiddenOnShelves()
	}
	return exposing(snap.parts, ids, given, snap.clock), err
}

// noteHidden follows the removal from a draft of a record that was hidden.
func (snap *Snapshot) noteHidden(part int) {
	snap.origins = slices.Clone(snap.origins)
	if snap.origins[part].exposing = 1 + snap.parts[part].Deleted.Len(); snap.origins[part].segment == nil {
		snap.hidings++ // a buffer is summarised from its live records
	}
	snap.noteHiddenOnShelves()
}

func (snap *Snapshot) noteHiddenOnShelves() {
	if t := snap.Shelved(); len(t.Outline) > 0 || t.Fence != 0 {
		snap.shelvesExpose = max(snap.shelvesExpose, snap.seq)
	}
}
