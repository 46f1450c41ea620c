package cells

import (
	"math"
	"slices"
)

const (
	// MaxBase is the most cells in a table's base: 32 KiB.
	MaxBase = 2048
	// MaxLog is the most cells in a table's log.
	MaxLog = 2 * (minLog + MaxBase/8)

	// minLog and an eighth of the base make a full log. A longer one slows every
	// planner, and a shorter one has everybody fetch a new base more often.
	minLog = 64
	// groupSize is the bytes of the cells under one cell of the index.
	groupSize = 16 * Size
)

// Table is a set of cells, judged in place. A copy is a snapshot, since
// Widen changes no byte that can be read.
type Table struct {
	extent
	// levels[0] is the base, in an order that keeps neighbours together. Each
	// further level has one cell around each group of the level below.
	levels [3][]byte
	top    int  // the highest level
	log    List // cells added since the base was built
	// logged spares most searches the log, which is in no order.
	logged sketch
}

// NewTable indexes a base. Its length must be a multiple of Size.
func NewTable(base []byte) Table {
	t := Table{levels: [3][]byte{base}}
	t.add(base)
	for i := 1; i < len(t.levels) && len(t.levels[i-1]) > groupSize; i++ {
		below := t.levels[i-1]
		t.levels[i] = make([]byte, 0, (len(below)/groupSize+1)*Size)
		for from := 0; from < len(below); from += groupSize {
			all := readCell(below[from:])
			for at := from + Size; at < min(from+groupSize, len(below)); at += Size {
				all = all.union(readCell(below[at:]))
			}
			t.levels[i] = all.append(t.levels[i])
		}
		t.top = i
	}
	return t
}

// ExtendLog replaces the log by one that starts with it. Its length must be a multiple of Size.
func (t *Table) ExtendLog(log []byte) {
	t.add(log[len(t.log):])
	for encoded := range slices.Chunk(log[len(t.log):], Size) {
		t.logged.add(readCell(encoded))
	}
	t.log = log
}

// Base returns the encoded cells of the last build.
func (t *Table) Base() []byte { return t.levels[0] }

// Log returns the encoded cells added since.
func (t *Table) Log() []byte { return t.log }

// logNear returns the log, or nothing if none of its cells is in the sketched places.
func (t *Table) logNear(places *sketch) []byte {
	if t.logged.meets(places) {
		return t.log
	}
	return nil
}

// find reports whether accept holds for some cell of the base or of log whose box touches w.
func (t *Table) find(w window, log []byte, accept func(cell) bool) bool {
	return t.findIn(t.levels[t.top], t.top, 0, w, accept) || t.findIn(log, 0, 0, w, accept)
}

// findIn searches a group that starts at the given byte of the given level.
func (t *Table) findIn(group []byte, level, start int, w window, accept func(cell) bool) bool {
	for at := 0; at+Size <= len(group); at += Size {
		if !w.touches(group[at : at+Size]) {
			continue
		}
		if level == 0 {
			if accept(readCell(group[at:])) {
				return true
			}
			continue
		}
		if below, from := t.under(level, start+at); t.findIn(below, level-1, from, w, accept) {
			return true
		}
	}
	return false
}

// under returns the group below the cell at a byte of a level, and where it starts.
func (t *Table) under(level, at int) (group []byte, from int) {
	below, from := t.levels[level-1], at/Size*groupSize
	return below[from:min(from+groupSize, len(below))], from
}

// Widen makes the table cover a set, and reports whether that changed it. It leaves the base
// alone, which is costly to send. A log that has grown to twice its full length is coarsened.
func (t *Table) Widen(s *Set) (changed bool) {
	for _, square := range s.squares {
		c := square.cell
		if t.find(c.window(), t.log, func(have cell) bool { return have.contains(c) }) {
			continue
		}
		if len(t.log) >= 2*t.fullLog()*Size {
			coarse := t.log.coarsen(t.fullLog())
			*t = NewTable(t.Base())
			t.ExtendLog(coarse)
		}
		// Taking in a small neighbour lets one cell serve the next writes nearby, whatever their dates.
		c = c.padded()
		t.find(c.window(), t.log, func(near cell) bool {
			if both := c.union(near); both.extent() <= 3<<leafBits {
				c = both
			}
			return false
		})
		t.ExtendLog(c.append(t.log))
		changed = true
	}
	return changed
}

func (t *Table) fullLog() int { return minLog + len(t.Base())/Size/8 }

// Full reports whether the log is long enough for a new base to be worth building.
func (t *Table) Full() bool { return len(t.log) >= t.fullLog()*Size }

// padded returns c with room for the writes that follow it: in space
// to the squares that it touches, and in time to 25 days and one such step ahead.
func (c cell) padded() cell {
	const padUnits, padTicks = 1<<leafBits - 1, 1<<9 - 1
	c.x0, c.x1, c.t0 = c.x0&^padUnits, c.x1|padUnits, c.t0&^padTicks
	c.t1 = int32(min(int64(c.t1|padTicks)+padTicks+1, math.MaxInt32))
	if c.placed() {
		c.y0, c.y1 = c.y0&^padUnits, c.y1|padUnits
	}
	return c
}
