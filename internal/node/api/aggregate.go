package api

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// The aggregations, and the parameters that shape them.
const (
	totalCount         = "total_count"
	timeFrequency      = "datetime_frequency"
	archiveFrequency   = "collection_frequency"
	tileFrequency      = "centroid_geotile_grid_frequency"
	instrumentsByCount = "instrument_frequency"
	keywordsByCount    = "keyword_frequency"

	aggregationsParam = "aggregations"
	intervalParam     = timeFrequency + "_interval"
	precisionParam    = tileFrequency + "_precision"
	maxBucketsParam   = "max_buckets"
	statsParam        = "stats"

	distribution = "frequency_distribution"
)

var (
	aggregationNames = []string{totalCount, timeFrequency, archiveFrequency, instrumentsByCount, keywordsByCount, tileFrequency}
	intervals        = map[string]bucket.Kind{"day": bucket.Day, "week": bucket.Week, "month": bucket.Month, "quarter": bucket.Quarter, "year": bucket.Year}
)

var aggregationForms = map[string]form{aggregationsParam: list, intervalParam: text, precisionParam: number, maxBucketsParam: number, statsParam: text}

// formOf looks up a parameter of a search or of an aggregation.
func formOf(name string) (form, bool) {
	if f, ok := forms[name]; ok {
		return f, true
	}
	if name == changesParam {
		return text, true
	}
	f, ok := aggregationForms[name]
	return f, ok
}

// aggregation is what a request to /aggregate has beside a search's conditions and options.
type aggregation struct {
	names      []string
	maxBuckets int
	statsOf    string // a property, or nothing. With one, the last grouping is of the kind Whole
}

func isAggregation(r *http.Request) bool { return strings.HasSuffix(r.Pattern, "/aggregate") }

// aggregation reads what is to be counted. It passes over the parameters of a page, which clients send with every request.
func (p params) aggregation() (a *aggregation, page query.Page, err error) {
	a, page = new(aggregation), query.Page{Count: true}
	for _, name := range p[aggregationsParam] {
		if name = strings.TrimSpace(name); !slices.Contains(aggregationNames, name) && groupedProperty(name) == "" {
			return nil, page, badRequest("aggregations: %.80q is not offered; give some of %s and properties.NAME_frequency", name, strings.Join(aggregationNames, ", "))
		} else if !slices.Contains(a.names, name) {
			a.names = append(a.names, name)
		}
	}
	if len(a.names) == 0 {
		a.names = []string{totalCount}
	}
	zoom, errZoom := p.integer(precisionParam, 0, 0)
	a.maxBuckets, err = p.integer(maxBucketsParam, bucket.MaxBuckets, 1)
	interval, known := intervals[cmp.Or(p.first(intervalParam), "month")]
	switch err = cmp.Or(err, errZoom); {
	case err != nil:
		return nil, page, err
	case !known:
		return nil, page, badRequest("%s must be one of %s", intervalParam, strings.Join(slices.Sorted(maps.Keys(intervals)), ", "))
	case zoom > bucket.MaxZoom:
		return nil, page, badRequest("%s must be at most %d", precisionParam, bucket.MaxZoom)
	}
	if text := p.first(statsParam); text != "" {
		if a.statsOf = strings.TrimPrefix(text, "properties."); a.statsOf == "" || len(a.statsOf) > property.MaxName {
			return nil, page, badRequest("%s must be the name of a property, of at most %d bytes", statsParam, property.MaxName)
		}
	}
	kinds := map[string]bucket.Grouping{
		timeFrequency: {Kind: interval}, tileFrequency: {Kind: bucket.Tile, Zoom: uint8(zoom)},
		instrumentsByCount: {Kind: bucket.Instrument}, keywordsByCount: {Kind: bucket.Keyword},
	}
	for _, name := range a.names {
		if by := groupedProperty(name); by != "" {
			kinds[name] = bucket.Grouping{Kind: bucket.Property, By: by}
		}
		if g, ok := kinds[name]; ok {
			g.Limit, g.Of = min(a.maxBuckets, g.Kind.Most()), a.statsOf
			page.Groupings = append(page.Groupings, g)
		}
	}
	if len(page.Groupings) >= bucket.MaxGroupings {
		return nil, page, badRequest("aggregations: give at most %d beside %s and %s", bucket.MaxGroupings-1, totalCount, archiveFrequency)
	}
	if a.statsOf != "" {
		page.Groupings = append(page.Groupings, bucket.Grouping{Kind: bucket.Whole, Of: a.statsOf, Limit: 1})
	}
	return a, page, nil
}

// groupedProperty returns the NAME of an aggregation called properties.NAME_frequency, or nothing.
func groupedProperty(aggregation string) string {
	rest, hasPrefix := strings.CutPrefix(aggregation, "properties.")
	if name, hasSuffix := strings.CutSuffix(rest, "_frequency"); hasPrefix && hasSuffix && len(name) <= property.MaxName {
		return name
	}
	return ""
}

// replyWithCounts sends an aggregation.
func (s *search) replyWithCounts(w http.ResponseWriter, result *planner.Result) {
	status, b := s.countsReply(result)
	write := func() {
		if len(b) < largeReply {
			send(w, status, jsonType, b)
		} else {
			compress(w, s.http, s.Memory, func(w http.ResponseWriter, _ *http.Request) { send(w, status, jsonType, b) })
		}
	}
	late := func() (int, []byte) { return s.withoutRecords(result) }
	sendSlowly(w, s.Memory, func() {
		if status == http.StatusOK && s.TellsOfRecords() && result.Count > 0 {
			sendHeld(w, s.http, s.lease, late, write)
		} else {
			write()
		}
	})
}

