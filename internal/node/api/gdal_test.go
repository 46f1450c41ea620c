package api

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

func TestGDALIsKeptFromItsFaultyPaths(t *testing.T) {
	f := start(t)
	f.call(200, bulk, feature(1)+"\n"+feature(2)+"\n"+feature(3))
	const items, accept = "GET /collections/all/items?limit=2", "application/geo+json, application/json"
	for _, agent := range []string{"", "GDAL/3.13.3"} {
		page := f.call(200, items, "", "Accept", accept, "User-Agent", agent)
		f.want(page, "features.0.id", "", "features.0.properties.[id,title]", `["r3","erosion n3"]`, "features.0.collection", `"a0000"`, "features.1.id", `"r2"`)
		if at := strings.Index(page.Raw, `"features"`); at < gdalSniff {
			t.Errorf("the records begin at %d", at)
		}
		f.want(f.call(200, "GET "+page.Get(`links.#(rel=="next").href`).Str, "", "Accept", accept, "User-Agent", agent), "features.0.id", `"r1"`)
	}
	other := f.call(200, items, "", "Accept", accept, "User-Agent", "Mapper/1.0")
	if f.want(other, "features.0.id", `"r3"`); strings.Index(other.Raw, `"features"`) < gdalSniff {
		t.Error("GDAL under another name gets no padding")
	}
	f.want(f.call(200, items, ""), "features.0.id", `"r3"`, "padding", "")
	f.want(f.call(200, "GET /collections/all/queryables", ""), "queryables", "[]")
}

func TestNoIDIsHiddenWhereGDALWouldMisreadIt(t *testing.T) {
	const accept = "application/geo+json, application/json"
	for id, properties := range map[string]string{"2021-03-15": "", "2021/3/15 log": "", "12:30": "", "T0930": "", "station": `,"id":4`} {
		f := start(t)
		f.call(200, bulk, `{"type":"Feature","id":"`+id+`","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"`+properties+`}}`)
		page := f.call(200, "GET /collections/all/items", "", "Accept", accept, "User-Agent", "GDAL/3.13.3")
		if f.want(page, "features.0.id", `"`+id+`"`); page.Get("padding").Exists() == (id == "station") {
			t.Errorf("%s: only a page with a numeric property id has no padding", id)
		}
		f.call(400, "GET /collections/all/items/"+url.PathEscape(id), "", "Accept", accept, "User-Agent", "GDAL/3.13.3")
		f.call(200, "GET /collections/all/items/"+url.PathEscape(id), "", "Accept", accept, "User-Agent", "Other/1.0")
	}
}

// knowsGDAL reads the OpenAPI document under a name, and reports whether that name then gets GDAL's first page, and no record by id.
func (f *fixture) knowsGDAL(agent, apiAccept string) bool {
	const accept = "application/geo+json, application/json"
	f.call(200, "GET /api", "", "Accept", apiAccept, "User-Agent", agent)
	if f.call(200, "GET /collections/all/items", "", "Accept", accept, "User-Agent", agent).Get("features.0.id").Exists() {
		f.call(200, "GET /collections/all/items/r1", "", "Accept", accept, "User-Agent", agent)
		return false
	}
	f.call(400, "GET /collections/all/items/r1", "", "Accept", accept, "User-Agent", agent)
	return true
}

func TestGDALIsKnownUnderAnotherName(t *testing.T) {
	f := start(t)
	f.call(200, bulk, feature(1))
	if !f.knowsGDAL("Mapper/1.0", "application/vnd.oai.openapi+json;version=3.0, application/openapi+json;version=3.0, application/json") {
		t.Error("GDAL was not known")
	}
	if f.knowsGDAL("Other/1.0", openAPIType) {
		t.Error("another client on its machine was taken for GDAL")
	}
	f.want(f.call(200, "GET /collections/all/items", "", "Accept", geoJSONType, "User-Agent", "Mapper/1.0"), "features.0.id", `"r1"`)
}

func TestGDALIsStillKnownAfterARestart(t *testing.T) {
	f := start(t)
	f.call(200, bulk, feature(1))
	get := func(node http.Handler, path, accept, agent string) int {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil)
		r.Header = http.Header{"Accept": {accept}, "User-Agent": {agent}}
		node.ServeHTTP(w, r)
		return w.Code
	}
	get(f.handler(), "/api", gdalAPIAccept, "Mapper/1.0")
	get(f.handler(), "/api", gdalAPIAccept, "Plotter/2.0")
	for agent, want := range map[string]int{"Mapper/1.0": 400, "Plotter/2.0": 400, "Other/1.0": 200} {
		if got := get(f.handler(), "/collections/all/items/r1", geoJSONType+", "+jsonType, agent); got != want {
			t.Errorf("%s got %d for one record, want %d", agent, got, want)
		}
	}
}

func TestGDALIsKnownUnderTheNameOfQGIS(t *testing.T) {
	f := start(t)
	f.call(200, bulk, feature(1))
	asQGIS := []string{"Accept", geoJSONType + ", " + jsonType, "User-Agent", "Mozilla/5.0 QGIS/34000"}
	f.call(200, "GET /api", "", "Accept", gdalAPIAccept, "User-Agent", asQGIS[3])
	f.want(f.call(200, "GET /collections/all/items", "", asQGIS...), "features.0.id", `"r1"`) // which its own client needs
	f.call(400, "GET /collections/all/items/r1", "", asQGIS...)
}

func TestGDALIsOfferedNoLanguageInWhichItSendsAColumn(t *testing.T) {
	f := start(t)
	f.call(200, bulk, feature(1))
	f.want(f.call(200, "GET /api", ""), "components.parameters.filter-lang.schema.enum|@ugly", `["cql2-text","cql2-json","json-filter-expr"]`)
	filter := func(language, text string) string {
		return "GET /collections/all/items?filter-lang=" + language + "&filter=" + url.QueryEscape(text)
	}
	f.want(f.call(200, filter("json-filter-expr", `["==",1,1]`), ""), "numberReturned", "1")
	f.want(f.call(200, filter("json-filter-expr", `["==",1,0]`), ""), "numberReturned", "0")
	f.call(400, filter("json-filter-expr", `["!",["==",1,1]]`), "") // the rest of an AND may have been dropped
	f.want(f.call(200, filter("cql-text", "(wave height IS NULL)"), ""), "numberReturned", "1")
}

func TestTheSchemaIsLinkedInBothSpellings(t *testing.T) {
	f := start(t)
	schema := `"` + f.url + `/collections/all/schema"`
	f.want(f.call(200, "GET /collections/all", ""), `links.#(rel=="describedby").href`, schema, `links.#(rel=="describedBy").href`, schema)
}
