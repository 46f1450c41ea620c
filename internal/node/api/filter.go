package api

import (
	"cmp"
	"strings"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
)

const crs84 = "http://www.opengis.net/def/crs/OGC/1.3/CRS84"

var filterLanguages = map[string]func(string) (*query.Query, error){
	"cql2-text": cql2.Text, "cql2-json": cql2.JSON, "cql-text": cql2.DraftText, "json-filter-expr": gdalConstants,
}

// filter reads a search's filter, or returns nil if it has none.
// Without filter-lang, its first character tells the two encodings apart.
func (p params) filter() (*query.Query, error) {
	text, usual := strings.TrimSpace(p.first("filter")), "cql2-text"
	if strings.HasPrefix(text, "{") {
		usual = "cql2-json"
	}
	language := cmp.Or(p.first("filter-lang"), usual)
	parse, known := filterLanguages[language]
	switch crs := p.first("filter-crs"); {
	case !known:
		return nil, badRequest("filter-lang must be cql2-text or cql2-json")
	case crs != "" && crs != crs84:
		return nil, badRequest("filter-crs must be %s", crs84)
	case text == "":
		return nil, nil
	case usual == "cql2-json" && language != usual:
		return nil, badRequest("filter is JSON, but filter-lang is %s", language)
	}
	q, err := parse(text)
	if err != nil {
		return nil, badRequest("filter: %v", err)
	}
	return q, nil
}
