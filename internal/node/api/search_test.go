package api

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
	"tidewater/internal/search/planner"
)

const triangle = `{"type":"Polygon","coordinates":[[[1,-1],[5,-1],[1,1],[1,-1]]]}`

func ids(r reply) string {
	return strings.Trim(strings.ReplaceAll(r.Get("features.#.id").Raw, `"`, ""), "[]")
}

var searches = []struct{ url, body, want string }{
	{"q=n1,n3", `{"q":["n1","n3"]}`, "r3,r1"},
	{"q=erosion+n2", `{"q":"erosion n2"}`, "r2"},
	{"q=n2,n4", `{"q":["-n2","NOT n3","n5, n6","(erosion \"n4*"," "]}`, "r4,r2"},
	{"bbox=2,-1,3,1", `{"bbox":[2,-1,0,3,1,9]}`, "r3,r2"},
	{"bbox=8,-1,0,1", `{"bbox":[8,-1,0,1]}`, "r9,r8,r0"},
	{"intersects=" + url.QueryEscape(triangle), `{"intersects":` + triangle + `}`, "r3,r2,r1"},
	{"within=" + url.QueryEscape(triangle) + "&instruments=TOOL1,x", `{"within":` + triangle + `,"instruments":["TOOL1"]}`, "r3,r1"},
	{"datetime=2008-01-01T01:00:00+01:00/..", `{"datetime":"2008-01-01T00:00:00Z/"}`, "r9,r8"},
	{"datetime=2004-01-01T00:00:00Z", `{"datetime":"2004-01-01T00:00:00Z","filter":null}`, "r4"},
	{"ids=r1&ids=r2&collections=all&q=", `{"ids":["r1","r2"],"collections":["a0000"],"keywords":[]}`, "r2,r1"},
	{"sortby=+properties.datetime&limit=2", `{"sortby":[{"field":"datetime","direction":"asc"}],"limit":2}`, "r0,r1"},
	{"sortby=-datetime,+collection,id&limit=1", `{"sortby":["-datetime",{"field":"id","direction":"asc"}],"collections":"a0000","limit":1}`, "r9"},
	{"datetime=2009-01-01T00:00:00Z/9999-12-31T23:59:59-05:00", `{"datetime":"0001-01-01T00:00:00+01:00/","limit":1}`, "r9"},
	{"collections=nobody", `{"collections":["nobody"]}`, ""},
}

func TestEveryWayOfAskingAgrees(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(10))
	for _, c := range searches {
		for _, r := range []reply{
			f.call(200, "GET /search?"+c.url, ""), f.call(200, "POST /search?"+c.url, ""),
			f.call(200, "POST /search", c.body), f.call(200, "GET /collections/all/items?"+c.url, ""),
		} {
			if ids(r) != c.want {
				t.Errorf("%s: got %s, want %s", c.url, ids(r), c.want)
			}
		}
	}
	f.call(404, "GET /collections/nobody/items", "")
}

func TestOptions(t *testing.T) {
	f := start(t)
	f.want(f.callAsIs(200, "POST /search", "{}"), "features", "[]", "numberMatched", "", "coverage.status", `"complete"`)
	if r := f.last; r.Page.Limit != 10 || r.MinCoverage != 1 || r.MaxFanout != -1 || r.Deadline > 750*time.Millisecond {
		t.Errorf("defaults: %+v", r)
	}
	f.want(f.call(200, "POST /search?min_coverage=0.5&max_fanout=0", `{"limit":1e12,"count":true,"after":["1.2.a0001"],"explain":true}`), "numberMatched", "0")
	if r := f.last; r.Page.Limit != 1000 || r.MinCoverage != 0.5 || r.MaxFanout != 0 || r.After[0].Seq != 2 || !r.Explain {
		t.Errorf("options: %+v", r)
	}
	f.trouble = errors.New("too few answered")
	f.want(f.call(503, "GET /search?count=true", ""), "coverage.missing.0.reason", `"timeout"`, "features", "[]", "numberMatched", "")
}

