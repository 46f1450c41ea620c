package index

import (
	"sort"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
)

// The columns section finds docs by the values of their properties, other than those that record.IsCore names. It is
// empty if there are none. Otherwise it has a block for each 16,384 docs, so a search reads only the blocks that its
// other conditions leave open, and a merge holds only a few. A block has a column for each property, and a column has
// an entry for each distinct value.
//
//	section: | block ... | end u64 of each block |              a block may be empty
//	block:   | count u32 | (name's end u32, column's end u64) ... | name ... | column ... |
//	column:  | count u32 | restart ... | entry ... | doc u16 ... | bitmap ... |
//	restart: | entries' bytes u32 | docs u32 | bitmaps u32 |    what comes before every 16th entry, and the totals
//	entry:   | shared u8 | length u8 | rest of the value | docs uvarint |
//
// Names and entries are sorted. An entry leaves out the bytes that its value shares with the one before, except at a
// restart. Its last field says how many of the column's docs are its own; 0 means that it has the next bitmap instead.
// Docs and bitmaps are in the order of the entries, so those of a range of values lie together.
const (
	columnsName, columnsVersion = "columns", property.Version<<8 | 3
	// shortColumns is the version before, which lacks the numbers that long strings spell. A column with no such string
	// serves until it is rebuilt.
	shortColumns = columnsVersion - 1
	// roundedColumns is the one before that, which also has whole numbers from 2⁶³ as their nearest float64. It serves every
	// other test until it is rebuilt.
	roundedColumns = columnsVersion - 2

	columnBits    = 14
	columnLeaves  = 1 << (columnBits - leafBits)
	bitmapBytes   = 8 * columnLeaves
	restartEvery  = 16
	restartBytes  = 12
	nameSlotBytes = 12

	// cutValue is the most bytes of a value that are kept. One of that length may have been longer.
	cutValue = 64
	// mostValues is how many values of one record are kept.
	mostValues = 1024
)

// The column whose name is empty has these two values.
const (
	undatedDocs  property.Value = "d" // their datetime is null
	overflowDocs property.Value = "o" // they have more than mostValues
)

// blockMasks is some of the docs of one block.
type blockMasks [columnLeaves]uint64

// stretch is a run of bytes in a segment or on the heap.
type stretch struct {
	pages  *pages // nil on the heap
	window *window
	heap   []byte
	extent
}

func heapStretch(b []byte) stretch { return stretch{heap: b, extent: extent{0, uint64(len(b))}} }

func (s stretch) part(from, to uint64) stretch {
	if from > to || to > s.Len {
		panic(malformed("a column points outside itself"))
	}
	s.extent = extent{s.At + from, to - from}
	return s
}

// read returns bytes that are valid until the next read of any stretch with the same window.
func (s stretch) read(from, to uint64) []byte {
	if s = s.part(from, to); s.pages == nil || s.Len == 0 {
		return s.heap[min(s.At, uint64(len(s.heap))):][:s.Len]
	}
	return s.pages.read(s.window, s.At, s.Len)
}

// columnBlock is the columns of one block.
type columnBlock struct {
	count                 int
	slots, names, columns stretch
}

func readColumnBlock(s stretch) (b columnBlock) {
	if s.Len == 0 {
		return b
	}
	b.count = int(le.Uint32(s.read(0, 4)))
	names := 4 + uint64(b.count)*nameSlotBytes
	b.slots = s.part(4, names)
	nameBytes, _ := b.ends(b.count - 1)
	b.names, b.columns = s.part(names, names+nameBytes), s.part(names+nameBytes, s.Len)
	return b
}

func (b *columnBlock) ends(i int) (name, column uint64) {
	if i < 0 {
		return 0, 0
	}
	slot := b.slots.read(uint64(i)*nameSlotBytes, uint64(i+1)*nameSlotBytes)
	return uint64(le.Uint32(slot)), le.Uint64(slot[4:])
}

func (b *columnBlock) name(i int) string {
	from, _ := b.ends(i - 1)
	to, _ := b.ends(i)
	return wire.Lent(b.names.read(from, to))
}

func (b *columnBlock) column(i int) column {
	_, from := b.ends(i - 1)
	_, to := b.ends(i)
	s := b.columns.part(from, to)
	c := column{groups: int(le.Uint32(s.read(0, 4)))}
	at := 4 + uint64(c.groups+1)*restartBytes
	c.restarts = s.part(4, at)
	end := c.restart(c.groups)
	docs := at + end.entry
	bitmaps := docs + 2*end.doc
	c.entries, c.docs, c.bitmaps = s.part(at, docs), s.part(docs, bitmaps), s.part(bitmaps, s.Len)
	if s.pages != nil {
		c.entries.window = &s.pages.values // each holds its bytes while the other parts are read
	}
	return c
}

func (b *columnBlock) find(name string) (c column, ok bool) {
	i := sort.Search(b.count, func(i int) bool { return b.name(i) >= name })
	if i == b.count || b.name(i) != name {
		return c, false
	}
	return b.column(i), true
}

// column is the values of one property in one block, in groups that each begin at a restart.
type column struct {
	groups                           int
	restarts, entries, docs, bitmaps stretch
}

// columnSpot is a position in a column: the bytes of entries, the docs and the bitmaps that come before some entry.
type columnSpot struct{ entry, doc, bitmap uint64 }

