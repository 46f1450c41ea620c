package recipes

import (
	"bytes"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
	"tidewater/internal/testing/clustertest"
)

const exitPartial = 3

func TestDroppingAMirrorThatLeads(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOver()
	a.dropMirror()
	a.Launch(0)
	a.awaitSaves(a.node.URL)
	a.steward("remove-mirror", a.node.Archive)
	a.awaitSaves(a.node.URL)
	a.judge(a.Nodes[1].URL)
}

// remake puts a node with a new key in the place of a stopped one, and returns where the old folder now is.
func (a *archive) remake() (old string) {
	dir := a.Folder(0)
	a.steward("remove", a.node.Archive)
	check(a.t, os.Rename(dir, dir+"-old"))
	a.run(0, "node", "init", "--dir", dir, "--archive", a.node.Archive, "--addr", a.node.PeerAddr, "--listen", strings.TrimPrefix(a.node.URL, "http://"))
	a.copyFile(config.WriteTokenFile, dir+"-old", dir)
	return dir + "-old"
}

func (a *archive) takeData(from string) {
	data := filepath.Join(a.Folder(0), config.DataDir)
	check(a.t, os.RemoveAll(data))
	check(a.t, os.Rename(filepath.Join(from, config.DataDir), data))
}

func (a *archive) joinAgain() {
	a.steward("admit", filepath.Join(a.Folder(0), steward.CardFile))
	a.copyFile(config.RosterFile, a.Dir, a.Folder(0))
	a.Launch(0)
	a.awaitSaves(a.node.URL)
}

func TestANewKey(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOver()
	a.dropMirror()
	a.Launch(0)
	a.awaitSaves(a.node.URL)
	a.Stop(0)
	a.takeData(a.remake())
	a.run(0, "accept-loss", "--dir", a.Folder(0))
	a.joinAgain()
	a.judge(a.Nodes[1].URL)
}

func TestANewKeyWhoseMirrorWasNotDropped(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOver()
	a.takeData(a.remake())
	a.run(1, "accept-loss", "--dir", a.Folder(0))
	a.Stop(a.mirror)
	a.takeData(a.Folder(a.mirror))
	a.run(0, "accept-loss", "--dir", a.Folder(0), "--without-mirror")
	a.joinAgain()
	a.judge(a.Nodes[1].URL)
}

func TestANewCharter(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	book := t.TempDir()
	a.run(0, "steward", "init", "--dir", book)
	found := []string{"steward", "found", "--dir", book, "--name", "Bay"}
	for i := range a.Nodes {
		a.run(0, "node", "card", "--dir", a.Folder(i), "--addr", a.Nodes[i].PeerAddr)
		found = append(found, filepath.Join(a.Folder(i), steward.CardFile))
	}
	a.run(0, found...)
	move := func(i int) {
		a.Stop(i)
		a.copyFile(config.RosterFile, book, a.Folder(i))
		check(t, os.RemoveAll(filepath.Join(a.Folder(i), "roster")))
		a.Launch(i)
	}
	a.quiet() // so that the mirror has nothing new when its node meets it
	move(0)
	a.awaitStatus("vouch")
	for began := time.Now(); time.Since(began) < 8*time.Second && !a.save(a.node.MirrorURL, "late"); {
		time.Sleep(100 * time.Millisecond)
	}
	a.Stop(a.mirror)
	a.Stop(0)
	a.dropMirror()
	for i := range a.Nodes {
		move(i)
	}
	for i, n := range a.Nodes {
		clustertest.Eventually(t, n.Archive+" is ready", func() bool {
			clustertest.Run(t, "vouch", "--dir", a.Folder(i))
			return client.Client{URL: n.URL}.Ready(t.Context()) == nil
		})
	}
	a.judge(a.Nodes[1].URL)
}

func TestLeavingAndExporting(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.quiet() // a write that the removal left in doubt could never be decided
	a.steward("remove", a.node.Archive)
	a.awaitStatus("removed")
	a.judge(a.node.URL)
}