func TestBadSearchesNameTheirCause(t *testing.T) {
	f := start(t)
	for _, bad := range []string{
		"q=(a", "q=a&q=b", "bbox=1,2,3", "bbox=0,5,1,4", "bbox=0,0,181,1", "bbox=NaN,0,1,1", "bbox=0,0,1,1&intersects=" + url.QueryEscape(triangle),
		"intersects=%7B", "within=null", "datetime=2020", "datetime=..", "datetime=../..", "datetime=/", "datetime=../", "datetime=/..", "datetime=2021-01-01T00:00:00Z/2020-01-01T00:00:00Z",
		"limit=0", "limit=1.5", "limit=NaN", "deadline_ms=10001", "max_fanout=-1", "min_coverage=NaN", "min_coverage=2", "count=maybe",
		"sortby=title", "sortby=%2Brelevance&q=a", "sortby=-datetime,-collection", "datetime=0000-01-01T00:00:00Z",
		"sortby=relevance", "sortby=-datetime,id", "after=x", "token=AAAA", "filter=a=b", "filter-lang=sql", "filter-crs=EPSG:3857", "fields=,", "f=html",
		"ids=" + strings.Repeat("a,", 10_000) + "a",
	} {
		name, _, _ := strings.Cut(bad, "=")
		if got := f.call(400, "GET /search?"+bad, "").Get("description").Str; !strings.Contains(got, name) {
			t.Errorf("%.80s: %s", bad, got)
		}
	}
	for _, bad := range []string{`{`, `[]`, `{"q":5}`, `{"limit":"5"}`, `{"ids":[1]}`, `{"bbox":[1]}`, `{"query":{}}`, `{"q":"other"}`, `{"sortby":[1]}`} {
		f.call(400, "POST /search?q=a", bad)
	}
}

func TestPagingKeepsOptions(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(9))
	for _, first := range [][2]string{
		{"GET /search?q=erosion+-n0&limit=4&min_coverage=0.5&sortby=relevance", ""},
		{"GET" + items + "?q=erosion+-n0&limit=4&min_coverage=0.5&sortby=relevance", ""},
		{"POST /search?min_coverage=0.5", `{"q":"erosion -n0","limit":4,"sortby":"-relevance"}`},
	} {
		one := f.call(200, first[0], first[1])
		next := one.Get(`links.#(rel=="next")`)
		two := f.call(200, next.Get("method").Str+" "+next.Get("href").Str, next.Get("body").Raw)
		if ids(one)+" "+ids(two) != "r8,r7,r6,r5 r4,r3,r2,r1" || two.Get(`links.#(rel=="next")`).Exists() {
			t.Errorf("%s: pages %s and %s", first[0], ids(one), two.Raw)
		}
		if r := f.last; r.MinCoverage != 0.5 || !slices.Equal(r.Page.Weights.IDF, []float32{2.5}) {
			t.Errorf("%s: the second page ran with %+v", first[0], r)
		}
	}
	next := f.call(200, "GET /search?limit=1", "").Get(`links.#(rel=="next").href`).Str
	f.call(400, "GET "+next+"&sortby=oldest", "")
	f.call(400, "GET "+next[:len(next)-1], "")
}

func TestABlankValueSetsNoCondition(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(3))
	want := ids(f.call(200, "GET /search?limit=2", ""))
	for name, kind := range forms {
		blanks := []string{`""`, `[]`, `null`}
		if kind.addsUp() {
			blanks = append(blanks, `[""]`)
			if got := ids(f.call(200, "GET /search?limit=2&"+name+"=,", "")); got != want {
				t.Errorf("%s of blank entries in a URL finds %q", name, got)
			}
		}
		for _, blank := range blanks {
			if got := ids(f.call(200, "POST /search?limit=2", `{"`+name+`":`+blank+`}`)); got != want {
				t.Errorf("%s of %s finds %q", name, blank, got)
			}
		}
	}
	f.call(400, "POST /search", `{"query":""}`)
}

func TestAListingRefusesABlankThatWouldWidenIt(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(3))
	for _, blank := range []string{`"ids":""`, `"ids":[""]`, `"keywords":["",""]`, `"instruments":""`, `"collections":[""]`, `"bbox":[]`, `"within":""`} {
		f.call(400, listingOf, `{"all":true,"search":{`+blank+`}}`)
	}
	f.want(f.call(200, listingOf, `{"search":{"ids":["","r1"],"keywords":[],"bbox":null}}`), "records.#.id", `["r1"]`)
}