func (s *search) countsReply(result *planner.Result) (status int, body []byte) {
	if status = http.StatusOK; result.Coverage.Status == coverage.Refused {
		status = refusalStatus(result)
	}
	return status, s.appendCounts(nil, result)
}

// appendCounts appends the whole of an aggregation's reply.
func (s *search) appendCounts(b []byte, result *planner.Result) []byte {
	refused := result.Coverage.Status == coverage.Refused
	if b = append(b, `{"type":"AggregationCollection",`...); refused {
		b = append(appendString(append(b, `"code":"Refused","description":`...), result.Refusal), ',')
	}
	if b = append(result.Coverage.AppendJSON(append(s.appendExpanded(b), `"coverage":`...)), `,"aggregations":[`...); !refused {
		b = s.appendAggregations(b, result)
	}
	return append(append(append(b, `],"links":[{"rel":"root","type":"`+jsonType+`","href":"`...), baseURL(s.http)...), `/"}]}`...)
}

func (s *search) appendAggregations(b []byte, result *planner.Result) []byte {
	next := 0
	for i, name := range s.aggregation.names {
		if i > 0 {
			b = append(b, ',')
		}
		switch b = appendString(append(b, `{"name":`...), name); name {
		case totalCount:
			b = strconv.AppendInt(append(b, `,"data_type":"integer","value":`...), result.Count, 10)
			if tables := result.Counts.Tables; s.aggregation.statsOf != "" {
				b = appendStats(b, tables[len(tables)-1].StatsFor(bucket.Key{}))
			}
		case archiveFrequency:
			counts := map[bucket.Key]int64{}
			for _, archive := range result.Counts.Archives {
				counts[archive.Key] = archive.Count
			}
			t := bucket.TableOf(counts, s.aggregation.maxBuckets)
			for _, each := range t.Buckets {
				t.Stats = append(t.Stats, result.Counts.ArchiveStats[each.Key.Text])
			}
			b = appendTable(b, &bucket.Grouping{Kind: bucket.Keyword, Of: s.aggregation.statsOf}, t)
		default:
			b = appendTable(b, &s.Page.Groupings[next], result.Counts.Tables[next])
			next++
		}
		b = append(b, '}')
	}
	return b
}

// appendTable lists periods in order of time, and other buckets from the largest.
func appendTable(b []byte, g *bucket.Grouping, t bucket.Table) []byte {
	keyType, shown := "datetime", slices.Clone(t.Buckets)
	if g.Kind >= bucket.Tile {
		keyType = "string"
		slices.SortFunc(shown, bucket.BySize)
	}
	if t.MayHideLarger(g.Limit) {
		b = strconv.AppendInt(append(b, `,"hidden_up_to":`...), t.Beyond, 10)
	}
	b = append(strconv.AppendInt(append(b, `,"data_type":"`+distribution+`","overflow":`...), t.Overflow, 10), `,"buckets":[`...)
	for i, each := range shown {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(append(appendString(append(b, `{"key":`...), g.Name(each.Key)), `,"data_type":"`...), keyType...)
		if b = strconv.AppendInt(append(b, `","frequency":`...), each.Count, 10); g.Of != "" {
			b = appendStats(b, t.StatsFor(each.Key))
		}
		b = append(b, '}')
	}
	return append(b, ']')
}

// appendStats gives null for a figure of no numbers, and for one that is too large for a float.
func appendStats(b []byte, s bucket.Stats) []byte {
	b = strconv.AppendInt(append(b, `,"stats":{"count":`...), s.Count, 10)
	for i, f := range [...]float64{s.Min, s.Max, s.Sum, s.Sum / float64(s.Count)} {
		number, err := json.Marshal(f)
		if err != nil || s.Count == 0 {
			number = []byte("null")
		}
		b = append(append(b, [...]string{`,"min":`, `,"max":`, `,"sum":`, `,"mean":`}[i]...), number...)
	}
	return append(b, '}')
}

// aggregationLinks are those of the landing page or of a collection, whose URL has no final slash.
func aggregationLinks(self string) []link {
	return []link{
		{Rel: "aggregate", Type: jsonType, Href: self + "/aggregate", Method: http.MethodGet},
		{Rel: "aggregate", Type: jsonType, Href: self + "/aggregate", Method: http.MethodPost},
		{Rel: "aggregations", Type: jsonType, Href: self + "/aggregations"},
	}
}

// aggregations lists what /aggregate offers, which is the same for every archive.
func (s *server) aggregations(w http.ResponseWriter, r *http.Request) error {
	if name := r.PathValue("archive"); name != "" && !s.isCollection(name) {
		return s.unlisted(r, name)
	}
	offered := []map[string]string{{"name": totalCount, "data_type": "integer"}}
	for _, name := range aggregationNames[1:] {
		keyType := "string"
		if name == timeFrequency {
			keyType = "datetime"
		}
		offered = append(offered, map[string]string{"name": name, "data_type": distribution, distribution + "_data_type": keyType})
	}
	return sendJSON(w, http.StatusOK, map[string]any{"type": "AggregationCollection", "aggregations": offered, "links": []link{
		{Rel: "root", Type: jsonType, Href: baseURL(r) + "/"},
		{Rel: "self", Type: jsonType, Href: baseURL(r) + r.URL.EscapedPath()},
	}})
}
