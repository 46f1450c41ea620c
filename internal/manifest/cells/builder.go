package cells

import (
	"maps"
	"math/bits"
	"slices"

	"tidewater/internal/geo"
	"tidewater/internal/record"
)

const (
	// leafBits gives the finest quadtree cell: 32 units, or 0.18°.
	leafBits = 5
	// maxOpen bounds a builder's memory. Past it, the quadtree loses a level.
	maxOpen = 8 * MaxBase
	// A typical search covers about 0.35° each way, and five years.
	searchUnits = 64
	searchTicks = 36_000
)

// Builder gathers footprints into a table. Each goes to the quadtree cell that
// holds its centre and is no smaller than itself, so an ocean-sized footprint
// widens only its own cell. The zero Builder is ready for use.
type Builder struct {
	open     map[uint64]cell // by place, the box around what fell there
	coarser  int             // levels given up
	last     cell            // footprints come mostly in order of place
	lastAt   uint64          // the place of last, which is not yet in open; 0 if none
	unplaced []cell          // none, or the one for records without a footprint
}

// Add covers a record.
func (b *Builder) Add(shape geo.Shape, span record.Span) { eachCell(shape, span, b.add) }

// AddTable covers all that t does.
func (b *Builder) AddTable(t *Table) {
	for _, list := range [][]byte{t.Base(), t.log} {
		for encoded := range slices.Chunk(list, Size) {
			b.add(readCell(encoded))
		}
	}
}

func (b *Builder) add(c cell) {
	switch at := b.place(c); {
	case !c.placed() && len(b.unplaced) == 0:
		b.unplaced = []cell{c}
	case !c.placed():
		b.unplaced[0] = b.unplaced[0].union(c)
	case at == b.lastAt:
		b.last = b.last.union(c)
	default:
		b.flush()
		b.last, b.lastAt = c, b.place(c)
	}
}

// flush moves last to the map.
func (b *Builder) flush() {
	if b.lastAt == 0 {
		return
	}
	if b.open == nil {
		b.open = map[uint64]cell{}
	}
	b.put(b.lastAt, b.last)
	b.lastAt = 0
	for len(b.open) > maxOpen {
		finer := b.open
		b.open, b.coarser = map[uint64]cell{}, b.coarser+1
		for _, c := range finer { // a union is the same in any order
			b.put(b.place(c), c)
		}
	}
}

func (b *Builder) put(at uint64, c cell) {
	if have, ok := b.open[at]; ok {
		c = c.union(have)
	}
	b.open[at] = c
}

// place returns c's quadtree cell as its position in Z order, then its level.
func (b *Builder) place(c cell) uint64 {
	level := max(leafBits+b.coarser, bits.Len16(c.extent())-1)
	x, y := (uint64(c.x0)+uint64(c.x1))>>(level+1)<<level, (uint64(c.y0)+uint64(c.y1))>>(level+1)<<level
	return (spread(y)<<1|spread(x))<<8 | uint64(level)
}

// spread puts a zero bit before each of the low 16 bits of v.
func spread(v uint64) uint64 {
	v = (v | v<<8) & 0x00ff00ff
	v = (v | v<<4) & 0x0f0f0f0f
	v = (v | v<<2) & 0x33333333
	return (v | v<<1) & 0x55555555
}

// Finish returns a table of at most MaxBase cells. It
// merges neighbours in Z order, those first that waste the least.
func (b *Builder) Finish() Table {
	b.flush()
	list := make([]cell, 0, len(b.open))
	for _, at := range slices.Sorted(maps.Keys(b.open)) {
		list = append(list, b.open[at])
	}
	list = mergeUpTo(list, 0)
	for allowed := searches(cell{}) / 8; len(list) >= MaxBase; allowed += allowed / 4 {
		list = mergeUpTo(list, allowed)
	}
	base := make([]byte, 0, (len(list)+len(b.unplaced))*Size)
	for _, c := range append(list, b.unplaced...) {
		base = c.append(base)
	}
	return NewTable(base)
}

func mergeUpTo(list []cell, allowed int64) []cell {
	kept := list[:0]
	for _, c := range list {
		for len(kept) > 0 && waste(kept[len(kept)-1], c) <= allowed {
			c, kept = c.union(kept[len(kept)-1]), kept[:len(kept)-1]
		}
		kept = append(kept, c)
	}
	return kept
}

// waste returns how many searches would touch the union of a and b but neither of them.
func waste(a, b cell) int64 {
	shared := cell{
		x0: max(a.x0, b.x0), y0: max(a.y0, b.y0), x1: min(a.x1, b.x1), y1: min(a.y1, b.y1),
		t0: max(a.t0, b.t0), t1: min(a.t1, b.t1),
	}
	return searches(a.union(b)) - searches(a) - searches(b) + searches(shared)
}

// searches returns the volume in which a typical search touches c, whose sides may be negative.
func searches(c cell) int64 {
	return max(int64(c.x1)-int64(c.x0)+searchUnits, 0) * max(int64(c.y1)-int64(c.y0)+searchUnits, 0) *
		max(int64(c.t1)-int64(c.t0)+searchTicks, 0)
}
