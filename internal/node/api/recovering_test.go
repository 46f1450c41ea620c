package api

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/node/config"
)

func TestRecoveringNodeRefusesSearchesWithCoverage(t *testing.T) {
	alliance, home := rostertest.New(2, 1), vfs.NewMem()
	cfg := &config.Config{Roster: alliance.Seed}
	if _, err := alliance.Chain(home).Extend(alliance.Admit("newcomer:1")); err != nil {
		t.Fatal(err)
	}
	cfg.Archive = "a0001"
	chain, err := lastKnownChain(home, cfg)
	if err != nil {
		t.Fatal(err)
	}
	handler := newServer(cfg, nil, slog.New(slog.DiscardHandler)).recovering(chain, func() error { return errors.New("no mirror") })
	const figures = `[coverage.status,coverage.members,coverage.answered,coverage.missing.#.reason]`
	const refused = `["refused",3,0,["unreachable","recovering","unreachable"]]`
	for _, c := range []struct {
		method, url string
		status      int
		path, want  string
	}{
		{"POST", "http://localhost/search?min_coverage=0", http.StatusServiceUnavailable, figures, refused},
		{"GET", "http://localhost/collections/all/items", http.StatusServiceUnavailable, figures, refused},
		{"POST", "http://localhost/aggregate?aggregations=keyword_frequency", http.StatusServiceUnavailable, figures, refused},
		{"GET", "http://localhost/aggregate", http.StatusServiceUnavailable, "type", "AggregationCollection"},
		{"GET", "http://localhost/collections/a0001/aggregate", http.StatusServiceUnavailable, figures, `["refused",3,0,["recovering"]]`},
		{"GET", "http://localhost/search?exclude_collections=a0001", http.StatusServiceUnavailable, "coverage.[eligible,missing.#.archive]", `[2,["a0000","a0002"]]`},
		{"POST", "http://localhost/collections/all/aggregate", http.StatusServiceUnavailable, figures, refused},
		{"GET", "http://localhost/search?limit=x", http.StatusBadRequest, "coverage", ""},
		{"GET", "http://stranger.example/search", http.StatusForbidden, "coverage", ""},
		{"POST", "http://localhost/collections/a0001/items", http.StatusServiceUnavailable, "description", "recovering: see /readyz"},
		{"GET", "http://localhost/readyz", http.StatusServiceUnavailable, "description", "recovering: no mirror"},
	} {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(c.method, c.url, nil))
		if got := gjson.Get(w.Body.String(), c.path).String(); w.Code != c.status || got != c.want {
			t.Errorf("%s %s: %d %s", c.method, c.url, w.Code, w.Body)
		}
	}
}

func TestANodeOrMirrorThatIsNotOpenServesItsMetrics(t *testing.T) {
	for _, ofMirror := range []bool{false, true} {
		s := newServer(&config.Config{OfMirror: ofMirror}, nil, slog.New(slog.DiscardHandler))
		w, local := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/metrics", nil)
		local.RemoteAddr = "127.0.0.1:1234"
		s.recovering(nil, func() error { return nil }).ServeHTTP(w, local)
		if w.Code != http.StatusOK || !strings.Contains(w.Body.String(), "tidewater_ready 0") {
			t.Errorf("of a mirror %v: %d %.200s", ofMirror, w.Code, w.Body)
		}
	}
}

func TestAMirrorWithNoTokensYetRefusesASearchWithCoverage(t *testing.T) {
	s := newServer(&config.Config{OfMirror: true}, nil, slog.New(slog.DiscardHandler))
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/search", nil)
	r.Header.Set(requireTokenHeader, "true")
	s.recovering(nil, func() error { return nil }).ServeHTTP(w, r)
	if body := w.Body.String(); w.Code != http.StatusServiceUnavailable || !strings.Contains(body, "tokens") || gjson.Get(body, "coverage.status").Str != "refused" {
		t.Error(w.Code, body)
	}
}
