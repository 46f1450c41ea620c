package hiddentest

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAFormerWriteTokenDoesNotWriteAtAMirrorThatWasAway(t *testing.T) {
	t.Parallel()
	const next = "the-next-write-token-0123456789"
	rebuild := func(n node) { check(n.t, os.RemoveAll(filepath.Join(n.folder, "first-tokens"))) }
	logged := func(n node) bool {
		log, _ := os.ReadFile(filepath.Join(n.folder, "log"))
		return strings.Contains(string(log), "the witnesses have stored the change of tokens")
	}
	wrote := func(n node) bool {
		if strings.Contains(clustertest.Run(n.t, "status", "--url", n.URL).Stderr, "no node answered") {
			return false
		}
		status, _ := n.call(http.MethodPost, "/collections/"+n.Archive+"/bulk", next, `{"type":"Feature","id":"later","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`)
		return status == http.StatusOK
	}
	for name, tc := range map[string]struct {
		change func(node)
		done   func(node) bool
	}{
		"it is now a reader's":           {func(n node) { n.setReaders(n.Token) }, logged},
		"the node's folder is made anew": {rebuild, logged},
		"that node dies after one write": {rebuild, wrote},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
			c.Up()
			n := nodeOf(t, c, 0)
			mirror := n
			mirror.URL = n.MirrorURL
			n.write(http.StatusOK, http.MethodPost, "/bulk", ownNest)
			clustertest.Eventually(t, "the two are paired", func() bool {
				_, reply := mirror.call(http.MethodGet, "/network", n.Token, "")
				return strings.Contains(reply, `"in_step":true`)
			})
			c.Stop(c.MirrorOf(0))
			c.Stop(0)
			check(t, os.WriteFile(filepath.Join(n.folder, config.WriteTokenFile), []byte(next), 0o600))
			tc.change(n)
			c.Launch(0)
			clustertest.Eventually(t, "the witnesses have the change", func() bool { return tc.done(n) })
			c.Kill(0)
			c.Launch(c.MirrorOf(0))
			status := http.StatusServiceUnavailable
			clustertest.Eventually(t, "the mirror judges the token", func() bool {
				if !strings.Contains(clustertest.Run(t, "status", "--url", mirror.URL).Stderr, "no node answered") {
					status, _ = mirror.call(http.MethodDelete, "/collections/"+n.Archive+"/items/nest", n.Token, "")
				}
				return status != http.StatusServiceUnavailable
			})
			if status != http.StatusUnauthorized {
				t.Errorf("a delete with the former token got %d", status)
			}
		})
	}
}
