package manifest

import (
	"math/bits"

	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

const (
	// A table has a slot for each recordsASlot of the base's records, within these bounds. The largest takes 4 MiB.
	leastKnown, mostKnown, recordsASlot = 1 << 12, 1 << 19, 4
	// inBase marks a known key that the base passes, in place of its kind.
	inBase entry.Key = 3
)

// knownKeys has some of the keys that a base passes, or that the other tiers' runs or the pending entries have, each at its low
// bits. Most of a write's keys are common ones, and each that is found here spares a look-up in the base. The zero table is empty.
type knownKeys struct {
	slots []entry.Key
	base  *tier.Tier
}

func (t *knownKeys) at(k entry.Key) *entry.Key {
	if t.slots == nil {
		t.slots = make([]entry.Key, leastKnown)
	}
	return &t.slots[int(k>>2)&(len(t.slots)-1)]
}

// restart forgets all but what the base of s is known to pass.
func (t *knownKeys) restart(s stack) {
	if base := s.base(); base == nil {
		*t = knownKeys{}
	} else if base != t.base {
		size := min(max(s[0].records/recordsASlot, leastKnown), mostKnown)
		*t = knownKeys{make([]entry.Key, 1<<(bits.Len(uint(size))-1)), base}
	}
	for i, k := range t.slots {
		if k&inBase != inBase {
			t.slots[i] = 0
		}
	}
}
