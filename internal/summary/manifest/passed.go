package manifest

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/cpu"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// passedKeys is those of a write's keys that a base was found to pass. They are looked up before the publisher's lock is
// taken, since that may wait for the disk. A key that is left out is only listed once more.
type passedKeys struct {
	base *tier.Tier
	keys []entry.Key // in order
}

func (p passedKeys) has(base *tier.Tier, k entry.Key) bool {
	_, found := slices.BinarySearch(p.keys, k)
	return found && base == p.base
}

// lookUpTime is the longest that one write waits for the disk to find its keys.
const lookUpTime = 50 * time.Millisecond

// seeker is the memory of one lookUp.
type seeker struct {
	builder entry.Builder
	finder  tier.Finder
}

var seekers = sync.Pool{New: func() any { return new(seeker) }}

// lookUp returns which of the keys of some records the base passes. The caller does not hold mu.
func (p *Publisher) lookUp(records []*record.Record, stop func() bool) (passed passedKeys) {
	s, _ := seekers.Get().(*seeker)
	defer seekers.Put(s)
	defer s.builder.Reset()
	s.builder.AddSifted(records, func(keys []entry.Key) []entry.Key {
		p.mu.Lock()
		v := p.words
		if passed.base = v.stack.base(); passed.base == nil || v.lost {
			keys = nil
		}
		for _, k := range keys {
			cpu.PrefetchLine(v.known.at(k))
		}
		keys = slices.DeleteFunc(keys, func(k entry.Key) bool {
			known := *v.known.at(k)
			if known == k|inBase {
				passed.keys = append(passed.keys, k)
			}
			return known == k|inBase || known == k && k != 0
		})
		p.mu.Unlock()
		slices.Sort(keys)
		s.finder.Find(passed.base, slices.Compact(keys), stop, func(k entry.Key) { passed.keys = append(passed.keys, k) })
		return nil
	})
	slices.Sort(passed.keys)
	return passed
}
