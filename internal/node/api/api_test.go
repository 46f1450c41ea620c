package api

import (
	"encoding/base64"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/node/port"

	"github.com/tidwall/gjson"
)

func TestReaders(t *testing.T) {
	f := start(t)
	if f.call(200, "GET /search", "", "Authorization", "").header.Get("Access-Control-Allow-Origin") != "" {
		t.Error("a private node is open to other origins")
	}
	f.call(403, "GET /search", "", "Host", "rebound.example")

	f.cfg.ReaderTokens = []string{"first", "reader"}
	for _, path := range []string{"/", "/search", "/network", "/metrics", "/places", "/roster", "/collections", "/collections/all/items"} {
		f.call(401, "GET "+path, "", "Authorization", "Bearer ")
		f.call(200, "GET "+path, "", "Authorization", "Bearer reader", "Host", "node.example")
	}
	f.call(200, "GET /", "", "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("anyone:reader")))
	f.call(200, "GET /readyz", "", "Authorization", "")
	f.call(401, bulk, feature(1), "Authorization", "Bearer reader")

	f.cfg.Public = true
	f.call(200, "GET /search", "", "Authorization", "")
	f.call(401, bulk, feature(1), "Authorization", "")
	if f.call(204, "OPTIONS /search", "").header.Get("Access-Control-Allow-Origin") != "*" {
		t.Error("a public node is closed to other origins")
	}
}

func TestEveryLinkOfTheCatalogLeadsSomewhere(t *testing.T) {
	f := start(t)
	for _, path := range []string{"/?q=erosion&min_coverage=0", "/collections/a0000", "/collections/all"} {
		for _, link := range f.call(200, "GET "+path, "").Get("links").Array() {
			if got := f.call(200, "GET "+link.Get("href").Str, "").header.Get("Content-Type"); got != link.Get("type").Str {
				t.Errorf("%s leads to %s", link, got)
			}
		}
	}
	f.call(404, "GET /collections/nobody", "")
	f.call(404, "GET /collections/nobody/queryables", "")
	f.call(405, "DELETE /search", "")
}

func TestCollectionsArePaged(t *testing.T) {
	f := start(t)
	var names []string
	for next := "/collections?limit=1"; next != ""; {
		page := f.call(200, "GET "+next, "")
		names, next = append(names, page.Get("collections.0.id").Str), page.Get(`links.#(rel=="next").href`).Str
	}
	if !slices.Equal(names, []string{"all", "a0000", "a0001", "a0002", "a0003", "a0004"}) {
		t.Error(names)
	}
	f.want(f.call(200, "GET /collections", ""),
		"collections.0.extent.spatial.bbox", "[[1,2,3,4]]", "collections.2.extent.temporal.interval", "[[null,null]]")
}

func TestOpenAPIDescribesWhatIsServed(t *testing.T) {
	document := gjson.ParseBytes(openAPIDocument)
	paths := document.Get("paths").Map()
	spelling := strings.NewReplacer("{$}", "", "{archive}", "{collectionId}", "{id...}", "{featureId}", "{file...}", "{file}")
	for path, m := range new(server).routes() {
		for method := range m {
			if !paths[spelling.Replace(path)].Get(strings.ToLower(method)).Exists() {
				t.Errorf("%s %s is not described", method, path)
			}
		}
	}
	for name := range forms {
		if name != "f" && !document.Get("components.schemas.search.properties."+name).Exists() {
			t.Errorf("%s is not described", name)
		}
	}
}

func TestState(t *testing.T) {
	f := start(t)
	f.want(f.call(200, "GET /network", ""), "members.0.manifest_version", "12", "members.0.fresh", "true", "members.1.synced", "false")
	f.trouble = errors.New("recovering")
	f.want(f.call(503, "GET /readyz", ""), "description", `"recovering"`)
}

func TestRosterTakesOnlySignedSteps(t *testing.T) {
	f := start(t)
	entry := f.alliance.Admit("127.0.0.1:1")
	forged := slices.Clone(entry)
	forged[len(forged)-1] ^= 1
	f.call(403, "POST /roster", string(forged))
	f.want(f.call(200, "POST /roster", string(entry), "Authorization", ""), "roster", "2")
}

func TestServeStopsWhenToldAndReportsBadSettings(t *testing.T) {
	f := start(t)
	f.cfg.Roster = rostertest.New(1, 1).Seed
	serve := func() error {
		p, err := Listen(f.cfg, vfs.NewMem(), func() error { return nil }, func() { t.Error("the port failed") }, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		p.Serve(f.fakeNode)
		return p.Close()
	}
	if f.cfg.Listen = "127.0.0.1:0"; serve() != nil {
		t.Error("a clean stop is an error")
	}
	if f.cfg.Listen = "127.0.0.1:none"; serve() == nil {
		t.Error("served without a port")
	}
}

func TestTLS(t *testing.T) {
	f, lender := start(t), httptest.NewTLSServer(nil) // lends its certificate, and a client that trusts it
	defer lender.Close()
	f.cfg.Listen, f.cfg.Certificate = "127.0.0.1:0", &lender.TLS.Certificates[0]
	listener, err := port.Listen(f.cfg.Listen)
	if err != nil {
		t.Fatal(err)
	}
	srv := &httptest.Server{Listener: withTLS(f.cfg, listener), Config: &http.Server{Handler: f.handler()}}
	srv.Start()
	defer srv.Close()
	root := "https://" + listener.Addr().String() + "/"
	resp, err := lender.Client().Get(root)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); gjson.GetBytes(body, "links.0.href").Str != root {
		t.Errorf("links do not lead back over TLS: %s", body)
	}
}

func TestOnlyBrowsersAreSentToTheMap(t *testing.T) {
	f := start(t)
	const browser = "text/html,application/xhtml+xml,*/*;q=0.8"
	if got := f.call(200, "GET /", "", "Accept", browser).header.Get("Content-Type"); !strings.HasPrefix(got, "text/html") {
		t.Errorf("a browser is led to %s", got)
	}
	f.want(f.call(200, "GET /?f=json", "", "Accept", browser), "type", `"Catalog"`)
	f.want(f.call(200, "GET /", "", "Accept", "*/*"), "type", `"Catalog"`)
	f.want(f.call(404, "GET /map/absent.js", ""), "code", `"NotFound"`)
}
