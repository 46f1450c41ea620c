package cells

import "tidewater/internal/model/geo"

// Best returns the highest score of any cell that has a place, or floor if that is higher.
// No box may score above one that holds it.
func (t *Table) Best(score func(geo.Box) int64, floor int64) int64 {
	return t.bestIn(t.log, 0, 0, score, t.bestIn(t.levels[t.top], t.top, 0, score, floor))
}

// bestIn searches a group that starts at the given byte of the given level.
func (t *Table) bestIn(group []byte, level, start int, score func(geo.Box) int64, best int64) int64 {
	for at := 0; at+Size <= len(group); at += Size {
		c := readCell(group[at:])
		if !c.placed() {
			continue
		}
		if most := score(c.box()); level == 0 {
			best = max(best, most)
		} else if most > best {
			below, from := t.under(level, start+at)
			best = t.bestIn(below, level-1, from, score, best)
		}
	}
	return best
}
