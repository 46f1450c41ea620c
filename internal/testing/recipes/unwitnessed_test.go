package recipes

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

// acceptLossWithoutWitnesses has the mirror take writes alone. All others are then stopped, and the witnesses removed.
func (a *archive) acceptLossWithoutWitnesses() {
	a.failOver()
	a.quiet()
	a.Stop(a.mirror)
	for i := 1; i < len(a.Nodes); i++ {
		a.Stop(i)
		a.Stop(a.MirrorOf(i))
		a.run(0, "steward", "--dir", a.Dir, "remove", a.Nodes[i].Archive)
	}
	a.copyFile(config.RosterFile, a.Dir, a.Folder(0))
	a.run(0, "accept-loss", "--dir", a.Folder(0))
	a.Launch(0)
	a.awaitStatus("--without-mirror")
}

func TestAcceptLossKeepsAMirrorsWritesThatNoWitnessCanReport(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.acceptLossWithoutWitnesses()
	a.Launch(a.mirror)
	a.VouchOnceAsked(0, "vouch")
	a.judge(a.node.URL)
}

func TestAcceptLossGoesOnWithoutWitnessesOrMirror(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.acceptLossWithoutWitnesses()
	a.Stop(0)
	a.run(0, "accept-loss", "--dir", a.Folder(0), "--without-mirror")
	a.Launch(0)
	a.awaitStatus("is ready")
}

func TestAFolderThatIsSetUpAgainWaitsUnderANewCharter(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, book := start(t), t.TempDir()
	a.quiet()
	a.run(0, "steward", "init", "--dir", book)
	found := []string{"steward", "found", "--dir", book, "--name", "Bay"}
	for i := range a.Nodes {
		a.Stop(i)
		a.Stop(a.MirrorOf(i))
		check(t, config.SetMirror(a.Folder(i), "", config.Defaults().MirrorKey))
		a.run(0, "node", "card", "--dir", a.Folder(i), "--addr", a.Nodes[i].PeerAddr)
		found = append(found, filepath.Join(a.Folder(i), steward.CardFile))
	}
	a.run(0, found...)
	lost := a.Folder(0) + "-lost"
	check(t, os.Rename(a.Folder(0), lost))
	check(t, os.Mkdir(a.Folder(0), 0o700))
	for _, name := range []string{config.KeyFile, config.WriteTokenFile, config.SettingsFile} {
		a.copyFile(name, lost, a.Folder(0))
	}
	for i := range a.Nodes {
		a.copyFile(config.RosterFile, book, a.Folder(i))
		if check(t, os.RemoveAll(filepath.Join(a.Folder(i), "roster"))); i > 0 {
			a.run(0, "accept-loss", "--dir", a.Folder(i), "--without-mirror")
		}
		a.Launch(i)
	}
	a.awaitStatus("this folder has never run")
	a.Stop(0)
	a.Launch(0)
	for i := 1; i < len(a.Nodes); i++ {
		a.VouchOnceAsked(i, "another charter")
	}
	a.VouchOnceAsked(0, "this folder has never run")
	a.awaitStatus("is ready")
}
