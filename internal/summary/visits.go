package summary

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/base/radix"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
)

// Keys of words by place would grow with the records. So each place keys only its newest, up to a depth,
// and remembers the time of the first that it left out. That is enough for a page of the newest matches.
const (
	// maxDepth is counted in words: about 128 ordinary records.
	maxDepth = 3200
	// maxWeight bounds the words of all places together. Past it, every place has less depth.
	maxWeight = 1 << 22
	// leftOut is the weight of a visit that stands for all records of its place at or before its time.
	leftOut = math.MaxInt32
)

// visit is a record in one place.
type visit struct {
	place  cells.Place
	weight int32 // about how many words it has
	time   record.Time
}

// visits are in order of place, and then newest first. Only the last of a place may be leftOut.
type visits []visit

func (a visit) compare(b visit) int {
	if a.place != b.place {
		return cmp.Compare(a.place, b.place)
	}
	return cmp.Or(cmp.Compare(b.time, a.time), cmp.Compare(b.weight, a.weight))
}

// key is in the order of compare, as far as the place and the time to the second.
func (a visit) key() uint64 {
	const timeBits = 64 - cells.PlaceBits
	return uint64(a.place)<<timeBits | uint64(1<<(timeBits-1)-a.time/second)
}

// merge returns the visits of both in order, without those that no depth would keep. It changes neither.
func (v visits) merge(other visits) visits {
	both := make(visits, 0, len(v)+len(other))
	for len(v) > 0 && len(other) > 0 {
		if other[0].compare(v[0]) < 0 {
			v, other = other, v
		}
		both, v = append(both, v[0]), v[1:]
	}
	both, _ = append(append(both, v...), other...).cut(maxDepth)
	return both
}

// mergeVisits merges those of some summaries in pairs, so that none is copied many times.
func mergeVisits(parts []*Summary) visits {
	switch half := len(parts) / 2; len(parts) {
	case 0:
		return nil
	case 1:
		return parts[0].visits
	default:
		return mergeVisits(parts[:half]).merge(mergeVisits(parts[half:]))
	}
}

// normalize sorts any visits in place, and cuts each place to the depth.
func (v visits) normalize() visits {
	const mostCopied = 1 << 20 // the quicker sort takes three times their memory
	switch {
	case slices.IsSortedFunc(v, visit.compare):
	case len(v) > mostCopied:
		slices.SortFunc(v, visit.compare)
	default:
		radix.Sort(v, visit.key, visit.compare)
	}
	for depth := maxDepth; ; depth /= 2 {
		var weight int
		if v, weight = v.cut(depth); weight <= maxWeight {
			return v
		}
	}
}

func (v visits) cut(depth int) (kept visits, weight int) {
	kept, used := v[:0], 0
	for _, next := range v {
		if last := len(kept) - 1; last < 0 || kept[last].place != next.place {
			used = 0
		} else if kept[last].weight == leftOut {
			continue
		}
		if used += int(next.weight); used > depth {
			next.weight = leftOut
		} else {
			weight += int(next.weight)
		}
		kept = append(kept, next)
	}
	return kept, weight
}

// floors has the time up to which each full place keys nothing. It is an open hash table, at
// most a quarter full, whose free slots have no weight. It is empty if no place is full.
type floors []visit

func (v visits) floors() floors {
	full := 0
	for _, last := range v {
		if last.weight == leftOut {
			full++
		}
	}
	if full == 0 {
		return nil
	}
	f := make(floors, 4<<bits.Len(uint(full)))
	for _, last := range v {
		if last.weight == leftOut {
			*f.slot(last.place) = last
		}
	}
	return f
}

func (f floors) slot(place cells.Place) *visit {
	for i := int(uint64(place) * golden >> 40); ; i++ {
		if s := &f[i&(len(f)-1)]; s.weight == 0 || s.place == place {
			return s
		}
	}
}

func (f floors) keys(place cells.Place, time record.Time) bool {
	if len(f) == 0 {
		return true
	}
	floor := f.slot(place)
	return floor.weight == 0 || time > floor.time
}
