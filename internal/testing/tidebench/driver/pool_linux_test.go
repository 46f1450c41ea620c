package driver

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/testbed"
)

func TestANodeSeesTheDriverOnAnotherAddressWhereThereIsOne(t *testing.T) {
	for _, c := range []struct {
		node         string
		same, remote bool
	}{{"127.0.0.1", false, true}, {"127.0.0.1", true, false}, {"::1", false, false}} {
		listener, err := net.Listen("tcp", net.JoinHostPort(c.node, "0"))
		if err != nil && c.node == "::1" {
			t.Log("this machine has no IPv6:", err)
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if from, _, _ := net.SplitHostPort(r.RemoteAddr); (from != c.node) != c.remote {
				t.Errorf("%+v: the request came from %s", c, from)
			}
		})}}
		server.Start()
		p, err := newPool([]testbed.Node{{URL: server.URL}}, 1)
		if err != nil {
			t.Fatal(err)
		}
		d := &Driver{searches: p, writes: p}
		if c.same {
			d.ShareAddresses()
		}
		if err := p.clients[0].do(new(exchange), engine.Request{Method: http.MethodGet, Path: "/"}, time.Minute); err != nil || d.WasRemote() != c.remote {
			t.Errorf("%+v: %v, and the driver thinks that it was remote: %v", c, err, d.WasRemote())
		}
		server.Close()
	}
}
