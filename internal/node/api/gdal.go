package api

import (
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/search/planner"
)

// gdalSniff is how much of a page GDAL reads to guess its format.
const gdalSniff = 6000

// mayBeGDAL holds for a page that GDAL's driver for OGC API Features asks for, and for a few other clients.
func mayBeGDAL(r *http.Request) bool { return r.Header.Get("Accept") == geoJSONType+", "+jsonType }

// isGDAL leaves those others out, and so GDAL in a program that gives it another User-Agent. Before 3.7 it sends none.
func isGDAL(r *http.Request) bool {
	agent := r.UserAgent()
	return mayBeGDAL(r) && (agent == "" || strings.Contains(agent, "GDAL/"))
}

// appendGDALPadding keeps every record out of the start of a page. There, words such as "type": "Topology" would make GDAL take the page for another format.
// White space or escapes would not do, since it writes the page anew before it looks. A refusal has none, since GDAL shows only its start.
func (s *search) appendGDALPadding(b []byte, result *planner.Result) []byte {
	if len(result.Hits) == 0 || !mayBeGDAL(s.http) {
		return b
	}
	return append(append(append(b, `"padding":"`...), strings.Repeat(" ", gdalSniff)...), `",`...)
}

// hideIDFromGDAL moves the id of the first record of a search, which b holds from start on, among its properties. GDAL shows it in the same column.
// If it found that id in its usual place, it would turn each id = 'a' in a condition, even under OR or NOT, into a request for that one record alone.
func (s *search) hideIDFromGDAL(b []byte, start int) []byte {
	if b[start-1] != '[' || s.Page.After != nil || !isGDAL(s.http) {
		return b
	}
	feature := gjson.ParseBytes(b[start:])
	id := feature.Get("id")
	if !id.Exists() {
		return b
	}
	b = append(b[:start], '{')
	for name, value := range feature.ForEach {
		if name.Str != "id" && name.Str != "properties" {
			b = append(append(appendKey(b, name), value.Raw...), ',')
		}
	}
	b = append(b, `"properties":{`...)
	properties := feature.Get("properties")
	if !properties.Get("id").Exists() { // a property of that name takes the column anyway
		b = append(append(append(b, `"id":`...), id.Raw...), ',')
	}
	for name, value := range properties.ForEach {
		b = append(append(appendKey(b, name), value.Raw...), ',')
	}
	return append(b[:len(b)-1], "}}"...)
}
