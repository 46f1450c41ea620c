package api

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/node/config"
)

type emptyShelf struct{}

func (emptyShelf) Ready() error             { return errors.New("catching up") }
func (emptyShelf) WriteMetrics(w io.Writer) { fmt.Fprintln(w, "tidewater_shelf_docs 0") }

func TestAShelfKeepsItsProcessFromVisitors(t *testing.T) {
	const token, profile, cpu = "the-token-of-this-shelf", "/debug/pprof/goroutine?debug=1", "go_goroutines"
	dir := t.TempDir()
	server := httptest.NewServer(ShelfHandler(dir, emptyShelf{}, slog.New(slog.DiscardHandler)))
	defer server.Close()
	want := func(path, token string, proxied bool, status int, text string, has bool) {
		t.Helper()
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil)
		if req.Header.Set("Authorization", "Bearer "+token); proxied {
			req.Header.Set("X-Forwarded-For", "192.0.2.1")
		}
		reply, err := server.Client().Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		if body, _ := io.ReadAll(reply.Body); reply.StatusCode != status || strings.Contains(string(body), text) != has {
			t.Errorf("%s gave %d: %.300s", path, reply.StatusCode, body)
		}
	}
	want(profile, "", false, http.StatusUnauthorized, config.WriteTokenFile, true)
	if err := os.WriteFile(filepath.Join(dir, config.WriteTokenFile), []byte(token), 0o600); err != nil {
		t.Fatal(err)
	}
	want(profile, token+"x", false, http.StatusUnauthorized, "goroutine profile", false)
	want(profile, token, false, http.StatusOK, "goroutine profile", true)
	want("/metrics", "", false, http.StatusOK, cpu, true)
	want("/metrics", "", true, http.StatusOK, cpu, false)
	want("/metrics", "", true, http.StatusOK, "tidewater_shelf_docs 0", true)
	want("/metrics", token, true, http.StatusOK, cpu, true)
	want("/readyz", "", true, http.StatusServiceUnavailable, "catching up", true)
}
