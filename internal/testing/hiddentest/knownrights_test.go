package hiddentest

import (
	"encoding/pem"
	"net/http"
	"net/http/httputil"
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

// These are expected to fail, as docs/known-issues.md says. Each ends in an error once its bug no longer shows.

func TestKnownReadsThatNeedNoTokenThroughAProxy(t *testing.T) {
	t.Parallel()
	visitor := startPrivate(t).behind(func(*httputil.ProxyRequest) {}) // it adds no header, and runs as the node's own user
	if status, _ := visitor.call(http.MethodGet, "/collections", "", ""); status != http.StatusOK {
		t.Errorf("the visitor gets a %d, and docs/known-issues.md should say so", status)
	}
}

func TestKnownMirrorOfAnUnknownHostStaysAdmitted(t *testing.T) {
	h := startHosting(t)
	h.writeReleasedCard()
	h.admit()
	if !h.outlastsItsHost(h.guest) {
		t.Error("the mirror goes with its host, and docs/known-issues.md should say so")
	}
}

// It signs and submits the removal, as `steward remove` does before its wait.
func TestKnownHostedMirrorThatOutlastsARemovalThatWasCutShort(t *testing.T) {
	h := startHosting(t)
	clustertest.MustRun(t, "steward", "admit-mirror", h.card, "--dir", h.book, "--url", h.guest.URL)
	book, err := steward.Open(h.book)
	check(t, err)
	check(t, book.Sign(roster.Step{Action: roster.Remove, Archive: h.host.Archive}))
	var removal *pem.Block
	for rest := book.Roster.File(); len(rest) > 0; {
		removal, rest = pem.Decode(rest)
	}
	clustertest.Eventually(t, "the guest knows of the removal", func() bool {
		h.guest.call(http.MethodPost, "/roster", "", string(removal.Bytes))
		_, stays := h.rosterAtGuest().ByArchive(h.host.Archive)
		return !stays
	})
	if member, _ := h.rosterAtGuest().ByArchive(h.guest.Archive); member.Mirror().Key == nil {
		t.Error("this known bug no longer shows: make it an ordinary test")
	}
}
