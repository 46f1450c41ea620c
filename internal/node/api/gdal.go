package api

import (
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/search/planner"
)

// gdalSniff is how much of a page GDAL reads to guess its format.
const gdalSniff = 6000

// mayBeGDAL holds for a page that GDAL's driver for OGC API Features asks for, and for a few other clients.
func mayBeGDAL(r *http.Request) bool { return r.Header.Get("Accept") == geoJSONType+", "+jsonType }

// isGDAL leaves those others out. A program may give GDAL its own User-Agent.
func (s *server) isGDAL(r *http.Request) bool {
	return mayBeGDAL(r) && (namesGDAL(r) || s.gdalAliases.has(r))
}

// namesGDAL holds for GDAL's own User-Agent. Before 3.7 it sends none.
func namesGDAL(r *http.Request) bool {
	return r.UserAgent() == "" || strings.Contains(r.UserAgent(), "GDAL/")
}

// namesQGIS holds both for GDAL inside QGIS and for QGIS's own client. That one asks for a single record only to refresh
// one that it has just added, and carries on if that fails.
func namesQGIS(r *http.Request) bool { return strings.Contains(r.UserAgent(), "QGIS") }

var equalNumbers = regexp.MustCompile(`^\["==",(-?\d+),(-?\d+)\]$`)

// gdalConstants reads a filter in json-filter-expr. That language is offered because GDAL sends in it no condition on a column
// that is not listed, and none is. What it still sends compares constants, as the 1=1 with which programs begin a condition.
func gdalConstants(text string) (*query.Query, error) {
	numbers := equalNumbers.FindStringSubmatch(text)
	if numbers == nil {
		return nil, errors.New("json-filter-expr takes only 1=1 and the like. With GDAL, leave out other comparisons that name no column; otherwise use cql2-json")
	}
	return cql2.Text(strconv.FormatBool(numbers[1] == numbers[2]))
}

// appendGDALPadding keeps every record out of the start of a page. There, words such as "type": "Topology" would make GDAL take the page for another format.
// White space or escapes would not do, since it writes the page anew before it looks. A refusal has none, since GDAL shows only its start.
func (s *search) appendGDALPadding(b []byte, result *planner.Result) []byte {
	// It reads a padded page in another way, which fails if a numeric property id repeats.
	if len(result.Hits) == 0 || !mayBeGDAL(s.http) || gjson.GetBytes(result.Hits[0].Body, "properties.id").Type == gjson.Number {
		return b
	}
	return append(append(append(b, `"padding":"`...), strings.Repeat(" ", gdalSniff)...), `",`...)
}

// quoteListsForGDAL turns each list among the further properties of a record, which b holds from start on, into its JSON as a string.
// GDAL parses that for a column of lists, and keeps it in a column of text, where it would write a real list as "(2:1.5,3)".
func (s *search) quoteListsForGDAL(b []byte, start int) []byte {
	if !s.forGDAL {
		return b
	}
	feature := string(b[start:])
	b = b[:start]
	copied := 0
	for name, value := range gjson.Get(feature, "properties").ForEach {
		if _, typed := coreTypes[name.Str]; value.IsArray() && !typed {
			b = appendString(append(b, feature[copied:value.Index]...), value.Raw)
			copied = value.Index + len(value.Raw)
		}
	}
	return append(b, feature[copied:]...)
}

// listsLayers holds for a request by which GDAL or QGIS looks for a layer. They add the parameters of the layer's address to it.
func listsLayers(r *http.Request) bool {
	return namesQGIS(r) || namesGDAL(r) && r.Header.Get("Accept") == jsonType && r.Header.Get("Accept-Encoding") == "gzip"
}

// timeForGDAL matches all text that GDAL may take for a date or a time.
var timeForGDAL = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^\s*(?:[-+]?\d+[-/]\d+[-/]\d|[-+T\d]+:\d|T\d{4})`)
})

// errGDALByID stops GDAL where hideIDFromGDAL could not keep it from that path. Its request does not show the rest of the condition.
var errGDALByID = badRequest("GDAL asks for just one record wherever a condition has id = 'a', and so can miss others. For this layer write id IN ('a')")

// hideIDFromGDAL moves the id of the first record of a search, which b holds from start on, among its properties. GDAL shows it in the same column.
// If it found that id in its usual place, it would turn each id = 'a' in a condition, even under OR or NOT, into a request for that one record alone.
func (s *search) hideIDFromGDAL(b []byte, start int) []byte {
	if b[start-1] != '[' || s.Page.After != nil || !s.forGDAL {
		return b
	}
	feature := gjson.ParseBytes(b[start:])
	id := feature.Get("id")
	own := feature.Get("properties.id")
	// GDAL would take a number there for the record's place in the layer, and from a date or a time it would guess a column that holds no other id.
	if !id.Exists() || own.Exists() && own.Type != gjson.String || !own.Exists() && timeForGDAL().MatchString(id.Str) {
		return b
	}
	b = append(b[:start], '{')
	for name, value := range feature.ForEach {
		if name.Str != "id" && name.Str != "properties" {
			b = append(append(appendKey(b, name), value.Raw...), ',')
		}
	}
	b = append(b, `"properties":{`...)
	if !own.Exists() { // a property of that name takes the column anyway
		b = append(append(append(b, `"id":`...), id.Raw...), ',')
	}
	for name, value := range feature.Get("properties").ForEach {
		b = append(append(appendKey(b, name), value.Raw...), ',')
	}
	return append(b[:len(b)-1], "}}"...)
}
