package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/thesaurus"
)

// query reads the conditions of a search.
func (p params) query(t *thesaurus.Thesaurus) (_ *query.Query, expanded map[string][]string, _ error) {
	reading, err := p.reading(t)
	if err != nil {
		return nil, nil, err
	}
	q, err := p.conditions(&reading)
	return q, reading.Expanded, err
}

func (p params) conditions(reading *query.Reading) (*query.Query, error) {
	text, err := reading.Parse(p.first("q"))
	if err != nil {
		return nil, badRequest("q: %v", err)
	}
	span, err := parseInterval(p.first("datetime"))
	if err != nil {
		return nil, badRequest("datetime: %v", err)
	}
	intersects, err := parseRegion(p.first("intersects"))
	if err != nil {
		return nil, badRequest("intersects: %v", err)
	}
	within, err := parseRegion(p.first("within"))
	if err != nil {
		return nil, badRequest("within: %v", err)
	}
	if bbox := p["bbox"]; bbox != nil {
		if intersects != nil {
			return nil, badRequest("give either bbox or intersects, not both")
		}
		if intersects, err = parseBox(bbox); err != nil {
			return nil, badRequest("bbox: %v", err)
		}
	}
	var centres *geo.Region
	if box := p["centroid_bbox"]; box != nil {
		if centres, err = parseBox(box); err != nil {
			return nil, badRequest("centroid_bbox: %v", err)
		}
	}
	filter, err := p.filter()
	if err != nil {
		return nil, err
	}
	for name, values := range p {
		if len(values) > query.MaxList {
			return nil, badRequest("%s: more than %d entries", name, query.MaxList)
		}
	}
	instruments, err := reading.Tags(p["instruments"])
	if err != nil {
		return nil, badRequest("instruments: %v", err)
	}
	keywords, err := reading.Tags(p["keywords"])
	if err != nil {
		return nil, badRequest("keywords: %v", err)
	}
	instruments, keywords, ids := terms(instruments, record.InstrumentTerm), terms(keywords, record.KeywordTerm), distinct(p["ids"])
	if size := listSize(instruments) + listSize(keywords) + listSize(ids); size > maxListsSize {
		return nil, badRequest("ids, instruments and keywords are longer than %d MiB together", maxListsSize>>20)
	}
	return query.All(query.AnyID(ids...), text, query.AnyTag(instruments...), query.AnyTag(keywords...),
		query.Overlapping(span), query.Intersecting(intersects), query.Inside(within), query.CentredIn(centres), filter), nil
}

// archives reads which archives a search covers.
func (p params) archives() (a query.Archives, err error) {
	if named := archiveNames(p["collections"]); !slices.Contains(named, everyArchive) {
		a.Only = named
	}
	if a.Except = archiveNames(p["exclude_collections"]); slices.Contains(a.Except, everyArchive) {
		return a, badRequest("exclude_collections: %q would leave nothing to search", everyArchive)
	}
	return a, nil
}

// maxListsSize keeps the ask that goes to every eligible node in proportion.
const maxListsSize = 1 << 20

func listSize(list []string) (size int) {
	for _, s := range list {
		size += len(s)
	}
	return size
}

func distinct(list []string) []string {
	slices.Sort(list)
	return slices.Compact(list)
}

func terms(tags []string, term func(string) string) (list []string) {
	for _, tag := range tags {
		list = append(list, term(tag))
	}
	return distinct(list)
}

func parseInterval(text string) (record.Span, error) {
	from, to, isInterval := strings.Cut(text, "/")
	if !isInterval {
		to = from
	}
	if text != "" && isOpen(from) && isOpen(to) {
		return record.Span{}, errors.New("only one end of start/end may be open; leave datetime out to search all times")
	}
	start, errStart := parseEnd(from, record.MinTime)
	end, errEnd := parseEnd(to, record.MaxTime)
	err := cmp.Or(errStart, errEnd)
	switch {
	case err != nil:
	case start > record.MaxTime || end < record.MinTime:
		err = errors.New("it lies outside the years 1 to 9999")
	case start > end:
		err = errors.New("the start is after the end")
	}
	// A client's earliest or latest time may lie just outside once its zone is applied.
	return record.Span{Start: max(start, record.MinTime), End: min(end, record.MaxTime)}, err
}

func isOpen(end string) bool { return end == "" || end == ".." }

func parseEnd(text string, open record.Time) (record.Time, error) {
	if isOpen(text) {
		return open, nil
	}
	if sign := len(text) - len("+01:00"); sign > 0 && text[sign] == ' ' { // a + that was not escaped in a URL
		text = text[:sign] + "+" + text[sign+1:]
	}
	return record.ParseBound(text)
}

// parseRegion takes valid JSON, or nothing.
func parseRegion(geoJSON string) (*geo.Region, error) {
	if geoJSON == "" {
		return nil, nil
	}
	shape, err := geo.FromJSON(gjson.Parse(geoJSON))
	if err != nil {
		return nil, err
	}
	return geo.NewRegion(shape)
}

func parseBox(values []string) (*geo.Region, error) {
	n := len(values)
	if n != 4 && n != 6 {
		return nil, errors.New("must be 4 or 6 numbers: west, south, east, north")
	}
	var v [6]float64
	for i, value := range values {
		var err error
		if v[i], err = strconv.ParseFloat(strings.TrimSpace(value), 64); err != nil {
			return nil, fmt.Errorf("%.40q is not a number", value)
		}
	}
	shape, err := geo.BoxShape(v[0], v[1], v[n/2], v[n/2+1])
	if err != nil {
		return nil, err
	}
	return geo.NewRegion(shape)
}
