package command

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// outsider is a node that a test makes beside its cluster.
type outsider struct {
	*ledger
	dir, addr, listen string
}

func newOutsider(t *testing.T, archive string, flags ...string) outsider {
	ports, err := cluster.ReservePorts(2, 0)
	check(t, err)
	t.Cleanup(ports.Release)
	o := outsider{dir: filepath.Join(t.TempDir(), archive), addr: fmt.Sprint("127.0.0.1:", ports.Base), listen: fmt.Sprint("127.0.0.1:", ports.Base+1)}
	clustertest.MustRun(t, append([]string{"node", "init", "--dir", o.dir, "--archive", archive, "--addr", o.addr, "--listen", o.listen}, flags...)...)
	token, err := os.ReadFile(filepath.Join(o.dir, "write.token"))
	check(t, err)
	o.ledger = newLedger(t, cluster.Node{Archive: archive, URL: "http://" + o.listen, Token: strings.TrimSpace(string(token))})
	return o
}

func (o outsider) card() string { return filepath.Join(o.dir, "card.json") }

func (o outsider) vouchForNewCharter(t *testing.T) {
	t.Helper()
	clustertest.Eventually(t, "it waits for its operator", func() bool { return strings.Contains(clustertest.TextAt(o.node.URL+"/readyz"), "another charter") })
	clustertest.MustRun(t, "vouch", "--dir", o.dir)
}

// serveFolder runs a node until stop is called or the test ends.
func serveFolder(t *testing.T, dir string) (stop func()) {
	var log strings.Builder
	cmd := exec.Command(clustertest.Binary(t), "serve", "--dir", dir)
	cmd.Stderr = &log
	check(t, cmd.Start())
	stop = func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() }
	t.Cleanup(func() {
		if stop(); t.Failed() {
			t.Logf("log of %s:\n%s", dir, &log)
		}
	})
	return stop
}

func copyRoster(t *testing.T, from string, to ...string) {
	file, err := os.ReadFile(filepath.Join(from, config.RosterFile))
	check(t, err)
	for _, dir := range to {
		check(t, os.WriteFile(filepath.Join(dir, config.RosterFile), file, 0o600))
	}
}

// copySteward returns another folder with the cluster's steward key and roster file.
func copySteward(t *testing.T, c *clustertest.Cluster) string {
	dir := t.TempDir()
	key, err := os.ReadFile(filepath.Join(c.Dir, "steward.key"))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "steward.key"), key, 0o600))
	copyRoster(t, c.Dir, dir)
	return dir
}

// wantComplete waits until a search at url is complete, and has a record of each archive.
func wantComplete(t *testing.T, url string, archives ...string) {
	t.Helper()
	clustertest.Eventually(t, fmt.Sprint(url, " finds ", archives), func() bool {
		page := clustertest.TextAt(url + "/search?q=erosion")
		found := strings.Contains(page, `"status":"complete"`)
		for _, archive := range archives {
			found = found && strings.Contains(page, `"collection":"`+archive+`"`)
		}
		return found
	})
}

func TestTwoStewardsStepsUnderOneNumberAreMerged(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	c.Settle()
	rival, x, y := copySteward(t, c), newOutsider(t, "x"), newOutsider(t, "y")
	c.Stop(0)
	clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, x.card(), "--url", c.Nodes[1].URL)
	c.Pause(1)
	c.Pause(2)
	c.Launch(0)
	clustertest.Eventually(t, "the node serves its roster", func() bool { return strings.Contains(clustertest.TextAt(c.Nodes[0].URL+"/roster"), "BEGIN") })
	wantFailure(t, exitFailure, "is not yet known", "steward", "admit", "--dir", rival, y.card(), "--url", c.Nodes[0].URL, "--wait", "0s")
	copyRoster(t, c.Dir, x.dir)
	copyRoster(t, rival, y.dir)
	serveFolder(t, x.dir)
	serveFolder(t, y.dir)
	c.Resume(1)
	c.Resume(2)

	x.write("r", 1)
	y.write("r", 1)
	for _, url := range []string{c.Nodes[0].URL, c.Nodes[1].URL, c.Nodes[2].URL, x.node.URL, y.node.URL} {
		wantComplete(t, url, "x", "y")
	}
	for _, dir := range []string{c.Dir, rival} {
		if out := clustertest.MustRun(t, "steward", "submit", "--dir", dir, "--url", c.Nodes[0].URL); !strings.Contains(out, "Roster 3 is settled") {
			t.Errorf("submit printed %q", out)
		}
	}
	status, metrics := clustertest.MustRun(t, "status", "--url", c.Nodes[0].URL), clustertest.TextAt(c.Nodes[0].URL+"/metrics")
	if !strings.Contains(status, "forks merged: 1") || !strings.Contains(metrics, "tidewater_roster_forks_merged 1") {
		t.Errorf("the fork does not show in the metrics, or in:\n%s", status)
	}
}

