package api

import (
	"crypto/ed25519"
	"net/http"
	"testing"

	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/changes"
)

func TestACursorThatMayHavePassedADroppedMemberIsRefused(t *testing.T) {
	f, other := start(t), rostertest.New(5, 1)
	other.Admit("x:1")
	alliance := other.Roster.Alliance()
	cursor := changes.Cursor{Places: make([]changes.Place, 6), Reader: changes.OwnReader("a0000"), Numbering: int64(other.Roster.Numbering())}
	cursor.Places[5].Seq = 1
	request := "GET /changes?cursor=" + cursor.Encode(alliance[:])
	f.call(http.StatusOK, request, "") // the node may only lack that admission as yet

	f.chain.NoteDropped([]ed25519.PublicKey{rostertest.Public(other.MirrorKey("another", 0))})
	f.call(http.StatusServiceUnavailable, request, "")

	f.chain.NoteDropped([]ed25519.PublicKey{rostertest.Public(other.Keys[5])})
	f.call(http.StatusBadRequest, request, "")
}
