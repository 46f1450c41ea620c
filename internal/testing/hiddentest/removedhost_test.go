package hiddentest

import (
	"net/http"
	"path/filepath"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAHostedMirrorIsRemovedWithItsHost(t *testing.T) {
	if outlastsItsHost(t) {
		t.Error("the mirror is still admitted")
	}
}

// outlastsItsHost reports whether a mirror that is hosted with some flags stays admitted once its host is removed.
func outlastsItsHost(t *testing.T, flags ...string) bool {
	t.Parallel()
	c := clustertest.Start(t, 3)
	guest, host := nodeOf(t, c, 0), nodeOf(t, c, 1)
	c.Stop(1)
	clustertest.MustRun(t, append([]string{"mirror", "host", guest.Archive, "--dir", host.folder}, flags...)...)
	earlier, err := vfs.ReadFile(vfs.OS(c.Dir), config.RosterFile)
	check(t, err)
	clustertest.MustRun(t, "steward", "admit-mirror", filepath.Join(host.folder, config.HostedDir, guest.Archive, "card.json"), "--dir", c.Dir, "--url", guest.URL)
	check(t, vfs.WriteFile(vfs.OS(c.Dir), config.RosterFile, earlier)) // as another steward has it
	clustertest.MustRun(t, "steward", "remove", host.Archive, "--dir", c.Dir, "--url", guest.URL)
	var file string
	clustertest.Eventually(t, "the node serves its roster", func() bool {
		var status int
		status, file = guest.call(http.MethodGet, "/roster", guest.Token, "")
		return status == http.StatusOK
	})
	chain, err := roster.OpenChain(vfs.NewMem(), []byte(file))
	check(t, err)
	member, _ := chain.Current().ByArchive(guest.Archive)
	return member.Mirror().Key != nil
}
