package entry

import (
	"cmp"
	"math/bits"
	"slices"
)

// sorter sorts spans and visits by way of plain numbers, which is several times quicker than comparing them by a call.
// It reuses its memory.
type sorter struct {
	order  []int64 // each has a sort key above an index
	spans  []Span
	visits []Visit
}

// A time in seconds, or a square, leaves indexBits of an int64 free. Up to fewSorted elements are simply compared.
const indexBits, fewSorted = 24, 4

// sortSpans sorts by laterFirst.
func (s *sorter) sortSpans(spans []Span) {
	if len(spans) <= fewSorted {
		slices.SortFunc(spans, laterFirst)
		return
	}
	s.order = s.order[:0]
	for i := range spans {
		s.order = append(s.order, -spans[i].End<<indexBits|int64(i))
	}
	s.spans = arrange(spans, s.spans, s.order)
	for from, i := 0, 1; i <= len(spans); i++ {
		if i == len(spans) || spans[i].End != spans[from].End {
			if i > from+1 {
				slices.SortFunc(spans[from:i], laterFirst)
			}
			from = i
		}
	}
}

// sortVisits sorts by square.
func (s *sorter) sortVisits(visits []Visit) {
	if len(visits) <= fewSorted {
		slices.SortFunc(visits, bySquare)
		return
	}
	if len(visits) >= manyVisits {
		s.dealVisits(visits)
		return
	}
	s.order = s.order[:0]
	for i := range visits {
		s.order = append(s.order, int64(visits[i].Square)<<indexBits|int64(i))
	}
	s.visits = arrange(visits, s.visits, s.order)
}

// manyVisits is the number from which dealing is quicker than comparing.
const manyVisits = 64

// dealVisits is a radix sort, by the three bytes of a square.
func (s *sorter) dealVisits(visits []Visit) {
	var next [3][256]int32
	for i := range visits {
		square := visits[i].Square
		next[0][byte(square)]++
		next[1][byte(square>>8)]++
		next[2][byte(square>>16)]++
	}
	s.visits = slices.Grow(s.visits[:0], len(visits))[:len(visits)]
	from, to := visits, s.visits
	for pass := range next {
		shift, next, start := 8*pass, &next[pass], int32(0)
		if int(next[byte(from[0].Square>>shift)]) == len(from) {
			continue
		}
		for digit, n := range next {
			next[digit], start = start, start+n
		}
		for i := range from {
			at := &next[byte(from[i].Square>>shift)]
			to[*at] = from[i]
			*at++
		}
		from, to = to, from
	}
	copy(visits, from)
}

// arrange puts elements in the order of their numbers, and returns the spare that it has used.
func arrange[T any](all, spare []T, order []int64) []T {
	slices.Sort(order)
	spare = append(spare[:0], all...)
	for i, number := range order {
		all[i] = spare[number&(1<<indexBits-1)]
	}
	return spare
}

// sortKeys sorts many keys by their first 22 bits, which are uniform, in two passes, and then sorts those that share them.
func sortKeys(keys []Key) {
	const digitBits, digits, shift = 11, 1 << 11, 64 - 2*11
	if len(keys) < digits {
		slices.Sort(keys)
		return
	}
	from, to := keys, make([]Key, len(keys))
	for _, shift := range [...]uint{shift, shift + digitBits} {
		var next [digits]int
		for _, k := range from {
			next[k>>shift%digits]++
		}
		start := 0
		for digit, n := range &next {
			next[digit], start = start, start+n
		}
		for _, k := range from {
			to[next[k>>shift%digits]] = k
			next[k>>shift%digits]++
		}
		from, to = to, from
	}
	for start, i := 0, 1; i <= len(keys); i++ {
		if i == len(keys) || keys[i]>>shift != keys[start]>>shift {
			if i > start+1 {
				slices.Sort(keys[start:i])
			}
			start = i
		}
	}
}

// sortByKey deals keys into buckets of a few by their first bits, which are uniform, and sorts each.
func sortByKey(spare, all []located) []located {
	shift := 64 - max(bits.Len(uint(len(all)))-1, 1)
	starts := make([]int32, 1<<(64-shift)+1)
	for _, l := range all {
		starts[l.key>>shift]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	sorted := slices.Grow(spare[:0], len(all))[:len(all)]
	for _, l := range all {
		starts[l.key>>shift]--
		sorted[starts[l.key>>shift]] = l
	}
	const few = 16
	for i, end := range starts[1:] {
		if end-starts[i] > few {
			slices.SortFunc(sorted[starts[i]:end], func(a, b located) int { return cmp.Compare(a.key, b.key) })
		}
	}
	for i, l := range sorted { // an insertion sort, in which none has far to go
		for ; i > 0 && sorted[i-1].key > l.key; i-- {
			sorted[i] = sorted[i-1]
		}
		sorted[i] = l
	}
	return sorted
}
