package remedies

import (
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/clustertest"
)

func (a *archive) refused(why string, args ...string) {
	a.t.Helper()
	if r := clustertest.Run(a.t, args...); r.Code == 0 || !strings.Contains(r.Stderr, why) {
		a.t.Errorf("%v gave %+v", args, r)
	}
}

func TestALossBesideAMirror(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t, 1, true)
	a.backUp()
	a.loseShelves()
	mirror := a.Folder(a.MirrorOf(0))
	mirrored := vfs.OS(filepath.Join(mirror, config.DataDir, datadir.StoreDir))
	a.refused("run this in its folder", "shelf", "accept-loss", "--dir", mirror)
	if _, waits := store.LoseSegments.In(mirrored); waits {
		t.Error("the request waits at the mirror")
	}
	a.run("shelf", "accept-loss")
	left := a.settled()
	a.must(store.LoseSegments.Ask(mirrored)) // as a command that is killed leaves it
	clustertest.Eventually(t, "the mirror drops the request", func() bool { _, waits := store.LoseSegments.In(mirrored); return !waits })
	a.Stop(0)
	a.refused("move the data folder of each away", "restore", "--dir", a.Folder(0), "--from", a.vault)
	a.node = client.Client{URL: a.Nodes[1].URL}
	clustertest.Eventually(t, "the mirror answers", func() bool { got := a.read(); return got != nil && maps.Equal(got, left) })
	if a.read(a.token) != nil {
		t.Error("the mirror honours the token of a lost write")
	}
}

func TestRestoreTakesTheLatestBackupOfTheLatestHistory(t *testing.T) {
	t.Parallel()
	for name, mirrored := range map[string]bool{"alone": false, "paired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newArchive(t, 1, mirrored)
			add := func(writes int) {
				for range writes {
					a.send(http.MethodPost, "/bulk", `{"type":"Feature","id":"x","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`)
				}
			}
			upTo := regexp.MustCompile(`write \d+`).FindString
			restores := func(made string) {
				t.Helper()
				if got := a.run("restore", "--from", a.vault); upTo(got) != upTo(made) {
					t.Errorf("after %q, restore says %q", made, got)
				}
			}
			first, snapshot := t.TempDir(), t.TempDir()
			a.run("backup", "--to", first)
			a.Stop(0)
			a.must(errors.Join(os.CopyFS(snapshot, os.DirFS(a.Folder(0))), os.Chmod(config.KeyPath(snapshot), 0o600)))
			ofSnapshot := []string{"backup", "--dir", snapshot, "--into", a.vault, "--keep", "1"}
			a.Up()
			add(40)
			abandoned := a.run("backup", "--into", a.vault, "--allow-stale")
			if a.Stop(0); mirrored {
				a.Stop(a.MirrorOf(0))
				a.must(errors.Join(os.RemoveAll(filepath.Join(a.Folder(0), config.DataDir)), os.RemoveAll(filepath.Join(a.Folder(a.MirrorOf(0)), config.DataDir))))
				ofSnapshot = append(ofSnapshot, "--allow-stale")
			}
			clustertest.MustRun(t, ofSnapshot...)
			restores(abandoned)

			a.run("restore", "--from", first)
			a.run("accept-loss")
			a.Up()
			add(1)
			a.Stop(0)
			latest := a.run("backup", "--into", a.vault, "--allow-stale", "--keep", "1")
			clustertest.MustRun(t, ofSnapshot...)
			restores(latest)
		})
	}
}
