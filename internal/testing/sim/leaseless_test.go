package sim

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/transport/ask"
)

// A mirror of commit 1a33730 answers without a lease, and holds no write that is named by the full name of its era.
func TestEveryAskOfAMirrorIsOneThatALeaselessMirrorRefuses(t *testing.T) {
	s, asks := tell(t, "found size=4 mirrors=1; kill n0; advance by=5s"), 0
	s.garble = func(body []byte) []byte {
		if req, err := ask.ParseRequest(body); err == nil && req.Mirror != 0 && slices.ContainsFunc(req.After, func(w ask.Write) bool { return w.Incarnation>>32 != 0 }) {
			asks++
		}
		return body
	}
	if s.do(s.parse("search n1 of=a0000")); asks == 0 || !strings.Contains(s.out.String(), "complete") || s.Err() != nil {
		t.Errorf("%d asks named an era in full: %s%v", asks, &s.out, s.Err())
	}
}
