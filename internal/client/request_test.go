package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestARedirectIsFollowedOnlyToTheSameRequest(t *testing.T) {
	var got []string
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got = append(got, fmt.Sprintf("%s %s %s", r.Method, r.RequestURI, body))
	}))
	defer node.Close()
	const path = "/collections/a/import?dry_run=true"
	for _, c := range []struct {
		status           int
		method, to, hint string
	}{
		{301, "POST", "", "--url " + node.URL + "/new"}, {302, "POST", "", "--url " + node.URL + "/new"}, {303, "POST", "", "--url " + node.URL + "/new"},
		{307, "POST", "", ""}, {308, "POST", "", ""}, {301, "GET", "", ""},
		{308, "POST", "/collections/a/import", "another request"}, {302, "GET", "/login", "another request"},
	} {
		front := httptest.NewServer(http.RedirectHandler(node.URL+"/new"+cmp.Or(c.to, path), c.status))
		body := map[string]string{"POST": "conditions"}[c.method]
		got = nil
		_, _, err := Client{URL: front.URL}.do(t.Context(), readPatience, c.method, path, []byte(body))
		front.Close()
		if _, refused := errors.AsType[*Error](err); c.hint != "" && (!refused || !strings.Contains(err.Error(), c.hint) || got != nil) {
			t.Errorf("%+v: %v, and the node got %q", c, err, got)
		}
		if c.hint == "" && (err != nil || len(got) != 1 || got[0] != c.method+" /new"+path+" "+body) {
			t.Errorf("%+v: %v, and the node got %q", c, err, got)
		}
	}
}

// An import into such a server would otherwise succeed, with no record stored.
func TestAServerThatAnswersAnythingWithJSONIsNoNode(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"status":"ok"}`) }))
	defer other.Close()
	if _, err := (Client{URL: other.URL}).Network(t.Context()); err == nil || !strings.Contains(err.Error(), "like a Tidewater node") {
		t.Error(err)
	}
}

// trickle stands in for a node that sends its reply a byte at a time, after each of these pauses, and then falls silent.
func trickle(t *testing.T, pauses ...time.Duration) Client {
	const reply = `{"coverage":{"status":"complete"}}`
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			request, err := http.ReadRequest(bufio.NewReader(far))
			if err != nil {
				t.Error(err)
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			for i, pause := range pauses {
				if time.Sleep(pause); i == 0 {
					fmt.Fprintf(far, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", len(reply))
				}
				fmt.Fprint(far, reply[i:i+1])
			}
			if len(pauses) > 2 {
				fmt.Fprint(far, reply[len(pauses):])
			}
		}()
		return near, nil
	}}
	return Client{URL: "http://localhost", transport: transport}
}

func TestASilentNodeIsGivenUpAndASlowOneIsNot(t *testing.T) {
	const deadline, slow = 10 * time.Second, readPatience - time.Second
	for name, pauses := range map[string][]time.Duration{"silent": nil, "stops": {0, 0}, "slow": {deadline + slow, slow, slow, slow}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := trickle(t, pauses...).Search(t.Context(), Search{DeadlineMS: deadline.Milliseconds()})
			gaveUp := err != nil && strings.Contains(err.Error(), "sent nothing") && !errors.Is(err, context.Canceled) && time.Since(began) == deadline+readPatience
			if name == "slow" && err != nil || name != "slow" && !gaveUp {
				t.Errorf("%s: after %v: %v", name, time.Since(began), err)
			}
		})
	}
}
