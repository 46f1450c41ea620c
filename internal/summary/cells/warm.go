package cells

import "tidewater/internal/base/cpu"

// warmKids is how many groups below each are fetched. A search mostly ends in one of the first.
const warmKids = 3

// Warmer brings what a search will read of many tables into the cache. One table
// after another, each level waits for memory in turn. A level of all the tables at
// once, the processor waits for many lines together. The zero Warmer is ready for use.
type Warmer struct{ groups, below []group }

// group is a run of encoded cells that starts at some byte of a level.
type group struct {
	cells        []byte
	table        *Table
	level, start int32
}

// Add notes a table for the next Warm.
func (w *Warmer) Add(s *Search, t *Table) {
	cpu.Prefetch(t.logNear(&s.places))
	w.groups = visit(w.groups, group{t.levels[t.top], t, int32(t.top), 0})
}

// visit prefetches g, and adds it to groups if there is more below it.
func visit(groups []group, g group) []group {
	if cpu.Prefetch(g.cells); g.level == 0 {
		return groups
	}
	return append(groups, g)
}

// Warm prefetches what s would read of the tables added, and forgets them.
func (w *Warmer) Warm(s *Search) {
	for len(w.groups) > 0 {
		for _, g := range w.groups {
			w.descend(g, s.boxes[0].window())
		}
		clear(w.groups)
		w.groups, w.below = w.below, w.groups[:0]
	}
}

func (w *Warmer) descend(g group, in window) {
	for at, kids := 0, 0; at < len(g.cells) && kids < warmKids; at += Size {
		if in.touches(g.cells[at:]) {
			cells, start := g.table.under(int(g.level), int(g.start)+at)
			w.below = visit(w.below, group{cells, g.table, g.level - 1, int32(start)})
			kids++
		}
	}
}
