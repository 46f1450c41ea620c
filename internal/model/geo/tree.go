package geo

import (
	"iter"

	"tidewater/internal/base/work"
)

type edge struct {
	segment
	part int32
	ring bool // it bounds an area
}

const fanout = 8

// tree finds edges by box. Edges that follow each other on a path lie close
// together, so grouping them in order needs no sort and gives tight boxes.
type tree struct {
	edges []edge
	// levels[0] has a box for every fanout edges, and each further level one
	// for every fanout boxes of the level before.
	levels [][]Box
	meter  work.Meter
	// bundling is shared by the metered copies.
	bundling *bundling
}

func (t *tree) stopped(edges int) bool { return t.meter.Stops(edges) }

func newTree(edges []edge) tree {
	t := tree{edges: edges, bundling: new(bundling)}
	level := group(len(edges), func(i int) Box { return edges[i].box() })
	for t.levels = append(t.levels, level); len(level) > fanout; t.levels = append(t.levels, level) {
		below := level
		level = group(len(below), func(i int) Box { return below[i] })
	}
	return t
}

func group(n int, box func(int) Box) []Box {
	groups := make([]Box, (n+fanout-1)/fanout)
	for i := range n {
		if i%fanout == 0 {
			groups[i/fanout] = Nowhere
		}
		groups[i/fanout] = groups[i/fanout].Union(box(i))
	}
	return groups
}

// near yields, in order, runs of edges that include all that touch b.
func (t *tree) near(b Box) iter.Seq[[]edge] {
	return func(yield func([]edge) bool) {
		runs := 0
		for leaf := t.next(b, 0); leaf < len(t.levels[0]); leaf = t.next(b, leaf+1) {
			if runs++; t.stopped(fanout) || !yield(t.edges[leaf*fanout:min((leaf+1)*fanout, len(t.edges))]) {
				break
			}
		}
		t.noteWalk(runs)
	}
}

// along yields runs of edges that include all that touch s. An edge may come reversed.
func (t *tree) along(s segment) iter.Seq[[]edge] {
	return func(yield func([]edge) bool) {
		if root := t.bundling.root.Load(); root != nil {
			root.along(s, t.meter, yield)
		} else {
			t.near(s.box())(yield)
		}
	}
}

// polygons is a set of parts.
type polygons map[int32]struct{}

func (p polygons) toggle(parts ...int32) {
	for _, part := range parts {
		if _, in := p[part]; in {
			delete(p, part)
		} else {
			p[part] = struct{}{}
		}
	}
}

// cast is bundle.cast, with or without bundles.
func (t *tree) cast(r ray, crossed func([]int32), doubtful func([]edge)) {
	if root := t.bundling.root.Load(); root != nil {
		root.cast(r, t.meter, crossed, doubtful)
		return
	}
	for run := range t.near(Box{r.x, r.y, World.East, r.y}) {
		doubtful(run)
	}
}

// next returns the first leaf from i on that touches b, or one past the last.
func (t *tree) next(b Box, i int) int {
	level, top := 0, len(t.levels)-1
	for {
		for i%fanout == 0 && level < top {
			level, i = level+1, i/fanout
		}
		for i < len(t.levels[level]) && t.levels[level][i].Intersects(b) {
			if level == 0 {
				return i
			}
			level, i = level-1, i*fanout
		}
		if i++; i > len(t.levels[level]) {
			return len(t.levels[0])
		}
	}
}