func TestLeavingWhileTheMirrorLeads(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.Pause(0)
	a.awaitSaves(a.node.MirrorURL)
	a.steward("remove", a.node.Archive)
	a.Stop(a.mirror)
	a.Resume(0)
	a.awaitStatus("removed")
	a.quiet()
	a.run(1, "export", "--url", a.node.URL, "--archive", a.node.Archive, "--retry-for", "1s")
	a.Stop(0)
	a.run(exitPartial, "export", "--dir", a.Folder(0))
	a.judgeExport(a.run(exitPartial, "export", "--dir", a.Folder(a.mirror), "--format", "ndjson").Stdout)
}

func TestPurgingAfterLeaving(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.quiet()
	a.Stop(a.mirror)
	const id = "takedown-text"
	clustertest.Eventually(t, "a write", func() bool {
		return a.save(a.node.URL, id) || a.send(http.MethodGet, a.node.URL, "/"+id, "") == http.StatusOK
	})
	clustertest.Eventually(t, "its delete", func() bool { return a.send(http.MethodDelete, a.node.URL, "/"+id, "") == http.StatusNotFound })
	a.told[id] = deleted
	a.steward("remove", a.node.Archive)
	a.awaitStatus("removed")
	a.Stop(0)
	a.run(1, "purge", "--dir", a.Folder(0)) // since the mirror may have later deletes
	check(t, filepath.WalkDir(filepath.Join(a.Folder(0), config.DataDir), func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(id)) {
			t.Errorf("%s has the deleted record", path)
		}
		return err
	}))
	a.judgeExport(a.run(exitPartial, "export", "--dir", a.Folder(0), "--format", "ndjson").Stdout)
}

func TestAMirrorThatLeadsAfterARestartOfAllKeepsTheCredit(t *testing.T) {
	t.Parallel()
	a := startAmong(t, 5) // so that the witnesses can catch each other up
	for i := range a.Processes() {
		a.Kill(i)
	}
	for i := range a.Processes()[1:] {
		a.Launch(i + 1)
	}
	a.awaitSaves(a.node.MirrorURL)
	clustertest.Eventually(t, "the credit shows", func() bool {
		network, err := client.Client{URL: a.Nodes[1].URL}.Network(t.Context())
		return err == nil && network.Members[0].About.Credit == credit
	})
	a.judge(a.Nodes[1].URL)
}

func (a *archive) failOverAndRestore() {
	backup := filepath.Join(a.t.TempDir(), "backup")
	clustertest.Eventually(a.t, "a backup", func() bool { return clustertest.Run(a.t, "backup", "--dir", a.Folder(0), "--to", backup).Code == 0 })
	a.awaitSaves(a.node.URL)
	a.awaitSaves(a.node.URL)
	a.failOver()
	a.run(0, "restore", "--dir", a.Folder(0), "--from", backup)
	former, err := filepath.Glob(filepath.Join(a.Folder(0), config.DataDir+"?*"))
	check(a.t, err)
	for _, dir := range former {
		check(a.t, os.RemoveAll(dir))
	}
}

func TestRestoringAndPurging(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOverAndRestore()
	a.Up()
	for _, i := range []int{0, a.mirror} {
		clustertest.Eventually(t, "a purge", func() bool { return clustertest.Run(t, "purge", "--dir", a.Folder(i)).Code == 0 })
	}
	a.judge(a.Nodes[1].URL)
}

// hideMirror leaves the mirror to dial its node, as from behind NAT.
func (a *archive) hideMirror() {
	deaf, err := net.Listen("tcp", "127.0.0.1:0")
	check(a.t, err)
	a.t.Cleanup(func() { _ = deaf.Close() })
	settings, err := config.LoadSettings(a.Folder(0))
	check(a.t, err)
	settings.Mirror = deaf.Addr().String()
	check(a.t, config.SaveSettings(a.Folder(0), settings))
}

