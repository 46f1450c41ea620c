package hiddentest

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// rebuild leaves a stopped node only the files that an operator saves.
func (n node) rebuild() {
	entries, err := os.ReadDir(n.folder)
	check(n.t, err)
	for _, e := range entries {
		if !slices.Contains([]string{config.KeyFile, config.WriteTokenFile, config.ReaderTokensFile, config.SettingsFile, config.RosterFile}, e.Name()) {
			check(n.t, os.RemoveAll(filepath.Join(n.folder, e.Name())))
		}
	}
}

func (n node) awaitLog(text string, times int) {
	clustertest.Eventually(n.t, "the log says: "+text, func() bool {
		log, _ := os.ReadFile(filepath.Join(n.folder, "log"))
		return strings.Count(string(log), text) >= times
	})
}

func TestARebuiltNodeBringsNoRevokedTokenBack(t *testing.T) {
	t.Parallel()
	const kept, revoked, stored = "a-token-that-is-kept-0123456789", "a-token-that-is-revoked-0123456789", "the witnesses have stored the change of tokens"
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	n := nodeOf(t, c, 0)
	n.setReaders(kept, revoked)
	c.Up()
	mirror, early := n, t.TempDir()
	mirror.URL = n.MirrorURL
	reads := func(at node, token string) bool {
		status, _ := at.call(http.MethodGet, "/collections/"+n.Archive+"/items/nest", token, "")
		return status == http.StatusOK
	}
	n.write(http.StatusOK, http.MethodPost, "/bulk", ownNest)
	clustertest.Eventually(t, "the two are paired", func() bool {
		_, reply := mirror.call(http.MethodGet, "/network", kept, "")
		_, err := os.Stat(filepath.Join(n.folder, "first-tokens"))
		return err == nil && strings.Contains(reply, `"in_step":true`) && clustertest.Run(t, "backup", "--dir", n.folder, "--into", early).Code == 0
	})
	for i, readers := range [][]string{{kept}, {kept, revoked}, {kept}} { // the folder that revoked it may name it again
		n.setReaders(readers...)
		n.reload()
		n.awaitLog(stored, i+1)
		clustertest.Eventually(t, "both machines go by the file", func() bool {
			return reads(n, revoked) == (i == 1) && reads(mirror, revoked) == (i == 1) && reads(mirror, kept)
		})
	}
	c.Kill(0)
	n.setReaders(kept, revoked)
	for _, restore := range []bool{false, true} {
		if n.rebuild(); restore {
			clustertest.MustRun(t, "restore", "--dir", n.folder, "--from", early)
		}
		if ran := clustertest.Run(t, "serve", "--dir", n.folder); ran.Code == 0 || !strings.Contains(ran.Stderr, "revoked token 2 in reader.tokens") || reads(mirror, revoked) {
			t.Fatalf("restore %v: %+v", restore, ran)
		}
	}
	n.setReaders(kept)
	c.Up()
	clustertest.Eventually(t, "the node is back", func() bool { return reads(n, kept) })
}

func TestARebuiltNodeDoesNotStartWithARemovedMirror(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	n, vault := nodeOf(t, c, 0), t.TempDir()
	clustertest.Eventually(t, "the mirror has the tokens", func() bool {
		_, err := os.Stat(filepath.Join(n.folder, "first-tokens"))
		return err == nil
	})
	clustertest.MustRun(t, "steward", "remove-mirror", n.Archive, "--dir", c.Dir, "--url", n.URL)
	c.Stop(0)
	c.Launch(0) // the steward may go first
	n.awaitLog("msg=started", 2)
	c.Stop(0)
	clustertest.MustRun(t, "backup", "--dir", n.folder, "--into", vault, "--allow-stale")
	n.rebuild()
	clustertest.MustRun(t, "restore", "--dir", n.folder, "--from", vault)
	if ran := clustertest.Run(t, "serve", "--dir", n.folder); ran.Code == 0 || !strings.Contains(ran.Stderr, "names a mirror that a steward has removed") {
		t.Errorf("%+v", ran)
	}
}