func TestRemovingALostMemberFreesAStuckAdmission(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 2)
	l, x, url := newLedger(t, c.Nodes[0]), newOutsider(t, "x"), c.Nodes[0].URL
	l.write("r", 2)
	c.Kill(1)
	wantFailure(t, exitFailure, "remove those that are gone for good", "steward", "admit", "--dir", c.Dir, x.card(), "--url", url, "--wait", "0s")
	copyRoster(t, c.Dir, x.dir)
	serveFolder(t, x.dir)
	c.Stop(0)
	c.Launch(0)
	l.waitsFor("a0001")

	// The lost member may have been alone in knowing of a write, so the two that are starting need their operators.
	wantFailure(t, exitFailure, "are ready", "steward", "remove", "--dir", c.Dir, "a0001", "--url", url, "--wait", "0s")
	for dir, l := range map[string]*ledger{c.Folder(0): l, x.dir: x.ledger} {
		l.waitsFor("nobody can confirm")
		clustertest.MustRun(t, "vouch", "--dir", dir)
	}
	clustertest.MustRun(t, "steward", "submit", "--dir", c.Dir, "--url", url)
	x.write("r", 1)
	wantComplete(t, url, "a0000", "x")
	l.verify("the removal")
	clustertest.MustRun(t, "steward", "reset-witnesses", "--dir", c.Dir, "x", "--url", url)
}

func TestNodesMoveToANewCharterWithTheirKeysAndRecords(t *testing.T) {
	t.Parallel()
	x, y, lost := newOutsider(t, "x"), newOutsider(t, "y"), newOutsider(t, "lost")
	found := func(cards ...string) string {
		dir := t.TempDir()
		clustertest.MustRun(t, "steward", "init", "--dir", dir)
		clustertest.MustRun(t, append([]string{"steward", "found", "--dir", dir, "--name", "Bay"}, cards...)...)
		copyRoster(t, dir, x.dir, y.dir, lost.dir)
		return dir
	}
	steward := found(lost.card(), x.card(), y.card())
	stops := []func(){serveFolder(t, x.dir), serveFolder(t, y.dir), serveFolder(t, lost.dir)}
	x.write("r", 2)
	y.write("r", 2)
	clustertest.MustRun(t, "steward", "reset-witnesses", "--dir", steward, "y", "--url", x.node.URL)
	y.write("s", 2)
	for _, stop := range stops {
		stop()
	}

	found(y.card(), x.card())
	for _, o := range []outsider{x, y} {
		wantFailure(t, exitFailure, `delete the file "roster"`, "serve", "--dir", o.dir)
		check(t, os.Remove(filepath.Join(o.dir, "roster")))
		serveFolder(t, o.dir)
	}
	x.vouchForNewCharter(t)
	y.vouchForNewCharter(t)
	for _, o := range []outsider{x, y} {
		o.write("t", 1)
		wantComplete(t, o.node.URL, "x", "y")
		o.verify("a new charter")
	}
}

func TestANewStewardTakesOverFromALeakedKey(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	l, url := newLedger(t, c.Nodes[2]), c.Nodes[0].URL
	l.write("r", 2)
	c.Settle()
	thief, successor := copySteward(t, c), t.TempDir()
	clustertest.MustRun(t, "steward", "remove", "--dir", thief, "a0002", "--url", url)

	clustertest.MustRun(t, "steward", "init", "--dir", successor)
	copyRoster(t, c.Dir, successor)
	clustertest.MustRun(t, "steward", "set-stewards", "--dir", successor)
	for i := range c.Nodes {
		copyRoster(t, successor, c.Folder(i))
		c.Stop(i)
		c.Launch(i)
	}
	c.Up()
	wantComplete(t, url, "a0002")
	l.write("s", 1)
	l.verify("the takeover")
	if r := clustertest.Run(t, "steward", "remove", "--dir", thief, "a0001", "--url", url); r.Code != exitFailure {
		t.Errorf("the old key: %+v", r)
	}

	// A steward's own key hands over through the network.
	next := t.TempDir()
	fields := strings.Fields(clustertest.MustRun(t, "steward", "init", "--dir", next))
	clustertest.MustRun(t, "steward", "set-stewards", "--dir", successor, fields[len(fields)-1], "--url", url)
	copyRoster(t, successor, next)
	clustertest.MustRun(t, "steward", "set-stewards", "--dir", next, "--url", url)
	wantFailure(t, exitFailure, "not signed by a steward", "steward", "remove", "--dir", successor, "a0001", "--url", url)
}

