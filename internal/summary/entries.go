package summary

import (
	"cmp"
	"math/bits"
	"slices"

	"tidewater/internal/model/record"
)

// Entry is a key with what is known of the records that have it.
type Entry struct {
	Key Key
	// Time is that of the newest record with a Placed key, rounded up to a second.
	Time record.Time
	// Uses is of a Term. Whoever is yielded an Entry must not keep it.
	Uses Uses
}

// packed is an Entry without a pointer. Its value is its time, or where in some bytes its uses are.
type packed struct {
	key   Key
	value int64
}

// usesBits holds the length of any Uses.
const usesBits = 16

func locate(from, to int) int64 { return int64(from)<<usesBits | int64(to-from) }

// uses returns those of a Term, from the bytes of its run or block.
func (p packed) uses(all []byte) Uses { return all[p.value>>usesBits:][:p.value&(1<<usesBits-1)] }

func (p packed) unpack(uses []byte) Entry {
	if p.key.Kind() == Term {
		return Entry{Key: p.key, Uses: p.uses(uses)}
	}
	return Entry{Key: p.key, Time: record.Time(p.value)}
}

// normalize returns entries in order of key, with the latest time of each. No term may be among them twice.
func normalize(entries []packed) []packed {
	sorted := sortEntries(entries)
	kept := sorted[:0]
	for _, e := range sorted {
		if last := len(kept) - 1; last >= 0 && kept[last].key == e.key {
			kept[last].value = max(kept[last].value, e.value)
		} else {
			kept = append(kept, e)
		}
	}
	return kept
}

// sortEntries deals the entries into buckets of a few by their first bits, which are uniform, and sorts each.
func sortEntries(entries []packed) []packed {
	shift := 64 - max(bits.Len(uint(len(entries)))-1, 1)
	starts := make([]int32, 1<<(64-shift)+1)
	for _, e := range entries {
		starts[e.key>>shift]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	sorted := make([]packed, len(entries))
	for _, e := range entries {
		starts[e.key>>shift]--
		sorted[starts[e.key>>shift]] = e
	}
	const few = 16
	for i, end := range starts[1:] {
		if end-starts[i] > few {
			slices.SortFunc(sorted[starts[i]:end], func(a, b packed) int { return cmp.Compare(a.key, b.key) })
		}
	}
	for i, e := range sorted { // an insertion sort, in which no entry has far to go
		for ; i > 0 && sorted[i-1].key > e.key; i-- {
			sorted[i] = sorted[i-1]
		}
		sorted[i] = e
	}
	return sorted
}
