package remedies

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/clustertest"
)

// wipe stops a node or mirror, and removes its data.
func (a *archive) wipe(machine int) {
	a.Stop(machine)
	a.must(os.RemoveAll(filepath.Join(a.Folder(machine), config.DataDir)))
}

// says waits until the node gives a reason for not being ready.
func (a *archive) says(why string) {
	a.t.Helper()
	clustertest.Eventually(a.t, "the node says "+why, func() bool {
		req, err := http.NewRequestWithContext(a.t.Context(), http.MethodGet, a.Nodes[0].URL+"/readyz", nil)
		a.must(err)
		reply, err := http.DefaultClient.Do(req)
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		return strings.Contains(string(text), why)
	})
}

func TestTheWayBackToABackupPassesOverWhatWitnessesHold(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t, 1, true)
	a.backUp()
	a.wipe(a.MirrorOf(0))
	a.write()
	a.loseShelves()
	a.wipe(0)
	a.run("restore", "--from", a.vault)
	a.run("accept-loss")
	a.Up()
	a.want = maps.Clone(a.saved)
	a.right()
}

func TestAMirrorsLossUndoesNoRestoreOfANodeWithoutData(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t, 1, true)
	a.backUp()
	a.loseShelves()
	a.run("shelf", "accept-loss")
	a.settled()
	a.wipe(0)
	a.refused("stop both machines", "restore", "--dir", a.Folder(0), "--from", a.vault)

	a.Stop(a.MirrorOf(0))
	clustertest.Eventually(t, "the shelves miss the mirror", func() bool {
		return clustertest.Run(t, "restore", "--dir", a.Folder(0), "--from", a.vault).Code == 0
	})
	a.Launch(a.MirrorOf(0))
	a.Launch(0)
	a.says("the mirror has given up records")

	a.Stop(0)
	a.wipe(a.MirrorOf(0))
	a.run("accept-loss")
	a.Up()
	a.right()
}

func TestAHeadThatStartsFromACopyHasItsShelvesKeepTheirFiles(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t, 1, false)
	copied := a.snapshot()
	a.must(errors.Join(os.RemoveAll(a.Folder(0)), os.Rename(copied, a.Folder(0))))
	a.Launch(0)
	a.says("vouch")
	a.run("vouch")
	a.write()
	placed, err := store.Placements(vfs.OS(filepath.Join(a.Folder(0), config.DataDir, datadir.StoreDir)))
	if a.must(err); placed[len(placed)-1].KeepUntil < record.TimeOf(time.Now().Add(23*time.Hour)) {
		t.Error("the shelves may drop the files that were replaced")
	}
}
