package index

import (
	"sync/atomic"

	"tidewater/internal/model/geo"
)

// sieve holds the rough boxes of the eight children of one node of the tree, in one cache line. A search looks at the
// children of hundreds of nodes, and most lie far from its area. The sieve rules those out without reading their
// envelopes, which take eight cache lines. It is on the heap, and is filled on first use.
type sieve [1 << fanBits]atomic.Uint64

// roughBox is a box in steps of about a kilometre. Its west, south, east and north sides are each a number of 15 bits,
// never 0, in a field of 16. On every side a smaller number lies further out, so one subtraction compares all four. The
// zero value, which a sieve holds until it is filled, therefore meets every box.
type roughBox uint64

const roughTops = 0x8000_8000_8000_8000

func roughen(west, south, east, north float64) roughBox {
	step := func(degrees float64) roughBox { return roughBox((min(max(degrees, -180), 180)+180)*91) + 1 }
	return step(west) | step(2*south)<<16 | step(-east)<<32 | step(-2*north)<<48
}

// reachOf returns the reach of b: on each side, the largest number that a roughBox can have and still meet b.
func reachOf(b geo.Box) roughBox { return roughen(b.East, b.North, b.West, b.South) }

// has reports whether b extends as far as reach on all four sides, and so may meet the box that reach was made from.
func (b roughBox) has(reach roughBox) bool { return ((reach|roughTops)-b)&roughTops == roughTops }

// sieveOf returns the sieve that includes the i'th envelope of a level.
func (s *reader) sieveOf(level int, i uint32) *sieve {
	if s.sieves == nil {
		s.sieves = s.sharedSieves()
	}
	return &s.sieves[s.levels.start[level]>>fanBits+uint32(level)+i>>fanBits]
}

func (s *Segment) sharedSieves() []sieve {
	for {
		if all := s.allSieves.Load(); all != nil {
			return *all
		}
		all := make([]sieve, s.levels.start[s.levels.top]>>fanBits+uint32(s.levels.top)+1)
		s.allSieves.CompareAndSwap(nil, &all)
	}
}

// sift returns a bit for each of the n envelopes from first, set if its box may have that reach. They must be all the
// children of one node.
func (s *reader) sift(level int, first, n uint32, reach roughBox) (near uint) {
	boxes := s.sieveOf(level, first)
	if boxes[0].Load() == 0 {
		s.pages.warm(s.envelopeAt(level, first), uint64(n)*envelopeBytes)
		var sum envelope
		for i := range n {
			s.envelope(level, first+i, &sum)
			boxes[i].Store(uint64(roughen(sum.box.West, sum.box.South, sum.box.East, sum.box.North)))
		}
	}
	for i := range boxes {
		near |= bit(roughBox(boxes[i].Load()).has(reach)) << i
	}
	return near & (1<<n - 1)
}

// bit returns 1 for true and 0 for false. It compiles to no branch.
func bit(b bool) uint {
	if b {
		return 1
	}
	return 0
}
