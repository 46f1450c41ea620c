package load

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/testbed"
)

func TestRecordsGoToTheMirrorWhileTheNodeRefuses(t *testing.T) {
	var taken atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer node.Close()
	mirror := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { taken.Add(1) }))
	defer mirror.Close()
	dir := t.TempDir()
	list := fmt.Sprintf(`{"nodes":[{"archive":"a0000","url":%q,"mirror_url":%q}]}`, node.URL, mirror.URL)
	must(t, os.WriteFile(filepath.Join(dir, "cluster.json"), []byte(list), 0o600))
	cluster, err := testbed.Open(dir)
	must(t, err)
	records, err := corpus.New(corpus.Spec{Archives: 1, Records: 30})
	must(t, err)
	l, err := New(t.Context(), cluster, records, Options{Batch: 10, Connections: 1, PerArchive: 1, Progress: func(int) {}})
	must(t, err)
	if must(t, l.loadArchive(t.Context(), 0)); taken.Load() != 3 {
		t.Errorf("the mirror took %d batches", taken.Load())
	}
}
