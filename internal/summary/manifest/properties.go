package manifest

import (
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// propertyNeed is the tests of properties that a record must pass to match: one, or all or any of kids.
// Like a need, it has no negation. A nil propertyNeed is always met.
type propertyNeed struct {
	sought *property.Sought
	any    bool
	kids   []*propertyNeed
}

// propertyNeedOf returns what a record needs to meet q, or if negated, to fail it.
func propertyNeedOf(q *query.Query, negated bool) *propertyNeed {
	switch {
	case q.Op == query.Not:
		return propertyNeedOf(q.Kids[0], !negated)
	case q.Op == query.Property && !negated:
		if sought := property.Seek(q.Test); sought != nil {
			return &propertyNeed{sought: sought}
		}
	case q.Op == query.And || q.Op == query.Or:
		var kids []*propertyNeed
		anyOf := (q.Op == query.Or) != negated
		for _, kid := range q.Kids {
			if n := propertyNeedOf(kid, negated); n != nil {
				kids = append(kids, n)
			} else if anyOf {
				return nil
			}
		}
		if kids != nil {
			return &propertyNeed{any: anyOf, kids: kids}
		}
	}
	return nil
}

// refutedBy reports whether a census proves that no record meets n.
func (n *propertyNeed) refutedBy(census property.Packed) bool {
	switch {
	case n == nil:
		return false
	case n.sought != nil:
		return census.RulesOut(n.sought)
	}
	return n.any != slices.ContainsFunc(n.kids, func(kid *propertyNeed) bool { return kid.refutedBy(census) != n.any })
}

// spanOf returns a span that the time of each match overlaps, as a summary takes a record's time.
// That holds its sort time, which is its datetime if it has one, so a test of datetime serves too.
func spanOf(q *query.Parts) record.Span {
	span := q.Span
	for _, c := range q.Rest {
		if q.Span != record.AllTime || c.Op != query.Property || c.Test.Name != "datetime" {
			continue
		}
		if times, decide := c.Test.Times(); decide && times.Start <= times.End && times.Overlaps(span) {
			span = record.Span{Start: max(span.Start, times.Start), End: min(span.End, times.End)}
		}
	}
	return span
}

// Properties returns the census of the archive's properties, which is empty if it is not known.
func (c *cover) Properties() property.Packed {
	if c == nil || c.gaps&summary.AnyProperty != 0 {
		return nil
	}
	return c.properties
}

// Properties is as for a Manifest, and covers every write at once.
func (p *Publisher) Properties() property.Packed { return p.live.Load().Properties() }

// DropsAName reports whether an earlier manifest of the same owner names a property that m does not. Its records may
// have been taken down, so nobody should keep that manifest.
func (m *Manifest) DropsAName(earlier *Manifest) bool {
	return dropsAName(&m.cover, &earlier.cover) || dropsAName(m.hidden.coverOf(property.Members), earlier.hidden.coverOf(property.Members))
}

func dropsAName(m, earlier *cover) bool {
	if slices.Equal(earlier.Properties(), m.Properties()) {
		return false
	}
	before, _ := earlier.Properties().Unpack() // one of a later release lists nothing
	now, _ := m.Properties().Unpack()
	return slices.ContainsFunc(before.Listed, func(old property.Entry) bool {
		return !slices.ContainsFunc(now.Listed, func(e property.Entry) bool { return e.Name == old.Name })
	})
}
