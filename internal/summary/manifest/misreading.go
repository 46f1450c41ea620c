package manifest

import (
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// Misreading says for which archives a machine of 0.4.0 might answer a search wrongly. That release has other distances,
// takes no long string for a number, and rounds large whole numbers in an order. The zero value is for none.
type Misreading struct {
	distances bool
	types     map[string]property.Type // by the name of a property
}

// MisreadingOf returns the Misreading of a search.
func MisreadingOf(q *query.Query, page *query.Page) (m Misreading) {
	m.addTests(q)
	for i := range page.Groupings {
		m.add(page.Groupings[i].Of, property.String)
	}
	if page.By != nil && !page.By.Coarse {
		m.distances = page.Order == query.Nearest
		m.add(page.By.Property, property.String|property.Huge)
	}
	return m
}

func (m *Misreading) addTests(q *query.Query) {
	if q.Op == query.Property && q.Test.NeedsNumbers() {
		m.add(q.Test.Name, property.String)
	}
	for _, kid := range q.Kids {
		m.addTests(kid)
	}
}

func (m *Misreading) add(name string, types property.Type) {
	if name == "" || record.IsCore(name) {
		return
	}
	if m.types == nil {
		m.types = map[string]property.Type{}
	}
	m.types[name] |= types
}

// Affects reports whether an archive may have such records. Its manifest is nil if nothing is known of it.
func (m *Misreading) Affects(archive *Manifest) bool {
	if m.distances || m.types == nil {
		return m.distances
	}
	return archive == nil || m.affects(&archive.cover) || archive.hidden != nil && slices.ContainsFunc(archive.hidden.of[:], m.affects)
}

func (m *Misreading) affects(c *cover) bool {
	for name, types := range m.types {
		if c != nil && (c.gaps&summary.AnyProperty != 0 || c.properties.MayHave(name, types)) {
			return true
		}
	}
	return false
}
