package cells

import "slices"

const (
	// A typical search covers about 0.35° each way, and five years.
	searchUnits = 45
	searchTicks = 36_000
)

// List is encoded cells. Its length is a multiple of Size.
type List []byte

// List returns at most that many cells which cover a normalized set, in an order that keeps
// neighbours together. It merges neighbours, those first that waste the least.
func (s *Set) List(most int) List {
	var placed, rest []cell
	for _, q := range s.squares {
		if q.id == unplaced {
			rest = append(rest, q.cell)
		} else {
			placed = append(placed, q.cell)
		}
	}
	placed = mergeUpTo(placed, 0)
	for allowed := searches(cell{}) / 8; len(placed) >= most; allowed += allowed / 4 {
		placed = mergeUpTo(placed, allowed)
	}
	list := make(List, 0, (len(placed)+len(rest))*Size)
	for _, c := range append(placed, rest...) {
		list = c.append(list)
	}
	return list
}

// Widen returns a list of at most that many cells that covers l and s. It changes no byte of l,
// and only appends to it until it is full.
func (l List) Widen(s *Set, most int) List {
	for _, q := range s.squares {
		if l.contains(q.cell) {
			continue
		}
		if len(l) >= most*Size {
			l = l.coarsen(most / 2)
		}
		l = q.padded().append(l)
	}
	return l
}

func (l List) contains(c cell) bool {
	for encoded := range slices.Chunk(l, Size) {
		if readCell(encoded).contains(c) {
			return true
		}
	}
	return false
}

func (l List) coarsen(most int) List {
	var s Set
	s.AddList(l)
	s.Normalize()
	return s.List(most)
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
