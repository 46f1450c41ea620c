package hiddentest

import (
	"net/http"
	"net/http/httputil"
	"testing"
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
