package hiddentest

import (
	"net/http"
	"net/http/httputil"
	"path/filepath"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// These are expected to fail, as docs/known-issues.md says. Each ends in an error once its bug no longer shows.

func TestKnownReadsThatNeedNoTokenThroughAProxy(t *testing.T) {
	t.Parallel()
	visitor := startPrivate(t).behind(func(*httputil.ProxyRequest) {}) // it adds no header, and runs as the node's own user
	if status, _ := visitor.call(http.MethodGet, "/collections", "", ""); status != http.StatusOK {
		t.Errorf("the visitor gets a %d, and docs/known-issues.md should say so", status)
	}
}

func TestKnownHostedMirrorStaysAdmittedAfterItsHostsRemoval(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	guest, host := nodeOf(t, c, 0), nodeOf(t, c, 1)
	clustertest.MustRun(t, "mirror", "host", guest.Archive, "--dir", host.folder)
	clustertest.MustRun(t, "steward", "admit-mirror", filepath.Join(host.folder, config.HostedDir, guest.Archive, "card.json"), "--dir", c.Dir, "--url", guest.URL)
	clustertest.MustRun(t, "steward", "remove", host.Archive, "--dir", c.Dir, "--url", guest.URL)
	var file string
	clustertest.Eventually(t, "the node serves its roster", func() bool {
		var status int
		status, file = guest.call(http.MethodGet, "/roster", guest.Token, "")
		return status == http.StatusOK
	})
	chain, err := roster.OpenChain(vfs.NewMem(), []byte(file))
	check(t, err)
	if member, _ := chain.Current().ByArchive(guest.Archive); member.Mirror().Key == nil {
		t.Error("the mirror goes with its host, and docs/known-issues.md should say so")
	}
}