func TestRestoringBesideAMirrorThatCannotBeDialled(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOverAndRestore()
	a.hideMirror()
	a.Up()
	a.judge(a.node.URL)
}

func TestAcceptingALossBesideAMirrorThatCannotBeDialled(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOverAndRestore()
	a.hideMirror()
	a.run(0, "accept-loss", "--dir", a.Folder(0))
	log := filepath.Join(a.Folder(0), config.LogFile)
	check(t, os.Truncate(log, 0))
	a.Launch(0)
	awaitLog(t, a.Folder(0), "msg=started", 1)
	text, err := os.ReadFile(log)
	if before, _, _ := bytes.Cut(text, []byte("msg=started")); !bytes.Contains(before, []byte("caught up from the mirror")) {
		t.Errorf("the node opened its data without its mirror's unreported writes: %v", err)
	}
	a.awaitSaves(a.node.URL)
	a.judge(a.Nodes[1].URL)
}

func TestGivingUpAMirrorThatRunsAndCannotBeDialled(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOverAndRestore()
	a.hideMirror()
	a.run(0, "accept-loss", "--dir", a.Folder(0), "--without-mirror")
	a.Launch(0)
	a.awaitStatus("different histories")
	if !config.Opening(a.Folder(0)) {
		t.Error("the node opened its data before it had met its mirror")
	}
	a.judge(a.Nodes[1].URL)
}

func (a *archive) acceptLossOnceAsked() {
	a.awaitStatus("older copy")
	a.Stop(0)
	a.run(0, "accept-loss", "--dir", a.Folder(0))
}

// divergeAndEmptyNode has the node give up its stopped mirror's writes, and then takes the node's data away.
func (a *archive) divergeAndEmptyNode() {
	a.failOverAndRestore()
	a.quiet()
	a.Stop(a.mirror)
	a.Launch(0)
	a.acceptLossOnceAsked()
	a.Launch(0)
	clustertest.Eventually(a.t, "the node goes on", func() bool { return client.Client{URL: a.node.URL}.Ready(a.t.Context()) == nil })
	a.Stop(0)
	check(a.t, os.RemoveAll(filepath.Join(a.Folder(0), config.DataDir)))
}

func TestKeepingTheMirrorsSideAtOneStart(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.divergeAndEmptyNode()
	a.run(0, "accept-loss", "--dir", a.Folder(0))
	a.Launch(a.mirror)
	a.Launch(0)
	a.judge(a.Nodes[1].URL)
}

func TestKeepingTheMirrorsSideAfterALoss(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.divergeAndEmptyNode()
	a.Launch(a.mirror)
	a.Launch(0)
	a.awaitStatus("older copy")
	time.Sleep(3 * time.Second)
	a.acceptLossOnceAsked()
	log, err := os.ReadFile(filepath.Join(a.Folder(0), config.LogFile))
	if copies := bytes.Count(log, []byte("caught up from the mirror")); err != nil || copies > 2 {
		t.Errorf("the node copied its mirror's data %d times: %v", copies, err)
	}
	a.Stop(a.mirror)
	check(t, os.RemoveAll(filepath.Join(a.Folder(a.mirror), config.DataDir)))
	a.Up()
	a.judge(a.Nodes[1].URL)
}

func TestAcceptingALossWhileTheMirrorGoesOn(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.failOverAndRestore()
	a.run(0, "accept-loss", "--dir", a.Folder(0))
	a.awaitSaves(a.node.MirrorURL)
	a.Stop(a.mirror)
	a.Launch(0)
	a.awaitStatus("older copy")
	if (client.Client{URL: a.node.URL}).Ready(t.Context()) == nil {
		t.Error("the node goes on without what was written after accept-loss")
	}
	a.Stop(0)
	check(t, os.RemoveAll(filepath.Join(a.Folder(0), config.DataDir)))
	a.Up()
	a.judge(a.Nodes[1].URL)
}
