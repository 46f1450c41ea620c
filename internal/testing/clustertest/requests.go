package clustertest

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/sockets"
	"tidewater/internal/client"
)

// The longest deadline, for a read whose answer is judged and not its time. The default is too short for a machine that stands
// still, and for a read of a write in doubt, which waits for a take-over. A delete of a record that was read may wait as long.
const (
	PatientMS    = 10_000
	PatientParam = "deadline_ms=10000"
	PatientFlag  = "--deadline=10s"
)

// Serve runs a web server until the test ends, and returns its URL. Unlike httptest's own, it works under the virtual clock.
func Serve(t *testing.T, handler http.HandlerFunc) (url string) {
	t.Helper()
	listener, err := sockets.Listen("127.0.0.1:0")
	Check(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// Request returns the reply to one request, which must get one.
func Request(t *testing.T, method, url, token, body string) (status int, reply string) {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	Check(t, err)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := http.DefaultClient.Do(req)
	Check(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	Check(t, err)
	return resp.StatusCode, string(text)
}

// TextAt returns the body at a URL, or nothing if there is no reply.
func TextAt(url string) string {
	reply, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return string(body)
}

// MatchesAt returns how many matches of some words a reader finds, or -1 for a refusal.
func MatchesAt(t *testing.T, url, token, words string) int64 {
	if status, reply := Request(t, "GET", url+"/search?count=true&deadline_ms=5000&q="+words, token, ""); status == http.StatusOK {
		return gjson.Get(reply, "numberMatched").Int()
	}
	return -1
}

// TitlesOf pages through a search, and returns the titles by id.
func TitlesOf(t *testing.T, url string, s client.Search) map[string]string {
	s.Limit, s.MinCoverage = 1000, 1
	titles := map[string]string{}
	for {
		var page *client.Page
		Eventually(t, "a page is complete", func() bool {
			var err error
			page, err = client.Client{URL: url}.Search(t.Context(), s)
			Check(t, err)
			return page.Refusal == ""
		})
		for _, raw := range page.Features {
			var item struct {
				ID         string
				Properties struct{ Title string }
			}
			Check(t, json.Unmarshal(raw, &item))
			titles[item.ID] = item.Properties.Title
		}
		if s.Cursor = page.Next; s.Cursor == "" {
			return titles
		}
	}
}
