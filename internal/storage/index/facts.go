package index

import (
	"bytes"
	"math"
	"math/bits"
	"time"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// A fact is text in a body that can be rebuilt from the doc's row, which has the time and the footprint as numbers.
// Where a body spells one exactly as below, a one-byte code replaces the text. Stored bodies depend on these spellings,
// so none may ever change. A fact has no leading minus sign, since nextPiece takes that with the punctuation before it.
const (
	factTime       = iota // 2024-09-18T03:31:26
	factDate              // 2024-09-18
	factBounds            // 48.5,-25.41,-48.4,-25.4
	factCoordinate        // the footprint's next one:  48.443062  and then  ,-25.409286
	factKinds
)

// facts is what a body may repeat of its row.
type facts struct {
	id          []byte
	sort        record.Time
	coordinates []int32 // in geo.Units, longitudes and latitudes in turn
	padded      []byte  // a buffer for unpack
}

// of sets f to a row's facts, reusing its memory.
func (f *facts) of(id []byte, sort record.Time, shape geo.Shape) *facts {
	f.id, f.sort, f.coordinates = id, sort, shape.AppendUnits(f.coordinates[:0])
	return f
}

func (f *facts) ofRecord(r *record.Record) *facts {
	return f.of(append(f.id[:0], r.ID...), r.Sort, r.Shape)
}

// spell appends the text of a fact. For factCoordinate, next is the index of the coordinate.
func (f *facts) spell(dst []byte, fact, next int) []byte {
	switch fact {
	case factTime, factDate:
		size := [...]int{factTime: len(time.DateTime), factDate: len(time.DateOnly)}[fact]
		return appendTime(dst, f.sort)[:len(dst)+size]
	case factBounds:
		sides := [...]int32{math.MaxInt32, math.MaxInt32, math.MinInt32, math.MinInt32}
		for i, c := range f.coordinates {
			sides[i%2], sides[2+i%2] = min(sides[i%2], c), max(sides[2+i%2], c)
		}
		for i, side := range sides {
			dst = appendDegrees(dst, side, i > 0)
		}
		return dst
	}
	return appendDegrees(dst, f.coordinates[next], next%2 == 1)
}

// appendTime is time.AppendFormat with RFC 3339, as far as the seconds. It works the digits out side by side.
func appendTime(dst []byte, sort record.Time) []byte {
	t := time.UnixMicro(int64(sort)).UTC()
	year, month, day := t.Date()
	if year < 0 || year > 9999 {
		return t.AppendFormat(dst, time.RFC3339)
	}
	hour, minute, second := t.Clock()
	date, clock := eightDigits(uint64(year*10000+int(month)*100+day))+'0'*eachByte, eightDigits(uint64(hour*10000+minute*100+second))+'0'*eachByte
	dst = le.AppendUint64(dst, date&0xffffffff|'-'<<32|date>>32&0xffff<<40|'-'<<56)
	dst = le.AppendUint64(dst, date>>48|'T'<<16|clock>>16&0xffff<<24|':'<<40|clock>>32&0xffff<<48)
	return append(dst, ':', byte(clock>>48), byte(clock>>56))
}

func appendDegrees(dst []byte, units int32, later bool) []byte {
	if later {
		if dst = append(dst, ','); units < 0 {
			dst = append(dst, '-')
		}
	}
	n := uint64(max(int64(units), -int64(units)))
	// The digits are worked out side by side, a byte each, with the first lowest.
	whole, part := n/geo.Units, eightDigits(n%geo.Units)
	skip := bit(whole < 100) + bit(whole < 10)
	dst = le.AppendUint32(dst, uint32((whole/100|whole/10%10<<8|whole%10<<16|0x303030)>>(8*skip)))[:len(dst)+3-int(skip)]
	return le.AppendUint64(dst, part+'0'*eachByte-('0'-'.'))[:len(dst)+(bits.Len64(part)+7)/8]
}

// eightDigits returns those of a number below 10⁸.
func eightDigits(n uint64) uint64 {
	fours := n/10000 | n%10000<<32
	high := fours * 10486 >> 20 & 0x7f_0000007f
	twos := high | (fours-100*high)<<16
	high = twos * 103 >> 10 & 0x000f_000f_000f_000f
	return high | (twos-10*high)<<8
}

// spellings finds facts in a body, from its start to its end.
type spellings struct {
	facts *facts
	next  int // the index of the next coordinate to look for
	text  [factKinds][4 * len(",-179.9999999")]byte
	size  [factKinds]int // 0 for a fact that is not sought
}

func (s *spellings) start(f *facts) {
	s.facts = f
	s.prepare(factTime, true)
	s.text[factDate], s.size[factDate] = s.text[factTime], len(time.DateOnly)
	s.prepare(factBounds, len(f.coordinates) > 2)
	s.prepare(factCoordinate, len(f.coordinates) > 0)
}

func (s *spellings) prepare(fact int, exists bool) {
	if s.size[fact] = 0; exists {
		s.size[fact] = len(s.facts.spell(s.text[fact][:0], fact, s.next))
	}
}

// take returns the fact that b starts with and its length n, or 0 for n if there is none. After a coordinate it looks
// for the next one.
func (s *spellings) take(b []byte) (fact, n int) {
	for fact := range factKinds {
		if n := s.size[fact]; n > 0 && b[0] == s.text[fact][0] && bytes.HasPrefix(b, s.text[fact][:n]) {
			if fact == factCoordinate {
				s.next++
				s.prepare(fact, s.next < len(s.facts.coordinates))
			}
			return fact, n
		}
	}
	return 0, 0
}
