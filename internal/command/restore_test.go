package command

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/clustertest"
)

// watchedFS calls step before each change to a name, and each sync of a folder.
type watchedFS struct {
	vfs.FS
	step func()
}

func (w watchedFS) Create(name string) (vfs.File, error) { w.step(); return w.FS.Create(name) }
func (w watchedFS) Rename(from, to string) error         { w.step(); return w.FS.Rename(from, to) }
func (w watchedFS) Remove(name string) error             { w.step(); return w.FS.Remove(name) }
func (w watchedFS) SyncDir(dir string) error             { w.step(); return w.FS.SyncDir(dir) }

// mountedData is a node's folder in which data is a mount point, which no rename can move or cross.
type mountedData struct{ vfs.FS }

func (m mountedData) Rename(from, to string) error {
	if strings.HasPrefix(from+"/", config.DataDir+"/") {
		return syscall.EXDEV
	}
	return m.FS.Rename(from, to)
}

func TestRestoreMayBeKilledAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, data := range []string{"folder", "link", "mount point"} {
		t.Run(data, func(t *testing.T) { killRestoreAtEachStep(t, data) })
	}
}

func killRestoreAtEachStep(t *testing.T, kind string) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	l, dir, saved := newLedger(t, c.Nodes[0]), c.Folder(0), filepath.Join(t.TempDir(), "saved")
	l.write("early", 3)
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", saved)
	l.write("late", 3)
	c.Stop(0)
	check(t, os.Truncate(filepath.Join(dir, config.DataDir, datadir.ReserveFile), 1)) // which is slow to copy
	lastWrite := func(data string) uint64 {
		seq, err := store.Verify(vfs.OS(filepath.Join(data, datadir.StoreDir)))
		check(t, err)
		return seq
	}
	before, after := lastWrite(filepath.Join(dir, config.DataDir)), lastWrite(saved)

	data := filepath.Join(dir, config.DataDir)
	if kind == "link" {
		check(t, errors.Join(os.Rename(data, filepath.Join(dir, "disk")), os.Symlink("disk", data)))
	}
	check(t, os.Mkdir(filepath.Join(data, "lost+found"), 0o700))

	var killed []string
	unwatched := func(path string) vfs.FS {
		if kind == "mount point" {
			return mountedData{vfs.OS(path)}
		}
		return vfs.OS(path)
	}
	disk := func(path string) vfs.FS {
		return watchedFS{unwatched(path), func() { killed = append(killed, clustertest.CopyOfFolder(t, dir)) }}
	}
	_, err := restoreData(t.Context(), disk, restoreOptions{dir: dir, from: saved}, c.Nodes[0].Archive, io.Discard)
	check(t, err)
	if _, err := os.Stat(filepath.Join(data, "lost+found")); (err == nil) != (kind != "folder") || lastWrite(data) != after {
		t.Fatalf("the data ends at write %d of %d, and the folder that was there: %v", lastWrite(data), after, err)
	}
	if info, err := os.Stat(filepath.Join(data, "reserve")); err != nil || info.Size() == 0 {
		t.Errorf("the restored data has no reserve: %v", err)
	}
	if left, err := leftByRestores(dir); len(left) != 1 || err != nil {
		t.Errorf("a purge would name %v: %v", left, err)
	}
	for step, dir := range killed {
		// A start claims the folder as accept-loss does.
		accepted := clustertest.CopyOfFolder(t, dir)
		check(t, runAcceptLoss(accepted, false, false, io.Discard))
		if seq := lastWrite(filepath.Join(accepted, config.DataDir)); seq != before && seq != after {
			t.Errorf("step %d: the data ends at write %d, which is neither %d nor %d", step, seq, before, after)
		}
		release, err := claim(dir)
		check(t, err)
		_, err = restoreData(t.Context(), unwatched, restoreOptions{dir: dir, from: saved}, c.Nodes[0].Archive, io.Discard)
		check(t, err)
		release()
		attempts, _ := foldersNamed(dir, "data-rest*")
		former, _ := foldersNamed(dir, "data"+formerMark+"*")
		if lastWrite(filepath.Join(dir, config.DataDir)) != after || len(attempts) > 0 ||
			!slices.ContainsFunc(former, func(name string) bool { return lastWrite(filepath.Join(dir, name)) == before }) {
			t.Errorf("step %d: a second restore left %v and %v", step, attempts, former)
		}
	}
}

