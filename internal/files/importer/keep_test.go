package importer

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

func TestANodeThatCannotKeepRecordsGetsOnlyRowsThatReplaceNone(t *testing.T) {
	for replaced := range 2 {
		var written atomic.Bool
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("keep") {
				w.WriteHeader(http.StatusBadRequest)
			} else if r.URL.Query().Get("dry_run") != "true" {
				written.Store(true)
			}
			fmt.Fprintf(w, `{"replaced":%d}`, replaced)
		}))
		u := Uploader{Node: client.Client{URL: node.URL}, Archive: "a", Waiting: func(err error) { t.Errorf("it waits after %v", err) }}
		_, err := u.Import(t.Context(), []byte("{}\n"), sources.Intent{Keep: true})
		if node.Close(); errors.Is(err, errCannotKeep) != (replaced > 0) || written.Load() != (replaced == 0) {
			t.Errorf("with %d replaced: got %v, and written is %t", replaced, err, written.Load())
		}
	}
}
