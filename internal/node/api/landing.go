package api

import (
	_ "embed" // for the OpenAPI document
	"net/http"

	"tidewater/internal/model/record"
)

// conformsTo lacks the classes of free text: the basic one has no operators, and in the advanced one a space means OR.
var conformsTo = []string{
	"https://api.stacspec.org/v1.0.0/core",
	"https://api.stacspec.org/v1.0.0/collections",
	"https://api.stacspec.org/v1.0.0-rc.1/collection-search",
	"https://api.stacspec.org/v1.0.0/item-search",
	"https://api.stacspec.org/v1.0.0/item-search#fields",
	"https://api.stacspec.org/v1.0.0/item-search#filter",
	"https://api.stacspec.org/v1.0.0/item-search#sort",
	"https://api.stacspec.org/v1.0.0/ogcapi-features",
	"https://api.stacspec.org/v1.0.0/ogcapi-features#fields",
	"https://api.stacspec.org/v1.0.0/ogcapi-features#sort",
	"https://api.stacspec.org/v1.0.0/ogcapi-features/extensions/transaction",
	"https://api.stacspec.org/v0.3.0/aggregation",
	"https://api.stacspec.org/v0.3.0/aggregation#filter",
	"http://www.opengis.net/spec/ogcapi-common-2/1.0/conf/simple-query",
	"http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/core",
	"http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/geojson",
	"http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/oas30",
	"http://www.opengis.net/spec/ogcapi-features-3/1.0/conf/filter",
	"http://www.opengis.net/spec/ogcapi-features-3/1.0/conf/features-filter",
	"http://www.opengis.net/spec/cql2/1.0/conf/basic-cql2",
	"http://www.opengis.net/spec/cql2/1.0/conf/cql2-text",
	"http://www.opengis.net/spec/cql2/1.0/conf/cql2-json",
	"http://www.opengis.net/spec/cql2/1.0/conf/advanced-comparison-operators",
	"http://www.opengis.net/spec/cql2/1.0/conf/case-insensitive-comparison",
	"http://www.opengis.net/spec/cql2/1.0/conf/basic-spatial-functions",
	"http://www.opengis.net/spec/cql2/1.0/conf/basic-spatial-functions-plus",
}

// openAPIDocument lists the options of a search of items under that path, and not under its GET. GDAL takes
// each parameter of the GET for a filter on the property of that name, and then leaves the filtering to us.
// Only filter-lang is there, since GDAL otherwise sends a condition on any date as datetime. It must not list cql-text, in which GDAL sends every IS NULL.
//
//go:embed openapi.json
var openAPIDocument []byte

// The documents that describe the API read no parameters, since clients send
// those of their searches with every request.

func (s *server) landing(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Vary", "Accept")
	if wantsPage(r) {
		return toMapPage(w, r)
	}
	base := baseURL(r)
	return s.sendLargeJSON(w, r, map[string]any{
		"type":         "Catalog",
		"stac_version": record.STACVersion,
		"id":           "tidewater-" + s.cfg.Archive,
		"title":        "Tidewater at " + s.cfg.Archive,
		"description":  "Searches every archive of the alliance. Each reply says in its coverage member which archives answered.",
		"conformsTo":   conformsTo,
		"links": append([]link{
			{Rel: "self", Type: jsonType, Href: base + "/"},
			{Rel: "root", Type: jsonType, Href: base + "/"},
			{Rel: "alternate", Type: "text/html; charset=utf-8", Href: base + "/map/"},
			{Rel: "conformance", Type: jsonType, Href: base + "/conformance"},
			{Rel: "service-desc", Type: openAPIType, Href: base + "/api"},
			{Rel: "data", Type: jsonType, Href: base + "/collections"},
			{Rel: queryablesRel, Type: schemaType, Href: base + "/queryables"},
			{Rel: "search", Type: geoJSONType, Href: base + "/search", Method: http.MethodGet},
			{Rel: "search", Type: geoJSONType, Href: base + "/search", Method: http.MethodPost},
		}, aggregationLinks(base)...),
	})
}

func (s *server) conformance(w http.ResponseWriter, _ *http.Request) error {
	return sendJSON(w, http.StatusOK, map[string]any{"conformsTo": conformsTo})
}

func (s *server) openAPI(w http.ResponseWriter, r *http.Request) error {
	s.gdalAliases.note(r)
	servers := append(appendString([]byte(`{"servers":[{"url":`), baseURL(r)), "}],"...)
	return s.sendDocument(w, r, openAPIType, append(servers, openAPIDocument[1:]...))
}