func (c *column) restart(group int) columnSpot {
	b := c.restarts.read(uint64(group)*restartBytes, uint64(group+1)*restartBytes)
	return columnSpot{uint64(le.Uint32(b)), uint64(le.Uint32(b[4:])), uint64(le.Uint32(b[8:]))}
}

// groupOf returns the last group that starts below v, or the first.
func (c *column) groupOf(v property.Value) int {
	return sort.Search(c.groups-1, func(i int) bool {
		at := c.restart(i + 1).entry
		size := uint64(c.entries.read(at+1, at+2)[0])
		return wire.Lent(c.entries.read(at+2, at+2+size)) >= string(v)
	})
}

// each yields the entries from a group on, with the spots before and after each, until yield returns false. It returns
// the spot at which it stopped. A value is valid only during the call.
func (c *column) each(group int, yield func(v property.Value, from, to columnSpot) bool) columnSpot {
	var value [cutValue]byte
	at := c.restart(group)
	for ; group < c.groups; group++ {
		end := c.restart(group + 1).entry
		for rest := c.entries.read(at.entry, end); len(rest) > 0; {
			shared, size := int(rest[0]), int(rest[1])
			copy(value[shared:], rest[2:2+size])
			var docs uint64
			docs, rest = uvarint(rest[2+size:])
			next := columnSpot{end - uint64(len(rest)), at.doc + docs, at.bitmap + uint64(bit(docs == 0))}
			if !yield(property.Value(wire.Lent(value[:shared+size])), at, next) {
				return at
			}
			at = next
		}
	}
	return at
}

// seek returns the spot of the first entry that is not below v.
func (c *column) seek(v property.Value) columnSpot {
	return c.each(c.groupOf(v), func(entry property.Value, _, _ columnSpot) bool { return entry < v })
}

// gather adds the docs of the entries between two spots.
func (c *column) gather(from, to columnSpot, into *blockMasks) {
	for docs := c.docs.read(2*from.doc, 2*to.doc); len(docs) >= 2; docs = docs[2:] {
		doc := uint32(le.Uint16(docs))
		into[doc>>leafBits%columnLeaves] |= bitOf(doc)
	}
	for i := from.bitmap; i < to.bitmap; i++ {
		bitmap := c.bitmaps.read(i*bitmapBytes, (i+1)*bitmapBytes)
		for leaf := range into {
			into[leaf] |= le.Uint64(bitmap[8*leaf:])
		}
	}
}

// pick adds the docs that pass t to sure, and those that only their records can decide to unsure.
// It returns its work, in entries.
func (c *column) pick(t *property.Test, sure, unsure *blockMasks) (work int) {
	test := func(v property.Value, from, to columnSpot) {
		if work++; len(v) == cutValue {
			c.gather(from, to, unsure)
		} else if t.Has(v) {
			c.gather(from, to, sure)
		}
	}
	if t.Fold || len(t.Edges) > max(c.groups, 2) {
		c.each(0, func(v property.Value, from, to columnSpot) bool { test(v, from, to); return true })
		return work
	}
	for low, high := range t.Ranges() {
		if t.Like == nil && max(len(low), len(high)) <= cutValue { // a value and its first cutValue bytes compare alike with such bounds
			from, to := c.seek(low), c.seek(high)
			c.gather(from, to, sure)
			work += 2*restartEvery + int(to.doc-from.doc)/16
			continue
		}
		low = low[:min(len(low), cutValue)]
		c.each(c.groupOf(low), func(v property.Value, from, to columnSpot) bool {
			if low <= v && v < high {
				test(v, from, to)
			}
			return v < high
		})
	}
	return work
}

// marked adds the docs that the block's nameless column has under a value.
func (b *columnBlock) marked(v property.Value, into *blockMasks) {
	if b.count > 0 && b.name(0) == "" {
		c := b.column(0)
		c.gather(c.seek(v), c.seek(v.Next()), into)
	}
}

func columnBlocks(docs uint32) uint32 { return (docs + 1<<columnBits - 1) >> columnBits }

// blockExtent returns where a block lies in its section, given the section's last part.
func blockExtent(ends []byte, block uint32) (from, to uint64) {
	if block > 0 {
		from = le.Uint64(ends[8*block-8:])
	}
	return from, le.Uint64(ends[8*block:])
}

// columnsAt implements testable.
func (seg *reader) columnsAt(leaf uint32, t *property.Test) (b columnBlock, first, end uint32, ok bool) {
	e := seg.layout.section(columnsName)
	if ok = e.version == columnsVersion || e.version == shortColumns || e.version == roundedColumns && t != nil && !t.NeedsUnsigned(); e.Len == 0 || !ok {
		return b, 0, exhausted, ok
	}
	section, block := stretch{pages: &seg.pages, window: &seg.pages.brief, extent: e.extent}, leaf/columnLeaves
	ends := section.read(e.Len-8*uint64(columnBlocks(seg.layout.Docs)), e.Len)
	return readColumnBlock(section.part(blockExtent(ends, block))), block * columnLeaves, (block + 1) * columnLeaves, true
}

// lacksNumbers implements testable.
func (seg *reader) lacksNumbers(b columnBlock, name string) (lacks bool) {
	if seg.has(columnsName, columnsVersion) {
		return false
	}
	c, _ := b.find(name)
	if c.groups == 0 {
		return false
	}
	end := property.OfText(":") // which follows the digits, as they follow the signs and the point
	c.each(c.groupOf(property.OfText("+")), func(v property.Value, _, _ columnSpot) bool {
		lacks = v.SpellsLongNumber()
		return !lacks && v < end
	})
	return lacks
}
