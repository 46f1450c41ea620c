package index

import (
	"bytes"
	"math"
	"strconv"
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
}

// of sets f to a row's facts, reusing its memory.
func (f *facts) of(id []byte, sort record.Time, shape geo.Shape) *facts {
	f.id, f.sort, f.coordinates = id, sort, shape.AppendUnits(f.coordinates[:0])
	return f
}

// spell appends the text of a fact. For factCoordinate, next is the index of the coordinate.
func (f *facts) spell(dst []byte, fact, next int) []byte {
	switch fact {
	case factTime, factDate:
		size := [...]int{factTime: len(time.DateTime), factDate: len(time.DateOnly)}[fact]
		return time.UnixMicro(int64(f.sort)).UTC().AppendFormat(dst, time.RFC3339)[:len(dst)+size]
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

func appendDegrees(dst []byte, units int32, later bool) []byte {
	if later {
		if dst = append(dst, ','); units < 0 {
			dst = append(dst, '-')
		}
	}
	n := uint64(max(int64(units), -int64(units)))
	dst = strconv.AppendUint(dst, n/geo.Units, 10)
	if n %= geo.Units; n == 0 {
		return dst
	}
	point := len(dst)
	dst = strconv.AppendUint(dst, geo.Units+n, 10) // the leading 1 keeps the zeros after it
	dst[point] = '.'
	for dst[len(dst)-1] == '0' {
		dst = dst[:len(dst)-1]
	}
	return dst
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
