package cluster

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestACrowdIsAwaitedUntilNoLinkOfAMemberIsCold(t *testing.T) {
	var cold atomic.Int32
	cold.Store(2)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer t" {
			t.Error("a node was asked without its token")
		}
		fmt.Fprintf(w, "tidewater_links{state=\"up\"} 0\ntidewater_links{state=\"cold\"} %d\n", cold.Add(-1))
	}))
	defer node.Close()
	if err := awaitLinks(t.Context(), node.Client(), []Node{{URL: node.URL, Token: "t"}, {URL: node.URL}}); err != nil || cold.Load() != 0 {
		t.Errorf("it ended with %d cold, and %v", cold.Load(), err)
	}
}
