package command

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestACommandWaitsForTheNodeThatIsEnding(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	cmd := exec.Command(clustertest.Binary(t), "accept-loss", "--dir", c.Folder(0))
	stderr, err := cmd.StderrPipe()
	check(t, err)
	check(t, cmd.Start())
	if line, _ := bufio.NewReader(stderr).ReadString('\n'); !strings.HasPrefix(line, "Waiting") {
		t.Errorf("said %q", line)
	}
	c.Kill(0)
	check(t, cmd.Wait())
}

func TestRootDoesNotRepairAnotherUsersNode(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	t.Parallel()
	dir := clustertest.New(t, cluster.Spec{Nodes: 1}).Folder(0)
	if err := os.Chown(dir, 4321, 4321); err != nil {
		t.Skip(err)
	}
	wantFailure(t, exitFailure, "sudo -u '#4321'", "accept-loss", "--dir", dir)
	wantFailure(t, exitFailure, "sudo -u '#4321'", "restore", "--dir", dir, "--from", t.TempDir())
	lock := filepath.Join(dir, "lock") // whose owner has run the node
	check(t, errors.Join(os.WriteFile(lock, nil, 0o600), os.Chown(lock, 4321, 4321)))
	wantFailure(t, exitFailure, "sudo -u '#4321'", "serve", "--dir", dir)
}

func TestRootIsFirstToRunANodeOnlyIfItMadeThatNode(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	for _, dir := range []string{c.Folder(0), c.Folder(c.MirrorOf(0))} {
		key := config.KeyPath(dir)
		if err := errors.Join(os.Chown(dir, 4321, 4321), os.Chown(key, 4321, 4321)); err != nil {
			t.Skip(err)
		}
		before := filesIn(t, dir)
		wantFailure(t, exitFailure, "sudo -u '#4321'", "forward", "--dir", dir, "--to", "http://"+c.Nodes[0].PeerAddr, "--token", "another", "--retry-for", "0s")
		if t.Failed() { // serve would never end
			return
		}
		wantFailure(t, exitFailure, "sudo -u '#4321'", "serve", "--dir", dir)
		if after := filesIn(t, dir); len(after) != len(before) {
			t.Errorf("root has left %d files", len(after)-len(before))
		}
		check(t, os.Chown(key, 0, 0)) // as in a container, on a volume with another owner
	}
	c.Up()
}

func TestDataThatIsInUseIsNotRepairedThroughAnotherLock(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	l, dir, other, backup := newLedger(t, c.Nodes[0]), c.Folder(0), filepath.Join(t.TempDir(), "copy"), filepath.Join(t.TempDir(), "backup")
	l.write("early", 1)
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", backup)
	check(t, os.Mkdir(other, 0o700))
	for _, name := range []string{config.SettingsFile, config.KeyFile, config.RosterFile, "mark"} {
		content, err := os.ReadFile(filepath.Join(dir, name))
		check(t, errors.Join(err, os.WriteFile(filepath.Join(other, name), content, 0o600)))
	}
	check(t, os.Symlink(filepath.Join(dir, config.DataDir), filepath.Join(other, config.DataDir)))
	lock, aside := filepath.Join(dir, config.LockFile), filepath.Join(dir, "aside")
	check(t, os.Rename(lock, aside))
	t.Cleanup(func() { _ = os.Rename(aside, lock) }) // by which the cluster finds its node

	for _, folder := range []string{other, dir} {
		wantFailure(t, exitFailure, "already running", "restore", "--dir", folder, "--from", backup)
		wantFailure(t, exitFailure, "already running", "accept-loss", "--dir", folder)
		clustertest.MustRun(t, "purge", "--dir", folder)
	}
	check(t, os.Rename(aside, lock))
	l.write("late", 1)
	c.Stop(0)
	c.Up()
	l.verify("the purges")

	// A store that is a link is there when its node starts, as this one now was.
	deep := filepath.Join(t.TempDir(), "deep")
	check(t, os.CopyFS(deep, os.DirFS(other)))
	check(t, os.Remove(filepath.Join(deep, config.DataDir)))
	check(t, os.Mkdir(filepath.Join(deep, config.DataDir), 0o700))
	check(t, os.Symlink(filepath.Join(dir, config.DataDir, "store"), filepath.Join(deep, config.DataDir, "store")))
	wantFailure(t, exitFailure, "already running", "accept-loss", "--dir", deep)
}
