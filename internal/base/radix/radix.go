// Package radix sorts by integer keys in linear time. On a few thousand elements that is
// about three times as quick as slices.SortFunc, whose comparisons are calls that the CPU mispredicts.
package radix

import (
	"cmp"
	"slices"
)

// few is the length below which comparing is quicker.
const few = 96

// Signed returns a key that is in the order of v.
func Signed[T ~int64](v T) uint64 { return uint64(v) ^ 1<<63 }

// Sort sorts s by key. Elements with one key are sorted by tie, or if that is nil, left in any order.
func Sort[T any](s []T, key func(T) uint64, tie func(a, b T) int) {
	if len(s) < few {
		slices.SortFunc(s, func(a, b T) int {
			if order := cmp.Compare(key(a), key(b)); order != 0 || tie == nil {
				return order
			}
			return tie(a, b)
		})
		return
	}
	both := make([]keyed[T], 2*len(s))
	for i, v := range s {
		both[i] = keyed[T]{key(v), v}
	}
	sorted := byKey(both[:len(s)], both[len(s):])
	from := 0
	for i, k := range sorted {
		if s[i] = k.value; i+1 < len(s) && sorted[i+1].key == k.key {
			continue
		}
		if i > from && tie != nil {
			slices.SortFunc(s[from:i+1], tie)
		}
		from = i + 1
	}
}

type keyed[T any] struct {
	key   uint64
	value T
}

// byKey deals the elements back and forth by each byte in which their keys differ, lowest first. It returns s or spare.
func byKey[T any](s, spare []keyed[T]) []keyed[T] {
	var differ uint64
	for i := range s {
		differ |= s[i].key ^ s[0].key
	}
	for shift := uint(0); shift < 64; shift += 8 {
		if byte(differ>>shift) == 0 {
			continue
		}
		var next [256]int
		for i := range s {
			next[byte(s[i].key>>shift)]++
		}
		start := 0
		for digit, n := range &next {
			next[digit], start = start, start+n
		}
		for i := range s {
			at := &next[byte(s[i].key>>shift)]
			spare[*at] = s[i]
			*at++
		}
		s, spare = spare, s
	}
	return s
}
