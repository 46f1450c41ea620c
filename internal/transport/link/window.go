package link

import "math/bits"

// setSize is how many members a set can have.
const setSize = 256

// set holds numbers below setSize.
type set [setSize / 64]uint64

// below returns the set of all numbers under n.
func below(n int) (s set) {
	for i := range s {
		s[i] = 1<<min(max(n-64*i, 0), 64) - 1
	}
	return s
}

func (s *set) has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s *set) add(i int)      { s[i/64] |= 1 << (i % 64) }
func (s *set) remove(i int)   { s[i/64] &^= 1 << (i % 64) }
func (s *set) empty() bool    { return *s == set{} }

func (s *set) removeAll(others set) {
	for i := range s {
		s[i] &^= others[i]
	}
}

func (s *set) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// first returns the lowest member, or setSize.
func (s *set) first() int {
	for i, word := range s {
		if word != 0 {
			return 64*i + bits.TrailingZeros64(word)
		}
	}
	return setSize
}

// window remembers which numbers have come, so that none is taken twice. All that are setSize or more below the highest count as come.
type window struct {
	top  uint64
	bits set // by the number's remainder
}

func (w *window) has(number uint64) bool {
	return number <= w.top && (w.top-number >= setSize || w.bits.has(int(number%setSize)))
}

func (w *window) add(number uint64) {
	for n := range min(number-min(w.top, number), setSize) {
		w.bits.remove(int((number - n) % setSize))
	}
	if w.top = max(w.top, number); w.top-number < setSize {
		w.bits.add(int(number % setSize))
	}
}
