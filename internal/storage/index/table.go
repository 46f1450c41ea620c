package index

import "iter"

// table is an open-addressing hash table, three quarters full, from an id to its doc or from a term to its block. It
// stores a fingerprint in place of each key, so the caller must check each value that leads yields.
//
//	slot: | fingerprint: 10 bits, never 0 | value: 22 bits |   u32, 0 if free
//
// A miss seldom leaves one cache line.
type table []byte

const valueMask = 1<<docBits - 1

func newTable(entries int) table { return make(table, tableLen(entries)) }

func tableLen(entries int) uint64 { return uint64(4 * (entries + entries/3 + 1)) }

// home is the offset of the first slot to try in a table of that size.
func home(hash uint32, size uint64) uint64 { return 4 * (uint64(hash) * (size / 4) >> 32) }

func fingerprint(hash uint32) uint32 { return max(hash<<docBits, 1<<docBits) }

// add files a value. It tells alike, unless that is nil, of each earlier one that may have the same key.
func (t table) add(hash, value uint32, alike func(earlier, value uint32)) {
	at := home(hash, uint64(len(t)))
	for slot := le.Uint32(t[at:]); slot != 0; slot = le.Uint32(t[at:]) {
		if slot&^valueMask == fingerprint(hash) && alike != nil {
			alike(slot&valueMask, value)
		}
		if at += 4; at == uint64(len(t)) {
			at = 0
		}
	}
	le.PutUint32(t[at:], fingerprint(hash)|value)
}

func (p *pages) warmSlot(t extent, hash uint32) {
	at := home(hash, t.Len)
	p.warm(t.At+at, min(cacheLine/2, t.Len-at))
}

// leads yields the values that may have been filed under hash in the table at t.
func (p *pages) leads(t extent, hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		// Slots are read a cache line's worth at a time, since a miss passes about eight.
		at, want := home(hash, t.Len), fingerprint(hash)
		for seen := uint64(0); seen < t.Len; {
			slots := p.read(&p.table, t.At+at, min(cacheLine-(t.At+at)%cacheLine&^3, t.Len-at))
			seen, at = seen+uint64(len(slots)), at+uint64(len(slots))
			for ; len(slots) >= 4; slots = slots[4:] {
				if slot := le.Uint32(slots); slot == 0 || slot&^valueMask == want && !yield(slot&valueMask) {
					return
				}
			}
			if at == t.Len {
				at = 0
			}
		}
	}
}

func (s *reader) findID(id Key) (doc uint32, ok bool) {
	for doc := range s.pages.leads(s.layout.IDs, id.hash) {
		if s.id(doc) == id.text {
			return doc, true
		}
	}
	return 0, false
}
