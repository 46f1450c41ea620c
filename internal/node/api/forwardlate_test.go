package api

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/node/forward"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/writeorder"
)

func TestAForwardedReplyHasNoRecordWhoseIDHasBeenTakenSince(t *testing.T) {
	f := start(t)
	stored := f.call(http.StatusCreated, "POST"+items, feature(1))
	const gone = `{"type":"Feature","id":"r1","properties":{"title":"deleted since"}}`
	for tag, sent := range map[string]bool{record.ETag([]byte(gone)): false, stored.header.Get("ETag"): true} {
		f.follow(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", tag)
			send(w, http.StatusOK, geoJSONType, []byte(gone))
		})
		if got := f.call(http.StatusOK, "PUT"+items+"/r1", feature(1)); got.Get("id").Exists() != sent {
			t.Errorf("with the ETag %s, the reply is %q", tag, got.Raw)
		}
	}
}

func TestAForwardedWriteDoesNotWaitInLineAtAMachineThatHasLostTheLead(t *testing.T) {
	f, s := startWith(t, transitBudget)
	f.follow(s.handler().ServeHTTP)
	if !s.uploads.large.TryAcquire(s.uploads.large.size) { // as a write does that is waiting for the other machine
		t.Fatal("the line is taken")
	}
	req := forward.Request{Method: http.MethodPost, URI: "/collections/a0000/bulk", Header: http.Header{"Authorization": {"Bearer secret"}}, Body: []byte(strings.Repeat("\n", 2*smallUpload))}
	if reply, _ := f.follows.Send(req, arrival.Window{Earliest: time.Now(), Latest: time.Now()}, writeorder.Unknown{}); reply == nil || reply.Status != http.StatusMisdirectedRequest {
		t.Errorf("got %+v", reply)
	}
}
