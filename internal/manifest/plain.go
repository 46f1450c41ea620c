package manifest

import (
	"tidewater/internal/manifest/cells"
	"tidewater/internal/manifest/filter"
)

// plain selects the yardstick that the full design is measured against: a time
// range, one box, tag sets and one fixed Bloom filter of words that everybody holds.
const plain = true

const (
	plainBytes = 32 << 10
	// plainHashes is the best number for the median archive's 55,000 words.
	plainHashes = 3
)

func plainBit(k filter.Key, i int) (at int, mask byte) {
	bit := int(k>>(64-18*(i+1))) & (8*plainBytes - 1)
	return bit / 8, 1 << (bit % 8)
}

func plainHas(bloom []byte, k filter.Key) bool {
	for i := range plainHashes {
		if at, mask := plainBit(k, i); len(bloom) != plainBytes || bloom[at]&mask == 0 {
			return false
		}
	}
	return true
}

func plainVocabulary(snap Snapshot) (*vocabulary, error) {
	v := &vocabulary{gaps: gapIDs, bloom: make([]byte, plainBytes)}
	return v, eachTerm(snap, 0, func(term string) {
		v.addTag(term)
		for i := range plainHashes {
			at, mask := plainBit(termKey(term), i)
			v.bloom[at] |= mask
		}
	})
}

// plainCells returns one box and time range around t.
func plainCells(t *cells.Table) cells.Table {
	var b cells.Builder
	b.AddTable(t)
	return b.Finish(2)
}
