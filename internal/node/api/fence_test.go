package api

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"tidewater/internal/storage/store"
)

func TestARequestForAllOfASourceWaitsForAWriteThatIsRunning(t *testing.T) {
	for _, c := range []struct{ route, body, count string }{
		{"list", `{"source":"log"}`, "records.#"},
		{"restrict", `{"source":"log","visibility":"own"}`, "restricted"},
	} {
		f, running := start(t), make(chan struct{})
		slowly := sync.OnceFunc(func() {
			close(running)
			time.Sleep(200 * time.Millisecond)
		})
		f.beforeWrite = func(ops []store.Op) {
			if len(ops) > 0 {
				slowly()
			}
		}
		var importing sync.WaitGroup
		importing.Go(func() {
			f.call(http.StatusOK, "POST /collections/a0000/import",
				`{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","tidewater:source":"log"}}`)
		})
		<-running
		f.want(f.call(http.StatusOK, "POST /collections/a0000/"+c.route, c.body), c.count, "1")
		importing.Wait()
	}
}
