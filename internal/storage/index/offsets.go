package index

import "slices"

// One page has the offsets of 512 groups, and so leads to half a million rows. If it is beyond the parity, the offsets
// are worked out from the groups themselves, which lie end to end between the phrase book and the offsets (rows.go).

// lostOffset stands for the offset of a group that cannot be found. No group has it, since rows come first.
const lostOffset = 0

// groupOffset returns where a group's entries start.
func (s *reader) groupOffset(group uint32) uint64 {
	found := s.foundOffsets.Load()
	if found == nil {
		return le.Uint64(s.pages.read(&s.pages.groups, s.layout.Groups.At+8*uint64(group), 8))
	}
	if (*found)[group] == lostOffset {
		panic(damage("a group of rows cannot be found"))
	}
	return (*found)[group]
}

// findOffsets does nothing if every offset can be read. Otherwise all later reads use those that it can read or work out.
func (s *Segment) findOffsets() {
	if s.foundOffsets.Load() != nil {
		return
	}
	if s.layout.packed() {
		s.findHeads()
		return
	}
	r := s.wary()
	offsets := make([]uint64, (s.layout.Docs+groupDocs-1)/groupDocs)
	for group := range offsets {
		unlessDamaged(func() { offsets[group] = r.groupOffset(uint32(group)) })
	}
	if !slices.Contains(offsets, lostOffset) {
		return
	}
	entries := func(group int) uint64 { return min(uint64(s.layout.Docs)-uint64(group)*groupDocs, groupDocs) }

	// A group ends where the rows of the next start, and the next one's first entry says where that is.
	end := s.layout.Groups.At
	for group := len(offsets) - 1; group >= 0; group-- {
		if offsets[group] == lostOffset && end != lostOffset {
			offsets[group] = end - 4 - entries(group)*entryBytes
		}
		if end = lostOffset; offsets[group] != lostOffset {
			unlessDamaged(func() { end = offsets[group] - uint64(r.pages.uint32(offsets[group])) })
		}
	}
	// Those before a damaged first entry are sought from the other side.
	start, known := s.layout.Book.At+s.layout.Book.Len, true
	for group := range offsets {
		if offsets[group] == lostOffset && known {
			offsets[group] = r.seekEntries(start, entries(group))
		}
		start, known = offsets[group]+entries(group)*entryBytes+4, offsets[group] != lostOffset
	}
	s.foundOffsets.Store(&offsets)
}

// seekEntries returns the offset of the group of that many docs whose rows begin at start, or lostOffset.
func (s *reader) seekEntries(start, docs uint64) uint64 {
	for at := start + 1; at < s.layout.Groups.At; at = (at/pageBytes + 1) * pageBytes {
		found := false
		unlessDamaged(func() {
			for ; at < s.layout.Groups.At && !found; at++ {
				found = s.entriesStartAt(at, start, docs)
			}
		})
		if found {
			return at - 1
		}
	}
	return lostOffset
}

// entriesStartAt reports whether the entries at an offset lead back to start, and each next one less far.
func (s *reader) entriesStartAt(at, start, docs uint64) bool {
	const enough = 16
	back := uint64(s.pages.uint32(at))
	if back != at-start || at+docs*entryBytes+4 > s.layout.Groups.At {
		return false
	}
	for doc := uint64(1); doc <= min(docs, enough); doc++ {
		next := uint64(s.pages.uint32(at + doc*entryBytes))
		if next >= back || (next == 0) != (doc == docs) {
			return false
		}
		back = next
	}
	return true
}

// Unreadable returns the live docs whose records cannot be read, by any means that Mend has.
func (s *Segment) Unreadable(deleted Bitmap) (docs []uint32, err error) {
	defer guard(&err, trapFaults())
	s.findOffsets()
	r := s.scanner()
	var body []byte
	for doc := range s.layout.Docs {
		if !deleted.Has(doc) && !unlessDamaged(func() { body = r.appendBody(body[:0], doc) }) {
			docs = append(docs, doc)
		}
	}
	return docs, nil
}
