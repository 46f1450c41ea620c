package hiddentest

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

const ownNest = `{"type":"Feature","id":"nest","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","tidewater:visibility":"own"}}`

func (n node) setReaders(tokens ...string) {
	check(n.t, os.WriteFile(filepath.Join(n.folder, config.ReaderTokensFile), []byte(strings.Join(tokens, "\n")), 0o600))
}

func (n node) reload() {
	text, err := os.ReadFile(filepath.Join(n.folder, "pid"))
	check(n.t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	check(n.t, err)
	check(n.t, syscall.Kill(pid, syscall.SIGHUP))
}

func TestTheWitnessesTellAMirrorOfARevokedToken(t *testing.T) {
	t.Parallel()
	const kept, revoked = "a-token-that-is-kept-0123456789", "a-token-that-is-revoked-0123456789"
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	n := nodeOf(t, c, 0)
	n.setReaders(kept, revoked)
	c.Up()
	mirror := n
	mirror.URL = n.MirrorURL
	read := func(token string) int {
		status, _ := mirror.call(http.MethodGet, "/collections/"+n.Archive+"/items/nest", token, "")
		return status
	}
	n.write(http.StatusOK, http.MethodPost, "/bulk", ownNest)
	clustertest.Eventually(t, "the two are paired", func() bool {
		_, reply := mirror.call(http.MethodGet, "/network", kept, "")
		return strings.Contains(reply, `"in_step":true`) && read(revoked) == http.StatusOK
	})
	c.Stop(c.MirrorOf(0))
	n.setReaders(kept)
	n.reload()
	clustertest.Eventually(t, "the witnesses have the change", func() bool {
		log, _ := os.ReadFile(filepath.Join(n.folder, "log"))
		return strings.Contains(string(log), "the witnesses have stored the change of tokens")
	})
	c.Kill(0)
	launch := func() {
		c.Launch(c.MirrorOf(0))
		clustertest.Eventually(t, "the mirror listens", func() bool {
			return !strings.Contains(clustertest.Run(t, "status", "--url", mirror.URL).Stderr, "no node answered")
		})
	}
	for range 2 { // the second time, the change comes from the mirror's own disk
		launch()
		clustertest.Eventually(t, "the mirror takes the other token", func() bool {
			answers := read(kept) == http.StatusOK
			if read(revoked) == http.StatusOK {
				t.Fatal("the revoked token reads an own record")
			}
			return answers
		})
		c.Stop(c.MirrorOf(0))
	}
	c.Kill(1)
	c.Kill(2)
	launch()
	if status, reply := mirror.call(http.MethodGet, "/conformance", kept, ""); status != http.StatusServiceUnavailable {
		t.Errorf("a mirror that hears nobody takes a token: %d %s", status, reply)
	}
}

func TestADroppedMirrorGetsNoOwnRecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	n := nodeOf(t, c, 0)
	mirror := n
	mirror.URL = n.MirrorURL
	clustertest.Eventually(t, "the two are paired", func() bool {
		_, reply := mirror.call(http.MethodGet, "/network", n.Token, "")
		return strings.Contains(reply, `"in_step":true`)
	})
	c.Stop(0)
	settings, err := config.LoadSettings(n.folder)
	check(t, err)
	settings.Mirror, settings.MirrorKey = "", config.PublicKey{}
	check(t, config.SaveSettings(n.folder, settings))
	c.Launch(0)
	clustertest.Eventually(t, "the node is ready", func() bool { return clustertest.Run(t, "status", "--url", n.URL).Code == 0 })
	n.write(http.StatusOK, http.MethodPost, "/bulk", ownNest)
	clustertest.Eventually(t, "the node has the record", func() bool { return len(n.sees(n, n.Token)) == 1 })
	for range 10 {
		if found := mirror.sees(n, n.Token); found != nil {
			t.Fatalf("the dropped mirror has a complete answer: %v", found)
		}
	}
}

func TestARemovedMemberHostsNoMirror(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	guest, host := nodeOf(t, c, 0), nodeOf(t, c, 1)
	clustertest.MustRun(t, "mirror", "host", guest.Archive, "--dir", host.folder)
	runs := func() bool {
		pid, err := config.Running(filepath.Join(host.folder, config.HostedDir, guest.Archive))
		return err == nil && pid > 0
	}
	clustertest.Eventually(t, "the mirror runs", runs)
	clustertest.MustRun(t, "steward", "remove", host.Archive, "--dir", c.Dir, "--url", guest.URL)
	clustertest.Eventually(t, "the mirror has stopped", func() bool { return !runs() })
}
