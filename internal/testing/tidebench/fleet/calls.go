package fleet

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"
)

// A caller reaches the other machines of a run, by HTTP. They exchange only reports, marks and results.
type caller struct {
	port   int
	secret string
	client *http.Client
}

func newCaller(port int, secret string) *caller {
	dialer := net.Dialer{Timeout: 10 * time.Second}
	return &caller{port, secret, &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, IdleConnTimeout: time.Minute}}}
}

func (c *caller) address(host string) string { return net.JoinHostPort(host, strconv.Itoa(c.port)) }

// post returns the body of a reply that comes in time, and has the status 200.
func (c *caller) post(ctx context.Context, limit time.Duration, host, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address(host)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", c.secret)
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s%s gave %d: %.200s", host, path, response.StatusCode, reply)
	}
	return reply, err
}

func (c *caller) get(ctx context.Context, limit time.Duration, host, path string) ([]byte, error) {
	return c.post(ctx, limit, host, path, nil)
}

// exchange is post for JSON.
func (c *caller) exchange(ctx context.Context, limit time.Duration, host, path string, request, into any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	reply, err := c.post(ctx, limit, host, path, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(reply, into)
}

// handle answers those who know the run's secret.
func (c *caller) handle(mux *http.ServeMux, pattern string, reply func(r *http.Request, body []byte) ([]byte, error)) {
	mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(c.secret)) != 1 {
			http.Error(w, "that is not this run's secret", http.StatusForbidden)
			return
		}
		body, err := io.ReadAll(r.Body)
		if err == nil {
			body, err = reply(r, body)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write(body) // the caller notices
	})
}

// serve adds the roll call's routes: reports, and the files that are kept beside the marks.
func (r *roll) serve(ctx context.Context, mux *http.ServeMux, file func(name string) ([]byte, error)) {
	r.handle(mux, "/report", func(_ *http.Request, body []byte) ([]byte, error) {
		var rep report
		if err := json.Unmarshal(body, &rep); err != nil || rep.Host < 0 || rep.Host >= len(r.hosts) {
			return nil, fmt.Errorf("not a report of one of this run's machines: %.100s", body)
		}
		return json.Marshal(r.hear(ctx, rep))
	})
	r.handle(mux, "/files/{name}", func(request *http.Request, _ []byte) ([]byte, error) { return file(request.PathValue("name")) })
	for driver := range r.links {
		go r.reportTo(ctx, driver)
	}
}
