package driver

import (
	"bytes"
	"fmt"
	"net/url"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/testbed"
)

const (
	searchTimeout = 5 * time.Second
	// writeTimeout allows for a delete that waits out the longest deadline of a search.
	writeTimeout = 15 * time.Second
)

// A client keeps connections to one node.
type client struct {
	http          fasthttp.HostClient
	authorization string
	mirror        *client // or nil
}

func newClient(node testbed.Node, p *pool) (*client, error) {
	address, err := url.Parse(node.URL)
	if err != nil || address.Scheme != "http" {
		return nil, fmt.Errorf("the url of %s is %q, and must start with http://", node.Archive, node.URL)
	}
	c := &client{http: fasthttp.HostClient{
		Addr: address.Host, DialTimeout: p.dial, MaxConns: int(min(p.most, mostToOne)), MaxIdleConnDuration: time.Minute, ReadBufferSize: 16 << 10,
		MaxIdemponentCallAttempts: 1, // a repeated write would escape the ledger
	}, authorization: "Bearer " + node.Token}
	if node.MirrorURL != "" {
		c.mirror, err = newClient(testbed.Node{Archive: "the mirror of " + node.Archive, URL: node.MirrorURL, Token: node.Token}, p)
	}
	return c, err
}

// An exchange is the memory of one request and its reply.
type exchange struct {
	body     []byte
	request  fasthttp.Request
	response fasthttp.Response
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

// held returns how long the node says that it had the request, or zero.
func (x *exchange) held() time.Duration {
	millis, _ := fasthttp.ParseUint(bytes.TrimPrefix(x.response.Header.Peek("Server-Timing"), []byte("total;dur=")))
	return time.Duration(max(millis, 0)) * time.Millisecond
}

// do sends a request whose body was built in x.body, and leaves the reply in x.response.
func (c *client) do(x *exchange, r engine.Request, timeout time.Duration) error {
	if r.Body != nil {
		x.body = r.Body[:0]
	}
	x.request.Reset()
	x.request.SetRequestURI(r.Path)
	x.request.SetHost(c.http.Addr)
	x.request.Header.SetMethod(r.Method)
	x.request.Header.SetContentType(r.ContentType)
	x.request.Header.Set("Authorization", c.authorization)
	x.request.SetBodyRaw(r.Body)
	return c.http.DoTimeout(&x.request, &x.response, timeout)
}
