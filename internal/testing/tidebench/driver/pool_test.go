package driver

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/testbed"
)

func TestAFullPoolClosesIdleConnectionsAndNeverPassesItsLimit(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	nodes := make([]testbed.Node, 2)
	for i := range nodes {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/slow" {
				entered <- struct{}{}
				<-release
			}
		}))
		defer server.Close()
		nodes[i].URL = server.URL
	}
	p, err := newPool(nodes, 1)
	if err != nil {
		t.Fatal(err)
	}
	get := func(node int, path string) error {
		return p.clients[node].do(new(exchange), engine.Request{Method: http.MethodGet, Path: path}, time.Minute)
	}
	if err := get(0, "/"); err != nil {
		t.Fatal(err)
	}
	slow := make(chan error)
	go func() { slow <- get(1, "/slow") }()
	select {
	case <-entered:
	case err := <-slow:
		t.Fatal("an idle connection kept its place:", err)
	}
	if err := get(0, "/"); !errors.Is(err, fasthttp.ErrNoFreeConns) {
		t.Errorf("a request past the limit ended with %v", err)
	}
	close(release)
	if err := <-slow; err != nil {
		t.Error(err)
	}
}
