package importer

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

func TestUploaderRetriesOnlyWhatMayPass(t *testing.T) {
	statuses := make(chan int, 5)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		status := <-statuses
		if status == 0 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(status)
		_, _ = w.Write([]byte("{}"))
	}))
	defer server.Close()
	for _, c := range []struct {
		replies  []int
		patience time.Duration
		saved    bool
	}{{[]int{503, 0, 200}, time.Hour, true}, {[]int{503, 401}, time.Hour, false}, {[]int{503}, 0, false}} {
		for _, status := range c.replies {
			statuses <- status
		}
		u := Uploader{Node: client.Client{URL: server.URL}, Archive: "a", Patience: c.patience, Waiting: func(error) {}}
		if _, err := u.Import(t.Context(), []byte("{}"), sources.Intent{}); (err == nil) != c.saved || len(statuses) > 0 {
			t.Errorf("%v: %v, with %d replies left", c.replies, err, len(statuses))
		}
	}
}
