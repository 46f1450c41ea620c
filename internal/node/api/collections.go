package api

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/node"
)

const collectionsPerPage = 100

func collectionURL(base, archive string) string {
	return base + "/collections/" + url.PathEscape(archive)
}

func (s *server) isCollection(name string) bool {
	_, ok := s.node.Chain().Current().ByArchive(name)
	return ok || name == everyArchive
}

func noCollection(name string) error {
	return problemf(http.StatusNotFound, "no archive is named %.80q; /collections lists them", name)
}

// members returns what a reader may know of each. A mirror that is not admitted knows none, which is no list.
func (s *server) members(r *http.Request) ([]node.Member, error) {
	members := s.node.Members()
	if len(members) == 0 {
		return nil, problemf(http.StatusServiceUnavailable, "%v", node.ErrUnadmitted)
	}
	return s.asSeenBy(r, members), nil
}

// catalog lists the collection of every archive, then the members by name.
func (s *server) catalog(r *http.Request) ([]node.Member, error) {
	members, err := s.members(r)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(members, func(a, b node.Member) int { return strings.Compare(a.Archive, b.Archive) })
	all := node.Member{Archive: everyArchive, Known: true, Box: geo.Nowhere, Span: record.Span{Start: record.MaxTime, End: record.MinTime}}
	for _, m := range members {
		if hasExtent(m) {
			all.Box, all.Span = all.Box.Union(m.Box), all.Span.Union(m.Span)
		}
	}
	return slices.Insert(members, 0, all), nil
}

func named(name string) func(node.Member) bool {
	return func(m node.Member) bool { return m.Archive == name }
}

func (s *server) collection(w http.ResponseWriter, r *http.Request) error {
	catalog, err := s.catalog(r)
	if err != nil {
		return err
	}
	name := r.PathValue("archive")
	i := slices.IndexFunc(catalog, named(name))
	if i >= 0 {
		return sendJSON(w, http.StatusOK, describe(catalog[i], baseURL(r)))
	}
	return s.unlisted(r, name)
}

// collections pages by the last name given, so a change of members skips nobody else.
func (s *server) collections(w http.ResponseWriter, r *http.Request) error {
	p, err := urlParams(r.URL)
	if err != nil {
		return err
	}
	limit, err := p.integer("limit", collectionsPerPage, 1)
	if err != nil {
		return err
	}
	if listsLayers(r) {
		p = params{cursorParam: p[cursorParam]}
	}
	wanted, err := p.collectionTest(s.thesaurus)
	if err != nil {
		return err
	}
	rest, err := s.catalog(r)
	if err != nil {
		return err
	}
	base := baseURL(r)
	if last := p.first(cursorParam); last == everyArchive {
		rest = rest[1:]
	} else if last != "" {
		rest = slices.DeleteFunc(rest[1:], func(m node.Member) bool { return m.Archive <= last })
	}
	rest = slices.DeleteFunc(rest, func(m node.Member) bool { return !wanted(m) })
	page := make([]map[string]any, min(limit, query.MaxLimit, len(rest)))
	for i := range page {
		page[i] = describe(rest[i], base)
	}
	links := []link{
		{Rel: "self", Type: jsonType, Href: base + r.URL.RequestURI()},
		{Rel: "root", Type: jsonType, Href: base + "/"},
	}
	if len(page) < len(rest) {
		links = append(links, link{Rel: "next", Type: jsonType, Href: withCursor(r, rest[len(page)-1].Archive)})
	}
	return s.sendLargeJSON(w, r, map[string]any{"collections": page, "numberReturned": len(page), "links": links})
}

// hasExtent does not go by the count of records, which is only an estimate.
// The manifest of an empty archive gives all time.
func hasExtent(m node.Member) bool {
	return m.Known && m.Span != record.AllTime && m.Span.Start <= m.Span.End
}

// extentOf returns what a member's manifest says of where and when its records lie.
func extentOf(m node.Member) (bbox []float64, interval []string) {
	if !hasExtent(m) {
		return nil, nil
	}
	if b := m.Box; !b.Empty() {
		bbox = []float64{b.West, b.South, b.East, b.North}
	}
	return bbox, []string{max(m.Span.Start, record.MinTime).String(), min(m.Span.End, record.MaxTime).String()}
}

// shownExtent is extentOf with the whole world for a box that is not known.
func shownExtent(m node.Member) (bbox []float64, interval []string) {
	if bbox, interval = extentOf(m); bbox == nil {
		bbox = []float64{geo.World.West, geo.World.South, geo.World.East, geo.World.North}
	}
	return bbox, interval
}

// headings returns the title and the description of a collection, as plain text.
func headings(m node.Member) (title, description string) {
	if m.Archive == everyArchive {
		return "All archives", "The records of every archive. Each names its own archive as its collection."
	}
	return cmp.Or(m.About.Title, m.Archive), cmp.Or(m.About.Description, "The records of the archive "+m.Archive+".")
}

func describe(m node.Member, base string) map[string]any {
	bbox, known := shownExtent(m)
	interval := make([]*string, 2) // open at both ends, unless known
	for i := range known {
		interval[i] = &known[i]
	}
	title, description := headings(m)
	if m.About.Description != "" {
		description = literal(description)
	}
	self := collectionURL(base, m.Archive)
	collection := map[string]any{
		"type":         "Collection",
		"stac_version": record.STACVersion,
		"id":           m.Archive,
		"title":        title,
		"description":  description,
		"license":      cmp.Or(m.About.License, "other"),
		"itemType":     "feature",
		"extent": map[string]any{
			"spatial":  map[string]any{"bbox": []any{bbox}},
			"temporal": map[string]any{"interval": []any{interval}},
		},
		"links": append([]link{
			{Rel: "self", Type: jsonType, Href: self},
			{Rel: "root", Type: jsonType, Href: base + "/"},
			{Rel: "parent", Type: jsonType, Href: base + "/"},
			{Rel: "items", Type: geoJSONType, Href: self + "/items"},
			{Rel: queryablesRel, Type: schemaType, Href: self + "/queryables"},
			{Rel: "describedby", Type: schemaType, Href: self + "/schema"},
			{Rel: "describedBy", Type: schemaType, Href: self + "/schema"}, // GDAL 3.6 knows only this spelling
		}, aggregationLinks(self)...),
	}
	if providers := providersOf(m); providers != nil {
		collection["providers"] = providers
	}
	return collection
}
