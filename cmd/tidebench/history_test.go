package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/testing/clustertest"
	"tidewater/internal/testing/tidebench/history"
	"tidewater/internal/testing/tidebench/judge"
	"tidewater/internal/testing/tidebench/recorder"
)

// lie returns the address of a proxy that drops the last record of every page.
func lie(t *testing.T, node string) string {
	target, err := url.Parse(node)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(resp *http.Response) error {
		if resp.Request.URL.Path != "/search" {
			return nil
		}
		defer resp.Body.Close()
		var page map[string]any
		if err := json.NewDecoder(resp.Body).Decode(&page); err != nil {
			return err
		}
		if features, _ := page["features"].([]any); len(features) > 0 {
			page["features"] = features[:len(features)-1]
		}
		body, err := json.Marshal(page)
		resp.Body = io.NopCloser(strings.NewReader(string(body)))
		resp.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestHistoryShowsALyingProxy(t *testing.T) {
	c := clustertest.Start(t, 3)
	nodes := slices.Clone(c.Nodes)
	nodes[2].URL = lie(t, nodes[2].URL)
	r := recording{recorder.Config{Seed: 1, Searches: 200, Writes: 20, Ballast: 100, Healing: time.Minute}, filepath.Join(t.TempDir(), "history")}
	if err := r.record(t.Context(), nodes, func(*history.Log) error { time.Sleep(time.Second); return nil }); err != nil {
		t.Fatal(err)
	}
	h, err := history.Read(r.out)
	if err != nil {
		t.Fatal(err)
	}
	for _, lied := range []bool{true, false} {
		report, err := judge.Judge(h, false)
		if err != nil {
			t.Fatal(err)
		}
		wrong := slices.DeleteFunc(report.Violated(), func(c judge.Check) bool {
			return c == judge.OnTime || c == judge.DeletedInFlight || c == judge.Heals // timed, or in need of the dropped searches
		})
		if lied != (len(wrong) > 0) || report.Tallies[judge.Saved].Judged == 0 {
			t.Errorf("with the proxy's replies: %t\n%v", lied, report)
		}
		// A later page goes too, since the proxy may have hidden where the one before it ended.
		h.Searches = slices.DeleteFunc(h.Searches, func(s *history.Search) bool { return s.Node == 2 || s.Previous != nil })
	}
}
