package sim

import (
	"fmt"
	"io"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// lapseLimit is how long after its embargo a record may still be hidden.
const lapseLimit = time.Minute

// RunHiding is Run, RunMirrored or RunShelved, by the seed, with hidden records and with readers who have no token.
func RunHiding(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, hiding)
}

// access returns the properties that say who may see a record, as JSON that follows others.
func (c *clients) access() (properties string) {
	if !c.hides || c.chance(0.4) {
		return ""
	}
	properties = fmt.Sprintf(`,%q:%q`, record.VisibilityProperty, pick(c.World, []string{"public", "members", "own"}))
	if c.chance(0.5) {
		ends := c.now + pick(c.World, []time.Duration{-1000 * time.Hour, c.upTo(time.Second), c.upTo(20 * time.Second), 1000 * time.Hour})
		properties += fmt.Sprintf(`,%q:%q`, record.EmbargoProperty, record.Time(epoch+ends.Microseconds()))
	}
	return properties
}

// sees reports whether the search's reader may see a record of a node, at a time of day.
func (s *Search) sees(n *Node, r *record.Record, at time.Duration) bool {
	switch property.AccessOf(r).At(record.Time(epoch + at.Microseconds())) {
	case property.Public:
		return true
	case property.Members:
		return s.request.HasToken
	}
	return s.request.HasToken && s.planner.Archive == n.Archive
}

// maySee and mustSee allow for every clock that any machine has had.
func (s *Search) maySee(n *Node, r *record.Record) bool {
	return s.sees(n, r, n.world.now+n.world.mostSkew)
}

func (s *Search) mustSee(n *Node, r *record.Record) bool {
	return s.sees(n, r, s.began-lapseLimit+n.world.leastSkew)
}

// hiddenSince reports whether a write that hides a record from the search's reader has been acknowledged.
func (s *Search) hiddenSince(n *Node, r *record.Record) bool {
	return n.replacedBy(r, func(later *record.Record) bool { return later != nil && !s.maySee(n, later) })
}
