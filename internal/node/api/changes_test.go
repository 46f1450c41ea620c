package api

import (
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/changes"
	"tidewater/internal/search/planner"
)

func TestACursorThatMayHavePassedADroppedMemberIsRefused(t *testing.T) {
	f, other := start(t), rostertest.New(5, 1)
	alliance := other.Roster.Alliance()
	cursor := changes.Cursor{Places: make([]changes.Place, 5)}
	path := "/changes?cursor=" + cursor.Encode(alliance[:])
	f.chain.NoteDropped([]ed25519.PublicKey{rostertest.Public(other.MirrorKey("x", 0))})
	if f.call(http.StatusOK, "GET "+path, ""); len(f.last.Since.Dropped) != 1 {
		t.Errorf("the planner is told of the dropped keys %v", f.last.Since.Dropped)
	}

	dropped := planner.Result{Changes: &planner.Changes{Dropped: true, Forgotten: []string{"a0001"}}}
	w := httptest.NewRecorder()
	Handler(f.cfg, cannedNode{f.fakeNode, dropped}, slog.New(slog.DiscardHandler)).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil))
	if w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "Discard the copy") {
		t.Errorf("the reply is %d %s", w.Code, w.Body)
	}
}
