package geo

import "slices"

// lensEdges is the most edges for which a lens is quicker than its region.
const lensEdges = 6

// Lens is a region as seen from within one box, for testing many things that lie
// close together. The lines through the few edges that touch the box cut it into
// convex cells, and each cell is wholly in the region or wholly out. So a test
// is a few signs, and the region itself is asked once for each cell.
type Lens struct {
	region  *Region
	box     Box
	edges   [lensEdges]segment
	n       int    // edges that touch box; more than lensEdges if they do not fit
	known   uint64 // a bit for each cell: the number whose bit i says left of edge i
	holding uint64
}

// Focus points l at the part of r that lies in b.
func (l *Lens) Focus(r *Region, b Box) {
	l.region, l.box, l.n, l.known, l.holding = r, b, 0, 0, 0
	for run := range r.near(b) {
		for i := range run {
			if !run[i].touchesBox(b) {
				continue
			}
			if l.n++; l.n > lensEdges {
				return
			}
			l.edges[l.n-1] = run[i].segment
		}
	}
}

// Follow is Focus for one of many boxes, each of which is near the last. It takes in more than b where that costs few
// edges, and then serves the next ones too. If r has changed since the last call, the lens must be zeroed first.
func (l *Lens) Follow(r *Region, b Box) {
	const fewEdges, mostWider = 2, 8
	margin := b.extent()
	if l.region == r && l.box.Contains(b) && (l.n <= 1 || l.n <= fewEdges && l.box.extent() <= mostWider*margin) {
		return
	}
	if l.Focus(r, Box{b.West - margin, b.South - margin, b.East + margin, b.North + margin}); l.n > fewEdges {
		l.Focus(r, b)
	}
}

// HasPoint is Region.HasPoint for a position in the lens's box.
func (l *Lens) HasPoint(lon, lat float64) bool {
	p := point{lon, lat}
	if cell, ok := l.cellOf(p); ok {
		return l.holds(cell, p)
	}
	return l.region.has(p)
}

// Relate is Region.Relate for the part of b that lies in the lens's box.
func (l *Lens) Relate(b Box) Relation {
	b = b.clip(l.box)
	cell, ok := l.cellOfBox(b)
	switch {
	case l.n > lensEdges:
		return l.region.Relate(b)
	case !ok && slices.ContainsFunc(l.edges[:l.n], func(e segment) bool { return e.touchesBox(b) }):
		return Crosses
	case ok && l.holds(cell, point{b.West, b.South}), !ok && l.HasPoint(b.West, b.South):
		return Inside
	}
	return Outside
}

// cellOf fails if p is on one of the lines, or there are too many.
func (l *Lens) cellOf(p point) (cell uint, ok bool) {
	if l.n > lensEdges {
		return 0, false
	}
	for i, e := range l.edges[:l.n] {
		side := e.side(p)
		if side == 0 {
			return 0, false
		}
		cell |= uint(side+1) >> 1 << i
	}
	return cell, true
}

// cellOfBox fails unless all of b is in one cell. For each line, the corners furthest left and right of it decide.
func (l *Lens) cellOfBox(b Box) (cell uint, ok bool) {
	if l.n > lensEdges {
		return 0, false
	}
	for i, e := range l.edges[:l.n] {
		left, right := point{b.West, b.North}, point{b.East, b.South}
		if e.b.y < e.a.y {
			left.x, right.x = right.x, left.x
		}
		if e.b.x < e.a.x {
			left.y, right.y = right.y, left.y
		}
		if e.side(right) > 0 {
			cell |= 1 << i
		} else if e.side(left) >= 0 {
			return 0, false
		}
	}
	return cell, true
}

// holds reports whether a cell, in which p lies, is in the region.
func (l *Lens) holds(cell uint, p point) bool {
	if l.known>>cell&1 == 0 {
		l.known |= 1 << cell
		if l.region.has(p) {
			l.holding |= 1 << cell
		}
	}
	return l.holding>>cell&1 != 0
}
