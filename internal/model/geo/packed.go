package geo

import (
	"encoding/binary"
	"math"
)

// Units is how many steps of a packed coordinate make a degree.
const Units = 1e7

// InUnits returns a coordinate in Units, and whether dividing gives it back exactly.
func InUnits(degrees float64) (_ int32, exact bool) {
	n := int32(math.Round(degrees * Units))
	return n, math.Float64bits(float64(n)/Units) == math.Float64bits(degrees)
}

// AppendUnits appends the longitude and latitude of each position, to the nearest of Units.
func (s Shape) AppendUnits(dst []int32) []int32 {
	for p := range s.paths() {
		for i := range p.len() {
			x, _ := InUnits(p.at(i).x)
			y, _ := InUnits(p.at(i).y)
			dst = append(dst, x, y)
		}
	}
	return dst
}

// AppendPacked appends a form of s which loses nothing. It is under
// half as long if no coordinate has more than seven decimals.
//
//	path ...:   | kind u8 | count uvarint | (east, north of the position before, in Units) varint ... |
//	otherwise:  | 0 | the shape as it is |
func (s Shape) AppendPacked(dst []byte) []byte {
	start := len(dst)
	var lastX, lastY int32
	for p := range s.paths() {
		dst = Shape(dst).appendHeader(p.kind, p.len())
		for i := range p.len() {
			x, exactX := InUnits(p.at(i).x)
			y, exactY := InUnits(p.at(i).y)
			if !exactX || !exactY || len(s) == positionSize {
				return append(append(dst[:start], 0), s...)
			}
			dst = binary.AppendVarint(binary.AppendVarint(dst, int64(x-lastX)), int64(y-lastY))
			lastX, lastY = x, y
		}
	}
	return dst
}

// AppendUnpacked appends the shape that AppendPacked was given. It trusts the bytes.
func AppendUnpacked(dst Shape, packed []byte) Shape {
	if len(packed) > 0 && packed[0] == 0 {
		return append(dst, packed[1:]...)
	}
	var x, y int32
	for len(packed) > 0 {
		count, n := binary.Uvarint(packed[1:])
		dst, packed = dst.appendHeader(pathKind(packed[0]), int(count)), packed[1+max(n, 0):]
		for range min(count, uint64(len(packed))) {
			east, n := binary.Varint(packed)
			north, m := binary.Varint(packed[n:])
			x, y, packed = x+int32(east), y+int32(north), packed[n+m:]
			dst = dst.appendPosition(point{float64(x) / Units, float64(y) / Units})
		}
	}
	return dst
}

// SoundlyPacked reports whether bytes from a peer may be given to AppendUnpacked. The shape must still be checked.
func SoundlyPacked(packed []byte) bool {
	if len(packed) > 0 && packed[0] == 0 {
		return true
	}
	for room := uint64(MaxVertices); len(packed) > 0; {
		count, n := binary.Uvarint(packed[1:])
		if n <= 0 || count == 0 || count > room {
			return false
		}
		packed, room = packed[1+n:], room-count
		for range 2 * count {
			if _, n = binary.Varint(packed); n <= 0 {
				return false
			}
			packed = packed[n:]
		}
	}
	return true
}
