package api

import (
	"net/http"
	"testing"

	"tidewater/internal/node/forward"
	"tidewater/internal/storage/mirror"
)

// errandEnd is one end of a link for errands.
type errandEnd struct {
	mirror.Errands
	far *errandEnd
}

func (e *errandEnd) Send(body []byte) { e.far.Received(e.far, body) }
func (*errandEnd) Close()             {}

func TestAnUnsealedNodeDoesNotPassOnItsMirrorsSeal(t *testing.T) {
	f, here, there := start(t), new(errandEnd), new(errandEnd)
	here.far, there.far = there, here
	here.Opened(here)
	there.Opened(there)
	f.follows = forward.New(&here.Errands)
	status := http.StatusConflict
	forward.New(&there.Errands).Serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = sendJSON(w, status, map[string]string{"code": "Refused", "description": "by the mirror"})
	}))
	f.call(http.StatusConflict, "POST"+items, feature(1))
	status = http.StatusForbidden
	f.call(http.StatusServiceUnavailable, "POST"+items, feature(1))
}
