package api

import (
	"net/http"
	"testing"
	"time"

	"tidewater/internal/node/forward"
	"tidewater/internal/replication/mirror"
)

// errandEnd is one end of a link for errands.
type errandEnd struct {
	mirror.Errands
	far *errandEnd
}

func (e *errandEnd) Send(body []byte) { e.far.Received(e.far, body) }
func (*errandEnd) Close()             {}

// follow makes the node forward its writes to a leader.
func (f *fixture) follow(leader http.HandlerFunc) {
	here, there := new(errandEnd), new(errandEnd)
	here.far, there.far = there, here
	here.Opened(here)
	there.Opened(there)
	heardUntil := time.Now().Add(20 * time.Second)
	f.follows = forward.New(&here.Errands, func() time.Duration { return max(time.Since(heardUntil), 0) })
	forward.New(&there.Errands, alwaysSilent).Serve(leader)
}

func TestAnUnsealedNodeDoesNotPassOnItsMirrorsSeal(t *testing.T) {
	f, status := start(t), http.StatusConflict
	f.follow(func(w http.ResponseWriter, _ *http.Request) {
		_ = sendJSON(w, status, map[string]string{"code": "Refused", "description": "by the mirror"})
	})
	f.call(http.StatusConflict, "POST"+items, feature(1))
	status = http.StatusForbidden
	f.call(http.StatusServiceUnavailable, "POST"+items, feature(1))
}

func TestNoSearchWaitsForTheHoldOfAWriteThatWasAnswered(t *testing.T) {
	f, searched := start(t), make(chan struct{})
	f.call(http.StatusCreated, "POST"+items, feature(1))
	f.follow(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"1"`)
		send(w, http.StatusOK, geoJSONType, []byte(feature(1)))
	})
	const patience = 10 * time.Second
	f.held = func() error {
		select {
		case <-searched:
		case <-time.After(patience):
		}
		return nil
	}
	f.call(http.StatusOK, "PUT"+items+"/r1", feature(1))
	f.call(http.StatusOK, "GET /search", "") // on the same connection
	select {
	case searched <- struct{}{}:
	case <-time.After(patience):
		t.Error("the search waited for the end of the hold, or nothing ends the hold")
	}
}
