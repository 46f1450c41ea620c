package recorder

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestANodeSeesTheRecorderOnAnotherAddressUnlessItIsToShareIt(t *testing.T) {
	for _, same := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if from, _, _ := net.SplitHostPort(r.RemoteAddr); (from == "127.0.0.1") != same {
				t.Errorf("with SameAddress %v, a request came from %s", same, from)
			}
		}))
		reply, err := Config{SameAddress: same}.newClient().Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		_ = reply.Body.Close()
		server.Close()
	}
}
