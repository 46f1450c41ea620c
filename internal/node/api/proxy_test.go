package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
)

func TestAForwardedRequestIsNotLocal(t *testing.T) {
	f := start(t)
	for _, header := range []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP", "CF-Connecting-IP"} {
		f.cfg.ReaderTokens = nil
		if why := f.call(403, "GET /search", "", header, "127.0.0.1").Get("description").Str; !strings.Contains(why, "proxy") {
			t.Error(why)
		}
		f.call(200, "GET /readyz", "", header, "127.0.0.1")
		f.cfg.ReaderTokens = []string{"reader"}
		f.call(200, "GET /search", "", header, "127.0.0.1", "Authorization", "Bearer reader")
	}
	f.cfg.ReaderTokens = nil
	bare, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://127.0.0.1/search", nil), httptest.NewRecorder()
	bare.ProtoMinor = 0
	if f.handler().ServeHTTP(reply, bare); reply.Code != http.StatusForbidden {
		t.Errorf("as nginx passes it on by default: %d", reply.Code)
	}
}

func TestEveryLinkStaysUnderTheBaseURL(t *testing.T) {
	for _, path := range []string{"/coast/stac", "/coast/k%C3%BCste", "/coast%20data", "/coast/a%2Fb", "/collections", "/search"} {
		t.Run(path, func(t *testing.T) { followLinksUnder(t, path) })
	}
}

func followLinksUnder(t *testing.T, prefix string) {
	f, proxy := start(t), httptest.NewUnstartedServer(nil)
	base := "http://" + proxy.Listener.Addr().String() + prefix
	f.cfg.BaseURL = base + "/"
	proxy.Config.Handler = f.handler()
	proxy.Start()
	defer proxy.Close()
	for _, f.url = range []string{proxy.URL, base} { // with the prefix taken off, and left on
		f.call(200, bulk, lines(3)+strings.Replace(feature(3), "r3", "a/b", 1))
		for _, path := range []string{"/", "/collections?limit=1", "/collections/all", "/search?limit=1", "/collections/a0000/items/a%2Fb"} {
			for _, href := range f.call(200, "GET "+path, "").Get("links.#.href").Array() {
				if !strings.HasPrefix(href.Str, base+"/") || strings.Count(href.Str, "/coast") > 1 {
					t.Fatalf("%s links to %s", path, href.Str)
				}
				f.call(200, "GET "+href.Str, "")
			}
		}
	}
	f.want(f.call(200, "GET /api", ""), "servers.0.url", `"`+base+`"`)
}

func TestRedirectsStayUnderTheBaseURL(t *testing.T) {
	f := start(t)
	f.cfg.BaseURL, f.cfg.Public = "https://example.org/coast", true
	for _, path := range []string{"/coast/", "/coast/map", "/map"} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
		r.Header.Set("Accept", "text/html")
		if f.handler().ServeHTTP(w, r); w.Header().Get("Location") != "https://example.org/coast/map/" {
			t.Errorf("%s leads to %q", path, w.Header().Get("Location"))
		}
	}
	for path, want := range map[string]string{
		"/coast//search?q=kelp": "/search?q=kelp", "//search": "/search", "//coast/search": "/search", "/coast/map/../map//": "/map/",
		"/coast//collections/a0000/items/a%2F%2Fb": "/collections/a0000/items/a%2F%2Fb",
	} {
		w := httptest.NewRecorder()
		f.handler().ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost"+path, nil))
		if w.Code != http.StatusTemporaryRedirect || w.Header().Get("Location") != f.cfg.BaseURL+want {
			t.Errorf("%s: %d to %q", path, w.Code, w.Header().Get("Location"))
		}
	}
}

// GDAL sends -where "NAME = 1" as ?NAME=1 if the operation itself lists such a parameter.
func TestNoOptionPassesForAFilterOnAProperty(t *testing.T) {
	path := gjson.GetBytes(openAPIDocument, "paths").Map()["/collections/{collectionId}/items"]
	// GDAL reads filter-lang there as the languages that it may send, and never as a property.
	if listed := path.Get("get.parameters|@ugly").Raw; listed != `[{"$ref":"#/components/parameters/filter-lang"}]` || len(path.Get("parameters").Array()) < len(forms)-1 {
		t.Errorf("the options belong to the path, but the operation has %s", listed)
	}
}

func TestNoIDIsCleanedIntoAnother(t *testing.T) {
	for _, base := range []string{"", "https://example.org/coast"} {
		f := start(t)
		f.cfg.BaseURL = base
		srv := unstarted(t, f.handler(), memory.NewBudget(transitBudget))
		srv.Start()
		f.url = srv.URL
		for _, id := range []string{"2023//17", "2023/./17", "x/../2023/17", "/2023/17", "https://museum.example/collections/a/items//17"} {
			f.call(200, bulk, strings.Replace(feature(0), "r0", "2023/17", 1)+"\n"+strings.Replace(feature(1), "r1", id, 1))
			f.call(204, "DELETE"+items+"/"+id, "")
			if left := ids(f.call(200, "GET /search", "")); left != "2023/17" {
				t.Errorf("under %q, deleting %s leaves %s", base, id, left)
			}
		}
	}
}
