package api

import (
	"slices"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/search/planner"
)

// checkSortable refuses an order by a property that has values, but none that can be sorted, since the page would be in order of id.
// Only a first page whose best record is unranked can be such. So one archive's words spoil no order that another's numbers give.
func (s *server) checkSortable(asked *search, hits []planner.Hit) error {
	page := &asked.Page
	if page.By == nil || page.By.Property == "" || page.After != nil || len(hits) == 0 || hits[0].Rank != query.Lacking {
		return nil
	}
	name := page.By.Property
	// sortable has the searched archives that list the property, and says whether each has a number or a time in it.
	sortable, anySortable := map[string]bool{}, false
	for _, m := range s.asSeenBy(asked.http, s.node.Members()) {
		if !asked.Archives.Has(m.Archive) {
			continue
		}
		for _, e := range censusOf(m).Listed {
			if e.Name == name {
				sortable[m.Archive], anySortable = e.HasOrdinals(), anySortable || e.HasOrdinals()
			}
		}
	}
	var reader property.Reader
	showsUnsorted := func(hit planner.Hit) (has bool) {
		reader.Each(hit.Body, name, func(property.Value) { has = true })
		return has && !sortable[hit.Archive]
	}
	if len(sortable) > 0 && !anySortable || slices.ContainsFunc(hits, showsUnsorted) {
		return badRequest("sortby: the property %.80q holds no numbers or times, and texts and other values cannot be sorted", name)
	}
	return nil
}
