package tier

import (
	"encoding/binary"
	"math/bits"

	"tidewater/internal/transport/wire"
)

const (
	maxDepth     = 28
	maxTiers     = 24
	maxTiles     = 31
	maxPrecision = 8
	tileBits     = squareBits + 2 - levelBits
)

// Shape is what a manifest says of one tier. It is all that reading the tier's pages takes.
type Shape struct {
	Salt uint64 // random: it names the tier, and keys its hashes and fingerprints
	// Through is the last write that this tier and those below it cover.
	Through uint64
	Depth   uint8 // the tier has 2^Depth pages
	// Times are marks: ages before Epoch, in steps of 2^Grain seconds at first.
	Epoch int64
	Grain uint8
	// A doubling of age has 2^SpanPrecision marks for spans, and 2^VisitPrecision for visits.
	SpanPrecision, VisitPrecision uint8
	BadgeBits                     uint8 // of each span. With none, spans that touch are joined
	Since                         bool  // visits say since when
	Neighbours                    bool
	orders                        [codes]uint8 // of the Golomb codes
	tiles                         []uint32     // those that have short codes, the commonest first
}

// code names one of the kinds of number that have a Golomb order of their own.
type code uint8

const (
	firstMarkCode code = iota
	gapCode
	lengthCode
	visitCode
	tileCode

	codes
)

// Append encodes a shape.
//
//	salt (8) | through | epoch | length | as bits: depth (5) | grain (5) | precisions (4 each) | badge bits (3) | neighbours (1) | since (1) | orders (4 each) | count (5) | tiles (18 each)
func (s *Shape) Append(dst []byte) []byte {
	var w bitWriter
	w.put(uint64(s.Depth)|uint64(s.Grain)<<5|uint64(s.SpanPrecision)<<10|uint64(s.VisitPrecision)<<14|uint64(s.BadgeBits)<<18, 21)
	w.flag(s.Neighbours)
	w.flag(s.Since)
	for _, order := range s.orders {
		w.put(uint64(order), 4)
	}
	w.put(uint64(len(s.tiles)), 5)
	for _, tile := range s.tiles {
		w.put(uint64(tile), tileBits)
	}
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, s.Salt), s.Through)
	return wire.AppendBytes(binary.AppendVarint(dst, s.Epoch), w.bytes)
}

// ReadShape reads what Append wrote.
func ReadShape(r *wire.Reader) *Shape {
	s := &Shape{Salt: r.Uint64(), Through: r.Uvarint(), Epoch: r.Varint()}
	b := bitReader{bytes: r.Bytes()}
	s.Depth, s.Grain, s.SpanPrecision, s.VisitPrecision, s.BadgeBits, s.Neighbours = uint8(b.get(5)), uint8(b.get(5)), uint8(b.get(4)), uint8(b.get(4)), uint8(b.get(3)), b.flag()
	s.Since = b.flag()
	for i := range s.orders {
		s.orders[i] = uint8(b.get(4))
	}
	for range b.get(5) {
		s.tiles = append(s.tiles, uint32(b.get(tileBits)))
	}
	if b.failed() || s.Depth > maxDepth || max(s.SpanPrecision, s.VisitPrecision) > maxPrecision || max(s.Epoch, -s.Epoch) > maxAge {
		r.Fail()
	}
	return s
}

// maxAge is more seconds than lie between any two records.
const maxAge = 1 << 40

// futureBits gives the step of marks after the epoch, which are negative: about 18 hours. Few records are there,
// but they fill the first page of a busy bay, so their marks must tell them apart.
const futureBits = 16

// markOf returns the mark that has a time. A later time never has a higher mark.
func (s *Shape) markOf(time int64, precision uint8) int64 {
	age := s.Epoch - time
	if age < 0 {
		return age >> futureBits
	}
	age >>= s.Grain
	shift := max(bits.Len64(uint64(age))-int(precision)-1, 0)
	return int64(shift)<<precision + age>>shift
}

// latestOf returns the latest time of a mark. It saturates, far from any record's time and from overflow.
func (s *Shape) latestOf(mark int64, precision uint8) int64 {
	if mark < 0 {
		return s.Epoch - max(mark, -maxAge>>futureBits)<<futureBits
	}
	shift := max(mark>>precision-1, 0)
	if shift+int64(s.Grain) > 41 {
		return s.Epoch - maxAge
	}
	return s.Epoch - (mark-shift<<precision)<<shift<<s.Grain
}

// putMark writes a mark that may be negative: 0 is an escape for those.
func putMark(w *bitWriter, mark int64, order uint8) {
	if w.number(uint64(max(mark+1, 0)), order); mark < 0 {
		w.number(uint64(^mark), 14)
	}
}

func getMark(r *bitReader, order uint8) int64 {
	if v := r.number(order); v > 0 {
		return int64(v) - 1
	}
	return ^int64(r.number(14))
}

// RoundVisit returns the time that a tier gives for a visit.
func (s *Shape) RoundVisit(time int64) int64 {
	return s.latestOf(s.markOf(time, s.VisitPrecision), s.VisitPrecision)
}
