package index

import (
	"math/bits"

	"tidewater/internal/model/geo"
)

// Pins are to places what ticks are to times: the south-west corner of each doc's box, in 256 steps of the leaf's. They
// decide most docs of a leaf that the side of a search's box runs through, or that is wider than the search, with no
// entry read. They follow the leaf's ticks, and one chunk has both:
//
//	| ticks | west u8 × 64 | south u8 × 64 |
//
// The leaf's envelope has a number k in the top half of its traits: no box reaches 2^k steps or more beyond its pin.
const pinBytes, pinShift = 2 * leafDocs, 4

// pin returns the step of a longitude or latitude that lies within a leaf's range. It never falls as v rises.
func pin(v, low, high float64) int {
	if high <= low {
		return 0
	}
	return min(int((v-low)*(256/(high-low))), 255)
}

// appendPins also sets k. The pins of a leaf in which some doc has no footprint mean nothing.
func appendPins(dst []byte, docs []geo.Box, leaf *envelope) []byte {
	var pins [pinBytes]byte
	b, widest := storedBox(leaf.box), 0
	for i := 0; i < len(docs) && leaf.traits&hasNull == 0; i++ {
		west, south := pin(docs[i].West, b.West, b.East), pin(docs[i].South, b.South, b.North)
		pins[i], pins[leafDocs+i] = byte(west), byte(south)
		widest = max(widest, pin(docs[i].East, b.West, b.East)-west, pin(docs[i].North, b.South, b.North)-south)
	}
	leaf.traits |= byte(bits.Len(uint(widest))) << pinShift
	return append(dst, pins[:]...)
}

// storedBox is a box as an envelope keeps it.
func storedBox(b geo.Box) geo.Box {
	return geo.Box{West: float64(roundDown(b.West)), South: float64(roundDown(b.South)), East: -float64(roundDown(-b.East)), North: -float64(roundDown(-b.North))}
}

// pinned returns the docs of a leaf whose boxes may meet b, and those that surely lie in it. The leaf's must meet b.
func (s *reader) pinned(leaf uint32, sum *envelope, b geo.Box) (maybe, sure uint64) {
	pins := s.pages.read(&s.pages.ticks, s.ticksAt(leaf)+tickBytes, pinBytes)
	reach := 1<<(sum.traits>>pinShift) - 1
	maybe, sure = allDocs, allDocs
	along := func(steps *[leafDocs]byte, from, to, low, high float64) {
		if from > low {
			step := pin(from, low, high)
			maybe, sure = maybe&stepsFrom(steps, step-reach), sure&stepsFrom(steps, step+1)
		}
		if to < high {
			step := pin(to, low, high)
			maybe, sure = maybe&^stepsFrom(steps, step+1), sure&^stepsFrom(steps, step-reach)
		}
	}
	if along((*[leafDocs]byte)(pins), b.West, b.East, sum.box.West, sum.box.East); maybe != 0 {
		along((*[leafDocs]byte)(pins[leafDocs:]), b.South, b.North, sum.box.South, sum.box.North)
	}
	return maybe, sure
}

// stepsFrom returns the docs whose step is at least that.
func stepsFrom(steps *[leafDocs]byte, least int) uint64 {
	if least > 255 {
		return 0
	}
	below, bound := uint64(0), uint64(max(least, 0))*eachByte
	for i := leafDocs - 8; i >= 0; i -= 8 {
		below = below<<8 | bytesBelow(le.Uint64(steps[i:]), bound)
	}
	return ^below
}
