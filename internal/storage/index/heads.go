package index

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// Each group ends with its own head, and the table of heads repeats it. A head says where it lies and has a checksum,
// so a search of the pages that are sound finds every group that damage has spared.

// headAt returns where to read the head of a group.
func (s *Segment) headAt(group uint32) uint64 {
	found := s.foundOffsets.Load()
	if found == nil {
		return s.layout.Groups.At + uint64(group)*groupHeadBytes
	}
	if (*found)[group] == lostOffset {
		panic(damage("a group of rows cannot be found"))
	}
	return (*found)[group]
}

// foundHead is the head at the end of a group.
type foundHead struct {
	at          uint64
	group, docs uint32
}

// ownHeads returns the heads that can be read at the ends of groups, before an offset.
func (s *reader) ownHeads(end uint64) (heads []foundHead) {
	for at := uint64(0); at+groupHeadBytes <= end; at = (at/pageBytes + 1) * pageBytes {
		unlessDamaged(func() {
			for ; at+groupHeadBytes <= end; at++ {
				head := (*[groupHeadBytes]byte)(s.pages.read(&s.pages.groups, at, groupHeadBytes))
				if at-le.Uint64(head[:]) > 2*packedGroupDocs*entryBytes || le.Uint32(head[groupHeadBytes-4:]) != checksum(head[:groupHeadBytes-4]) {
					continue
				}
				var shape entryShape
				shape.read(head)
				if docs := le.Uint16(head[52:]); shape.offset+uint64(docs)*uint64(shape.bytes)+entrySlack == at {
					heads = append(heads, foundHead{at, uint32(le.Uint16(head[54:])), uint32(docs)})
				}
			}
		})
	}
	return heads
}

// findHeads is findOffsets for format 5.
func (s *Segment) findHeads() {
	r, found := s.scanner(), make([]uint64, (s.layout.Docs+packedGroupDocs-1)/packedGroupDocs)
	for group := range found {
		at := s.headAt(uint32(group))
		if unlessDamaged(func() { r.pages.read(&r.pages.groups, at, groupHeadBytes) }) {
			found[group] = at
		}
	}
	if !slices.Contains(found, lostOffset) {
		return
	}
	for _, head := range r.ownHeads(s.layout.Groups.At) {
		if int(head.group) < len(found) && found[head.group] == lostOffset {
			found[head.group] = head.at
		}
	}
	s.foundOffsets.Store(&found)
}

// findRecordsByHeads is findRecords for format 5. The table of heads follows the last group, and ends with its head.
func (s *Segment) findRecordsByHeads() (found bool) {
	r, l := s.scanner(), &s.layout
	heads := r.ownHeads(l.Body)
	if len(heads) == 0 {
		return false
	}
	last := heads[len(heads)-1]
	l.format, l.Docs = Version, last.group*packedGroupDocs+last.docs
	l.Groups = extent{(last.at + groupHeadBytes + cacheLine - 1) &^ (cacheLine - 1), uint64(last.group+1) * groupHeadBytes}
	unlessDamaged(func() {
		if l.Groups.At+l.Groups.Len > l.Body {
			return
		}
		own := [groupHeadBytes]byte(r.pages.read(&r.pages.groups, last.at, groupHeadBytes))
		if own == [groupHeadBytes]byte(r.pages.read(&r.pages.groups, s.headAt(last.group), groupHeadBytes)) {
			rows := r.rowsOf(0)
			l.Book = extent{0, rows.extent(0).At}
			l.BookInfo.Hash, found = xxh3.Hash(s.sharedBook()), true
		}
	})
	return found
}

func (s *reader) warmHead(leaf uint32) {
	if s.layout.packed() {
		s.pages.warm(s.headAt(leaf<<leafBits/packedGroupDocs), groupHeadBytes)
	}
}
