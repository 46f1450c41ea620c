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
	for name, change := range map[string]func(node){
		"it is now a reader's":           func(n node) { n.setReaders(n.Token) },
		"the node's folder is made anew": func(n node) { check(n.t, os.RemoveAll(filepath.Join(n.folder, "first-tokens"))) },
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
			check(t, os.WriteFile(filepath.Join(n.folder, config.WriteTokenFile), []byte("the-next-write-token-0123456789"), 0o600))
			change(n)
			c.Launch(0)
			clustertest.Eventually(t, "the witnesses have the change", func() bool {
				log, _ := os.ReadFile(filepath.Join(n.folder, "log"))
				return strings.Contains(string(log), "the witnesses have stored the change of tokens")
			})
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
