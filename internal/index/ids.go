package index

import "math/bits"

// idTable is an open hash table from id to doc, three quarters full. A slot is
//
//	| fingerprint of the id: 10 bits, never 0 | doc: 22 bits |   u32, 0 if free
//
// so a miss, which every insert makes in every segment, seldom leaves one cache line.
type idTable []byte

func newIDTable(docs int) idTable { return make(idTable, 4*(docs+docs/3+1)) }

// scale maps a hash evenly onto [0, n), by its high bits.
func scale(hash, n uint64) uint64 {
	i, _ := bits.Mul64(hash, n)
	return i
}

func fingerprint(hash uint64) uint32 { return max(uint32(hash)>>docBits, 1) }

func (t idTable) add(hash uint64, doc uint32) {
	at := 4 * scale(hash, uint64(len(t)/4))
	for le.Uint32(t[at:]) != 0 {
		if at += 4; at == uint64(len(t)) {
			at = 0
		}
	}
	le.PutUint32(t[at:], fingerprint(hash)<<docBits|doc)
}

func (s *Segment) findID(id Key) (doc uint32, ok bool) {
	table, want := s.layout.IDs, fingerprint(id.hash)
	at := 4 * scale(id.hash, table.Len/4)
	for range table.Len / 4 {
		slot := s.pages.uint32(table.At + at)
		if slot == 0 {
			break
		}
		if doc := slot % MaxDocs; slot>>docBits == want && s.id(doc) == id.text {
			return doc, true
		}
		if at += 4; at == table.Len {
			at = 0
		}
	}
	return 0, false
}
