package sourcetest

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAFollowedRowReturnsAsHiddenAfterANewToken(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := newArchive(t), newSite(t, table(0, 3))
	a.set("[[source]]\nname = 'log'\nevery = '1s'\nwhole = true\nurl = %q", s.url)
	a.Up()
	a.await(3, "")
	a.hide("r0")
	leaveAndReturn := func(meanwhile func()) int {
		s.serve(table(1, 3))
		a.await(2, "")
		meanwhile()
		s.serve(table(0, 3))
		a.await(3, "")
		return len(a.hidden("log"))
	}
	if leaveAndReturn(func() { a.Stop(0); a.Up() }) != 1 {
		t.Fatal("the row lost its hiding with no new token")
	}
	hidden := leaveAndReturn(func() {
		a.Stop(0)
		a.node.Token = "another-token-for-writes"
		check(t, os.WriteFile(filepath.Join(a.Folder(0), config.WriteTokenFile), []byte(a.node.Token), 0o600))
		a.Up()
	})
	if hidden != 1 {
		t.Fatal("the row lost its hiding")
	}
}
