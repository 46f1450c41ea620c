package demo

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
)

func TestALoadWaitsForABusyNodeAndStopsAtARefusal(t *testing.T) {
	const records = batchRecords + 7
	archives, err := corpus.New(corpus.Spec{Seed: seed, Archives: 1, Records: records})
	if err != nil {
		t.Fatal(err)
	}
	stored, refusal := map[string]bool{}, make(chan int, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case status := <-refusal:
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(status)
		default:
			for lines := bufio.NewScanner(r.Body); lines.Scan(); {
				stored[gjson.Get(lines.Text(), "id").Str] = true
			}
			_, _ = w.Write([]byte(`{"token":"t"}`))
		}
	}))
	defer server.Close()
	nodes, counted := []cluster.Node{{Archive: "harbor", URL: server.URL}}, 0

	refusal <- http.StatusServiceUnavailable
	if err := load(t.Context(), nodes, archives, func(n int) { counted += n }); err != nil || len(stored) != records || counted != records {
		t.Errorf("stored %d and counted %d of %d: %v", len(stored), counted, records, err)
	}
	refusal <- http.StatusForbidden
	if err := load(t.Context(), nodes, archives, func(int) {}); err == nil || !strings.Contains(err.Error(), "harbor") {
		t.Errorf("a refused load gave %v", err)
	}
}