func TestAnOldBackupUnderANewKeyWaitsForAcceptLoss(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	l, url, backup := newLedger(t, c.Nodes[2]), c.Nodes[0].URL, filepath.Join(t.TempDir(), "backup")
	l.write("r", 2)
	clustertest.MustRun(t, "backup", "--dir", c.Folder(2), "--to", backup)
	l.delete("r0")
	c.Stop(2)
	anew := newOutsider(t, "a0002")
	clustertest.MustRun(t, "steward", "remove", "--dir", c.Dir, "a0002", "--url", url)
	clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, anew.card(), "--url", url)
	copyRoster(t, c.Dir, anew.dir)
	clustertest.MustRun(t, "restore", "--dir", anew.dir, "--from", backup)
	stop := serveFolder(t, anew.dir)
	anew.waitsFor("another key")
	stop()
	clustertest.MustRun(t, "accept-loss", "--dir", anew.dir)
	serveFolder(t, anew.dir)
	anew.write("s", 1)
	wantComplete(t, url, "a0002")
}

func TestTheCopyThatWasLeftBehindExitsWhileTheMovedNodeIsDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 2)
	old, place, url := newOutsider(t, "x"), newOutsider(t, "unused"), c.Nodes[0].URL
	clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, old.card(), "--url", url)
	copyRoster(t, c.Dir, old.dir)
	stop := serveFolder(t, old.dir)
	old.write("r", 1)
	stop()

	dir := filepath.Join(t.TempDir(), "x")
	check(t, os.CopyFS(dir, os.DirFS(old.dir)))
	relisten(t, dir, old.addr, place.addr, old.listen, place.listen)
	clustertest.MustRun(t, "steward", "move", "--dir", c.Dir, "x", place.addr, "--url", url)
	stop = serveFolder(t, dir)
	newLedger(t, cluster.Node{Archive: "x", URL: place.node.URL, Token: old.node.Token}).write("s", 1)
	stop()

	wantFailure(t, exitFailure, "left behind", "serve", "--dir", old.dir)
}

func TestTheMachineLeftBehindByAMoveStopsNobody(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 2)
	old, place, url := newOutsider(t, "x"), newOutsider(t, "unused"), c.Nodes[0].URL
	clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, old.card(), "--url", url)
	copyRoster(t, c.Dir, old.dir)
	stop := serveFolder(t, old.dir)
	old.write("r", 1)
	stop()

	// copyTo copies the folder as it is now, to listen at another outsider's ports.
	copyTo := func(at outsider) string {
		dir := filepath.Join(t.TempDir(), "x")
		check(t, os.CopyFS(dir, os.DirFS(old.dir)))
		relisten(t, dir, old.addr, at.addr, old.listen, at.listen)
		return dir
	}
	beside, moved := copyTo(newOutsider(t, "unused")), newLedger(t, cluster.Node{Archive: "x", URL: place.node.URL, Token: old.node.Token})
	clustertest.MustRun(t, "steward", "move", "--dir", c.Dir, "x", place.addr, "--url", url)
	serveFolder(t, copyTo(place))
	clustertest.Eventually(t, "the moved node is ready", func() bool { return moved.node.Ready(t.Context()) == nil })

	// The old folder lacks no write, and knows nothing of the move.
	wantFailure(t, exitFailure, "already running at "+place.addr, "serve", "--dir", old.dir)
	copyRoster(t, c.Dir, beside)
	wantFailure(t, exitFailure, "already running at "+place.addr, "serve", "--dir", beside)
	moved.write("s", 1)
	moved.write("t", 1)
	wantComplete(t, url, "x")
	moved.verify("the old machine's start")
}

func TestACopyCannotTakeTheMirrorFromARunningNode(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 2, Mirrors: true})
	c.Up()
	l, copied := newLedger(t, c.Nodes[0]), newOutsider(t, "unused")
	l.write("r", 2)
	c.Stop(0)
	dir := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(dir, os.DirFS(c.Folder(0))))
	relisten(t, dir, strings.TrimPrefix(c.Nodes[0].URL, "http://"), copied.listen, c.Nodes[0].PeerAddr, copied.addr)
	c.Up()
	clustertest.Eventually(t, "the mirror serves the node again", func() bool { // both can be ready before that
		return strings.Contains(clustertest.TextAt(l.node.URL+"/metrics"), "\ntidewater_mirror_connected 1\n")
	})
	serveFolder(t, dir)
	copied.waitsFor("serving another process")
	check(t, l.tryWrite("s", 1))
	l.verify("the copy's start")
}

// relisten replaces addresses in a node's settings, given in pairs of old and new.
func relisten(t *testing.T, dir string, pairs ...string) {
	path := filepath.Join(dir, "tidewater.toml")
	settings, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, []byte(strings.NewReplacer(pairs...).Replace(string(settings))), 0o600))
}