// The node's copy from its mirror is cut short while it is being put in place, and then the mirror is lost.
func TestACopyThatWasCutShortIsFinishedWithoutTheMirror(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"serve", "accept-loss", "export"} {
		t.Run(next, func(t *testing.T) {
			t.Parallel()
			c := clustertest.New(t, cluster.Spec{Nodes: 1})
			c.Up()
			l, data := newLedger(t, c.Nodes[0]), dataOf(c.Folder(0))
			l.write("r", 3)
			c.Stop(0)
			names, err := data.List(datadir.StoreDir)
			check(t, err)
			staged := map[string]store.Digest{}
			for _, name := range names {
				check(t, data.Rename("store/"+name, "store/incoming-"+name))
				staged["store/"+name] = store.Digest{}
			}
			check(t, data.Remove(datadir.HistoryFile))
			check(t, vfs.SaveCBOR(data, datadir.SwapFile, datadir.SwapFormat, map[string]any{"Staged": staged}))
			if next != "serve" {
				clustertest.MustRun(t, next, "--dir", c.Folder(0))
			}
			c.Up()
			l.verify(fmt.Sprint("going on with ", next))
		})
	}
}

// Only the mark could tell that the node's last commit was acknowledged, and not cut short by a crash.
func TestWithoutAMarkADamagedNodeIsNotRepairedFromAnOlderMirror(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 1, Mirrors: true})
	c.Up()
	l, mirrorData := newLedger(t, c.Nodes[0]), filepath.Join(c.Folder(c.MirrorOf(0)), config.DataDir)
	l.write("early", 1)
	c.Pause(c.MirrorOf(0))
	old := clustertest.CopyOfFolder(t, mirrorData)
	c.Resume(c.MirrorOf(0))
	l.write("late", 1)
	c.Stop(0)
	c.Stop(c.MirrorOf(0))
	check(t, errors.Join(os.RemoveAll(mirrorData), os.CopyFS(mirrorData, os.DirFS(old)), os.Remove(filepath.Join(c.Folder(0), "mark"))))
	check(t, os.WriteFile(filepath.Join(c.Folder(0), config.DataDir, datadir.StoreDir, "catalogue"), []byte("damaged"), 0o600))
	removeSpares(t, c.Folder(0))
	c.Launch(c.MirrorOf(0))
	c.Launch(0)
	l.waitsFor("neither was changed")
}

func TestRestoreAndPurgeLeaveTheOperatorsFoldersAlone(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	dir := c.Folder(0)
	in := func(name string) string { return filepath.Join(dir, name) }
	newLedger(t, c.Nodes[0]).write("r", 3)
	backups := []string{"data-restored", "data-restoring", "datasets"}
	for _, name := range append(backups, "data-restoring-7") {
		clustertest.MustRun(t, "backup", "--dir", dir, "--to", in(name))
	}
	c.Stop(0)
	wantFailure(t, exitFailure, "Give it another name", "restore", "--dir", dir, "--from", in("data-restoring-7"))
	check(t, os.Rename(in("data-restoring-7"), in("fetched")))

	check(t, os.Rename(in(config.DataDir), in("data-until-1")))
	check(t, os.Symlink("data-until-1", in(config.DataDir)))
	clustertest.MustRun(t, "purge", "--dir", dir)

	for _, name := range append(backups, "fetched") {
		clustertest.MustRun(t, "restore", "--dir", dir, "--from", in(name))
	}
}

func TestARestoreThatCannotSetTheFormerDataAsideChangesNothing(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	dir, saved := c.Folder(0), filepath.Join(t.TempDir(), "saved")
	data := filepath.Join(dir, config.DataDir)
	c.Stop(0)
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", saved)
	check(t, errors.Join(os.Rename(data, filepath.Join(dir, "disk")), os.Symlink("disk", data)))
	check(t, os.Symlink(leavingDir, filepath.Join(data, leavingDir))) // a loop, so the folder cannot be made, as with no inode left
	wantFailure(t, exitFailure, "nothing was changed", "restore", "--dir", dir, "--from", saved)
	check(t, finishRestore(dir))
}