func TestANextLinkIsLongerThanItsRequestOnlyByTheToken(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(9))
	link := "/search?limit=2&ids=r1,r2,r3,r4,r5,r6,r7" + strings.Repeat(",[a:b]", 5000)
	const token = 100
	most := len(f.url) + len(link) + token
	for _, want := range []string{"r7,r6", "r5,r4", "r3,r2"} {
		page := f.call(200, "GET "+link+"&limit=%32", "") // a standing parameter, in another spelling
		if link = page.Get(`links.#(rel=="next").href`).Str; ids(page) != want || len(link) > most || strings.Count(link, "limit=") != 1 {
			t.Fatalf("the page %s has a link of %d bytes, with %d limits", ids(page), len(link), strings.Count(link, "limit="))
		}
	}
}

func TestFields(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(1))
	f.want(f.call(200, "GET /search?fields=id,+properties.title", ""), "features", `[{"id":"r0","properties":{"title":"erosion n0"}}]`)
	f.want(f.call(200, "GET /search?fields=-links,-properties.title", ""), "features.0.links", "", "features.0.properties.title", "", "features.0.id", `"r0"`)
	f.want(f.call(200, "POST /search", `{"fields":{"include":["properties","id"],"exclude":["id","properties.title","properties.datetime"]}}`),
		"features", `[{"id":"r0","properties":{"instruments":["Tool0"]}}]`)
}

func FuzzSearch(f *testing.F) {
	node := start(f)
	node.call(200, bulk, lines(10))
	for _, c := range searches {
		f.Add(c.url+"&fields=-a.b", "")
		f.Add("", c.body)
	}
	handler := node.handler()
	f.Fuzz(func(t *testing.T, rawQuery, body string) {
		r, w := httptest.NewRequest(http.MethodPost, "http://localhost/search", strings.NewReader(body)), httptest.NewRecorder()
		r.URL.RawQuery = rawQuery
		if handler.ServeHTTP(w, r); (w.Code != 200 && w.Code != 400) || !gjson.ValidBytes(w.Body.Bytes()) {
			t.Fatalf("%d %s", w.Code, w.Body)
		}
	})
}

// cannedNode answers at once, so that only the API is timed.
type cannedNode struct {
	*fakeNode
	result planner.Result
}

func (n cannedNode) Search(context.Context, planner.Request) planner.Result { return n.result }

func BenchmarkSearch(b *testing.B) {
	f := start(b)
	f.call(200, bulk, lines(30))
	page := f.Search(b.Context(), planner.Request{Query: &query.Query{}, Page: query.Page{Limit: 20}})
	handler := Handler(f.cfg, cannedNode{f.fakeNode, page}, slog.New(slog.DiscardHandler))
	for _, vertices := range []int{0, 50, 3000} {
		body := `{"q":"erosion AND bluff","datetime":"2022-01-01T00:00:00Z/..","limit":20,"count":true`
		if vertices > 0 {
			body += `,"intersects":{"type":"LineString","coordinates":[` + strings.Repeat("[-76.312345,37.123456],", vertices-1) + `[0,0]]}`
		}
		b.Run(strconv.Itoa(vertices), func(b *testing.B) {
			r, w, text := httptest.NewRequest(http.MethodPost, "http://localhost/search", nil), httptest.NewRecorder(), body+"}"
			b.ReportAllocs()
			for w.Body = nil; b.Loop(); {
				r.Body = io.NopCloser(strings.NewReader(text))
				handler.ServeHTTP(w, r)
			}
		})
	}
}

func TestOnlyANodeThatIsSureOfItsRosterCallsAnArchiveUnknown(t *testing.T) {
	f := start(t)
	const unknown = "GET /collections/newcomer"
	for _, path := range []string{"", "/items", "/items/r1"} {
		f.call(404, unknown+path, "")
	}
	f.unready = errors.New("recovering")
	f.call(503, unknown, "")
	f.call(503, unknown+"/items/r1", "")
	f.call(404, "GET"+items+"/r1", "")
	f.unready, f.trouble = nil, errors.New("the roster is in doubt")
	for _, path := range []string{"", "/items", "/items/r1"} {
		f.call(503, unknown+path, "")
	}
}
