package geo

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
	corners := b.corners()
	cell, ok := l.cellOf(corners[0])
	for i := 1; i < len(corners) && ok; i++ {
		other, off := l.cellOf(corners[i])
		ok = off && other == cell
	}
	switch {
	case !ok:
		return l.region.Relate(b)
	case l.holds(cell, corners[0]):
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
