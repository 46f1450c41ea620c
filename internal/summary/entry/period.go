package entry

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

// A visit tells only of the oldest and the newest record in a square. So that a search of the past can rule an archive out,
// each record with a footprint also has a word for each period that its span touches, or else the long word.

// Period numbers the stretches of about half a year, from 1970.
type Period int64

// A record that touches over mostPeriods has the long word in their place.
const periodBits, mostPeriods = 24, 4

// PeriodOf returns the one that has a second.
func PeriodOf(second int64) Period { return Period(second >> periodBits) }

// End returns its last second.
func (p Period) End() int64 { return int64(p+1)<<periodBits - 1 }

// Key returns that of its word.
func (p Period) Key() Key {
	return newKey(xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(p)), periodSeed), Word)
}

// LongKey returns the key of the long word.
func LongKey() Key { return PeriodOf(Never).Key() }

// addPeriods adds the words of the records' periods.
func (p *Postings) addPeriods() {
	const long = Period(Never >> periodBits)
	lists := map[Period]*[]uint32{}
	var list *[]uint32 // of the period that was last added to, as nearly always the next is
	last := long - 1
	for number, d := range p.docs {
		first, end := PeriodOf(d.start), PeriodOf(d.end)
		if end-first >= mostPeriods {
			first, end = long, long
		}
		for period := first; period <= end && d.squares > 0; period++ {
			if period != last {
				if last, list = period, lists[period]; list == nil {
					list = new([]uint32)
					lists[period] = list
				}
			}
			*list = append(*list, uint32(number))
		}
	}
	for _, period := range slices.Sorted(maps.Keys(lists)) {
		p.addWord(period.Key(), *lists[period], Neighbours{})
	}
}
