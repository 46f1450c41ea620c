package hiddentest

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// behind returns the node as it is reached through a proxy, which may add to each request.
func (n node) behind(add func(*httputil.ProxyRequest)) node {
	target, err := url.Parse(n.URL)
	check(n.t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		add(r)
	}})
	n.t.Cleanup(proxy.Close)
	n.URL = proxy.URL
	return n
}

func TestVisitorsOfAPublicNodeNeedATokenForMetricsAndAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true, Shelving: cluster.Shelving{Shelves: []int{2}}})
	c.Up()
	local := nodeOf(t, c, 0)
	for _, local.URL = range []string{local.URL, local.MirrorURL} {
		visitor := local.behind((*httputil.ProxyRequest).SetXForwarded)
		for path, secret := range map[string]string{"/metrics": "tidewater_ready", "/roster": "-----BEGIN", "/network": local.Shelves[0].Addr} {
			clustertest.Eventually(t, "a local program reads all of "+path, func() bool {
				_, reply := local.call(http.MethodGet, path, "", "")
				return strings.Contains(reply, secret)
			})
			for _, token := range []string{"", "a-wrong-token", local.Token} {
				status, reply := visitor.call(http.MethodGet, path, token, "")
				if may := token == local.Token; strings.Contains(reply, secret) != may || (status == http.StatusOK) != (may || path == "/network") {
					t.Errorf("%s%s with the token %q: %d %.200s", local.URL, path, token, status, reply)
				}
			}
		}
	}
}

func TestATokenThatEndsAmidARequestDoesNotGetThePublicView(t *testing.T) {
	t.Parallel()
	n := nodeOf(t, clustertest.Start(t, 1), 0)
	conn, err := net.Dial("tcp", strings.TrimPrefix(n.URL, "http://"))
	check(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	exchange := func(text string) int {
		_, err := io.WriteString(conn, text)
		check(t, err)
		reply, err := http.ReadResponse(replies, nil)
		check(t, err)
		defer reply.Body.Close()
		return reply.StatusCode
	}
	head := fmt.Sprintf("POST /search HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n", n.Token)
	if status := exchange(head); status != http.StatusContinue {
		t.Fatalf("the head got a %d", status)
	}
	check(t, os.WriteFile(filepath.Join(n.folder, config.WriteTokenFile), []byte("a-new-write-token-0123456789"), 0o600))
	pid, err := config.Running(n.folder)
	check(t, err)
	check(t, syscall.Kill(pid, syscall.SIGHUP))
	clustertest.Eventually(t, "the token has ended", func() bool {
		_, reply := n.call(http.MethodGet, "/readyz", n.Token, "")
		return !strings.Contains(reply, "has_token")
	})
	if status := exchange("{}"); status == http.StatusOK {
		t.Error("the search was let in with its token, and answered without it")
	}
}

func TestAPasswordHoldsForEveryURLOfAList(t *testing.T) {
	t.Parallel()
	n := nodeOf(t, clustertest.Start(t, 1), 0)
	n.call(http.MethodPost, "/collections/a0000/items", n.Token, `{"type":"Feature","id":"nest","geometry":null,"properties":{"datetime":"2024-03-01T10:00:00Z","tidewater:visibility":"own"}}`)
	away := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer away.Close()
	signedIn := strings.Replace(away.URL, "//", "//:"+n.Token+"@", 1)
	for _, list := range []string{signedIn + "," + n.URL, n.URL + "," + signedIn} {
		if out := clustertest.MustRun(t, "export", "--url", list); !strings.Contains(out, "nest") {
			t.Errorf("%s gave %s", list, out)
		}
	}
}

func startPrivate(t *testing.T) node {
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Adjust: func(_ int, s *config.Settings) { s.Public = false }})
	c.Up()
	return nodeOf(t, c, 0)
}
