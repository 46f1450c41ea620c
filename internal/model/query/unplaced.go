package query

import (
	"slices"
	"sync"

	"tidewater/internal/model/geo"
)

// HasFootprint returns that condition, always as the same node. It is said by touching the world, which every release understands.
var HasFootprint = sync.OnceValue(func() *Query {
	shape, _ := geo.BoxShape(geo.World.West, geo.World.South, geo.World.East, geo.World.North) // the world is valid
	world, _ := geo.NewRegion(shape)
	return Intersecting(world)
})

// Unplaced returns the query for the records that have no footprint, and meet all of q's conditions but its areas.
func (q *Query) Unplaced() *Query {
	others := []*Query{q}
	if q.Op == And {
		others = slices.Clone(q.Kids)
	}
	return All(append(slices.DeleteFunc(others, func(c *Query) bool { return c.Op.hasRegion() }), Negated(HasFootprint()))...)
}

// IsLackOfFootprint reports whether q is the condition that Unplaced adds.
func (q *Query) IsLackOfFootprint() bool {
	return q.Op == Not && q.Kids[0].Op == Intersects && q.Kids[0].Region.IsBox() && q.Kids[0].Region.Bounds() == geo.World
}
