package index

import (
	"math"
	"sort"

	"tidewater/internal/model/geo"
)

// locator is where a doc is, in the 8 bytes that its entry has room for.
//
//	an exact point:  | longitude i32 | latitude i32 |                       in 1e-7 degrees
//	anything else:   | west u24 | width u8 | south u24 | height u8 |   a box around it, in steps
//
// Most footprints are points of at most seven decimals, and need nothing more.
// A size of n stands for (8 + n%8) << (n/8) >> 3 steps. All ones is no footprint.
type locator uint64

const (
	boxSteps = 1 << 15 // in a degree: a power of two, so that scaling is exact
	nowhere  = locator(math.MaxUint64)
)

// locate returns the locator of a footprint, and whether that is an exact point, which needs nothing else stored.
func locate(shape geo.Shape) (_ locator, exact bool) {
	if len(shape) == 0 {
		return nowhere, false
	}
	if lon, lat, ok := shape.AsPoint(); ok {
		x, exactX := geo.InUnits(lon)
		y, exactY := geo.InUnits(lat)
		if exactX && exactY {
			return locator(uint32(x)) | locator(uint32(y))<<32, true
		}
	}
	b := shape.Bounds()
	return packRange(b.West, b.East) | packRange(b.South, b.North)<<32, false
}

func (l locator) point() (lon, lat float64) {
	return float64(int32(l)) / geo.Units, float64(int32(l>>32)) / geo.Units
}

func (l locator) box() (b geo.Box) {
	b.West, b.East = unpackRange(uint32(l))
	b.South, b.North = unpackRange(uint32(l >> 32))
	return b
}

func sizeInSteps(size uint32) int64 { return int64(8+size%8) << (size / 8) >> 3 }

func packRange(low, high float64) locator {
	first, last := int64(math.Floor(low*boxSteps)), int64(math.Ceil(high*boxSteps))
	size := sort.Search(math.MaxUint8, func(size int) bool { return sizeInSteps(uint32(size)) >= last-first })
	return locator(first+180*boxSteps)&(1<<24-1) | locator(size)<<24
}

func unpackRange(packed uint32) (low, high float64) {
	first := int64(packed&(1<<24-1)) - 180*boxSteps
	return float64(first) / boxSteps, float64(first+sizeInSteps(packed>>24)) / boxSteps
}

// sides returns a strip along each side of the box of a footprint that is not exact. Each holds one of its vertices.
func (l locator) sides() [4]geo.Box {
	b := l.box()
	west, east := innerRange(uint32(l))
	south, north := innerRange(uint32(l >> 32))
	strips := [...]geo.Box{b, b, b, b}
	strips[0].East, strips[1].West, strips[2].North, strips[3].South = west, east, south, north
	return strips
}

// innerRange returns the most that the low end of a packed range can have been, and the least that its high end can.
// The range began within its first step, and was longer than the next smaller size.
func innerRange(packed uint32) (low, high float64) {
	start, _ := unpackRange(packed)
	if high = start; packed>>24 > 0 {
		_, high = unpackRange(packed - 1<<24)
	}
	return start + 1.0/boxSteps, high
}

// frame is a box in the terms of locators, rounded outwards. A leaf of scattered docs has a box that most searches
// meet, and a frame rules out nearly all of those docs with a few operations on integers.
type frame struct{ units, steps [2]struct{ low, high int64 } } // each of longitude and latitude

func frameOf(b geo.Box) (f frame) {
	for i, sides := range [...][2]float64{{b.West, b.East}, {b.South, b.North}} {
		low, high := min(max(sides[0], -181), 181), min(max(sides[1], -181), 181)
		f.units[i].low, f.units[i].high = int64(low*geo.Units)-2, int64(high*geo.Units)+2
		f.steps[i].low, f.steps[i].high = int64((low+180)*boxSteps)-2, int64((high+180)*boxSteps)+2
	}
	return f
}

// meets returns 0 only if a locator's footprint is outside f, and otherwise 1. The sides of f may cross.
func (f *frame) meets(l locator, exact bool) uint {
	if exact {
		x, y := int64(int32(l)), int64(int32(l>>32))
		return uint(^uint64((x-f.units[0].low)|(f.units[0].high-x)|(y-f.units[1].low)|(f.units[1].high-y)) >> 63)
	}
	west, south := int64(l&(1<<24-1)), int64(l>>32&(1<<24-1))
	east, north := west+sizeInSteps(uint32(l)>>24), south+sizeInSteps(uint32(l>>56))
	return uint(^uint64((east-f.steps[0].low)|(f.steps[0].high-west)|(north-f.steps[1].low)|(f.steps[1].high-south)) >> 63)
}
