package index

import (
	"math"
	"math/bits"

	"tidewater/internal/model/record"
)

// The entries of a group all have the same length. Each field takes as many bits as its largest value in the group,
// once a base is taken off and the rest is divided by a unit. The group's head says how.
//
//	entry: | back | sort | exact | reach | length | x | y | 0 to a whole byte |      from the least significant bit
//	head:  | offset of the entries u64 | base, unit of sort i64 × 2 | bases of x, y for boxes u32 × 2 | for points u32 × 2 |
//	       | unit of points u32 | width of each field u8 × 7 | 0 | docs u16 | group u16 | 0 × 4 | CRC-32C of all that u32 |
//
// X and y are the halves of a locator. Those of a box are first turned left by 8 bits, so that their sizes are lowest.
// The 22 bytes of an entry in formats 2 to 4 are one case of this, with no bases and no turn.
const (
	groupHeadBytes = cacheLine
	// entrySlack is how many bytes follow the last entry, all zero: the end of the last row, and room for wide loads.
	entrySlack = 8
	// wideField is the most bits that one load can take from anywhere in a byte.
	wideField = 57
)

// entryField is where a field lies in an entry, in bits.
type entryField struct{ at, width uint8 }

func (f entryField) in(entry []byte) uint64 {
	return le.Uint64(entry[f.at/8:]) >> (f.at % 8) & (1<<f.width - 1)
}

// narrowIn is in for a field of up to 32 bits.
func (f entryField) narrowIn(entry []byte) uint32 {
	at := uint(f.at / 8)
	return uint32(le.Uint64(entry[at:at+8]) >> (f.at % 8) & (1<<(f.width%64) - 1))
}

// entryShape says how to read the entries of one group.
type entryShape struct {
	offset, sortBase, sortUnit            uint64
	halves                                [2]struct{ x, y, unit, turn uint32 } // for boxes, and for exact points
	back, sort, exact, reach, words, x, y entryField
	bytes, slack                          uint8
}

// fixedEntries is the shape of all entries before format 5.
var fixedEntries = entryShape{
	sortUnit: 1, halves: [2]struct{ x, y, unit, turn uint32 }{{unit: 1}, {unit: 1}},
	back: entryField{0, 32}, sort: entryField{32, 64}, reach: entryField{96, 7}, exact: entryField{103, 1},
	words: entryField{104, 8}, x: entryField{112, 32}, y: entryField{144, 32}, bytes: entryBytes, slack: 4,
}

func (s *entryShape) read(head *[groupHeadBytes]byte) {
	s.offset, s.sortBase, s.sortUnit = le.Uint64(head[0:]), le.Uint64(head[8:]), le.Uint64(head[16:])
	box, point := &s.halves[0], &s.halves[1]
	box.x, box.y, box.unit, box.turn = le.Uint32(head[24:]), le.Uint32(head[28:]), 1, 8
	point.x, point.y, point.unit, point.turn = le.Uint32(head[32:]), le.Uint32(head[36:]), le.Uint32(head[40:]), 0
	// One product gives the sum of the widths before each.
	widths := le.Uint64(head[44:])
	starts := widths << 8 * eachByte
	field := func(i uint) entryField { return entryField{uint8(starts >> (8 * i)), uint8(widths >> (8 * i))} }
	s.back, s.sort, s.exact, s.reach, s.words, s.x, s.y = field(0), field(1), field(2), field(3), field(4), field(5), field(6)
	s.bytes, s.slack = (uint8(starts>>56)+7)/8, entrySlack
}

func (s *entryShape) backIn(entry []byte) uint32 { return le.Uint32(entry) & (1<<s.back.width - 1) }

func (s *entryShape) sortIn(entry []byte) uint64 { return s.sortBase + s.sort.in(entry)*s.sortUnit }

func (s *entryShape) locatorIn(entry []byte) (_ locator, exact bool) {
	kind := entry[s.exact.at/8] >> (s.exact.at % 8) & 1
	h := &s.halves[kind]
	x := bits.RotateLeft32(h.x+s.x.narrowIn(entry)*h.unit, -int(h.turn))
	y := bits.RotateLeft32(h.y+s.y.narrowIn(entry)*h.unit, -int(h.turn))
	return locator(x) | locator(y)<<32, kind != 0
}

// entry is the fields of an entry, before they are narrowed. Until its group closes, back counts from the group's start.
type entry struct {
	back         uint32
	sort         record.Time
	where        locator
	exact        bool
	reach, words uint8
}

// half returns x or y as a number in which places that are near each other are close.
func (e *entry) half(i int) int64 {
	if e.exact {
		return int64(int32(e.where >> (32 * i)))
	}
	return int64(bits.RotateLeft32(uint32(e.where>>(32*i)), 8))
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// appendEntries appends the entries of a group, which will lie at an offset, and returns their head too.
func appendEntries(dst []byte, entries []entry, group int, offset uint64) (_ []byte, head [groupHeadBytes]byte) {
	first, bases := record.MaxTime, [2][2]int64{{math.MaxInt64, math.MaxInt64}, {math.MaxInt64, math.MaxInt64}}
	for i := range entries {
		e := &entries[i]
		b := &bases[bit(e.exact)]
		first, b[0], b[1] = min(first, e.sort), min(b[0], e.half(0)), min(b[1], e.half(1))
	}
	var sortUnit, pointUnit uint64
	for i := range entries {
		e := &entries[i]
		if sortUnit = gcd(uint64(e.sort-first), sortUnit); e.exact {
			pointUnit = gcd(uint64(e.half(1)-bases[1][1]), gcd(uint64(e.half(0)-bases[1][0]), pointUnit))
		}
	}
	units := [2]uint64{1, max(pointUnit, 1)}
	fields := func(e *entry) [7]uint64 {
		kind := bit(e.exact)
		return [...]uint64{
			uint64(e.back), uint64(e.sort-first) / max(sortUnit, 1), uint64(kind), uint64(e.reach), uint64(e.words),
			uint64(e.half(0)-bases[kind][0]) / units[kind], uint64(e.half(1)-bases[kind][1]) / units[kind],
		}
	}
	var all [packedGroupDocs][7]uint64
	var used [7]uint64
	for i := range entries {
		all[i] = fields(&entries[i])
		for f, v := range &all[i] {
			used[f] |= v
		}
	}
	widths := head[44:][:7]
	for f, v := range used {
		widths[f] = uint8(bits.Len64(v))
	}
	if widths[2] = 1; widths[1] > wideField {
		widths[0] = 32
	}
	for i := range entries {
		w := bitWriter{bytes: dst}
		for f, v := range &all[i] {
			w.putWide(v, uint(widths[f]))
		}
		dst = w.finish()
	}
	b := le.AppendUint64(le.AppendUint64(le.AppendUint64(head[:0], offset), uint64(first)), sortUnit)
	for _, v := range [...]int64{bases[0][0], bases[0][1], bases[1][0], bases[1][1], int64(pointUnit)} {
		b = le.AppendUint32(b, uint32(v))
	}
	le.PutUint16(head[52:], uint16(len(entries)))
	le.PutUint16(head[54:], uint16(group))
	le.PutUint32(head[groupHeadBytes-4:], checksum(head[:groupHeadBytes-4]))
	return append(dst, make([]byte, entrySlack)...), head
}
