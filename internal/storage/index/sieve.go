package index

import (
	"sync/atomic"

	"tidewater/internal/model/geo"
)

// A search looks at the children of hundreds of nodes, and most lie far from its area. Their
// envelopes take eight cache lines. A sieve has their rough boxes in one, and is made on first use.
type sieve [1 << fanBits]atomic.Uint64

// roughBox is four numbers of 15 bits, none of them 0, each in 16: how far west,
// south, east and north a box reaches, in steps of about a kilometre. Less is further.
// So 0, which is what a sieve holds until it is made, reaches everywhere.
type roughBox uint64

const roughTops = 0x8000_8000_8000_8000

func roughen(west, south, east, north float64) roughBox {
	step := func(degrees float64) roughBox { return roughBox((min(max(degrees, -180), 180)+180)*91) + 1 }
	return step(west) | step(2*south)<<16 | step(-east)<<32 | step(-2*north)<<48
}

// reachOf returns how far a box must reach, on every side, to meet b.
func reachOf(b geo.Box) roughBox { return roughen(b.East, b.North, b.West, b.South) }

func (b roughBox) has(reach roughBox) bool { return ((reach|roughTops)-b)&roughTops == roughTops }

// sieveOf returns the sieve of the eight envelopes of a level among which is the i'th.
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

// sift has a bit for each of the n envelopes from first that may have that reach.
// They must be all the children of one node.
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

// bit compiles to no branch.
func bit(b bool) uint {
	if b {
		return 1
	}
	return 0
}
