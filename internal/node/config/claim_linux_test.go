package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFolderIsClaimedOnAFullDiskWithNoReserve(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink("/dev/full", filepath.Join(dir, PidFile+".new")); err != nil {
		t.Fatal(err)
	}
	release, err := Claim(dir)
	if err != nil {
		t.Fatal(err)
	}
	release()
}

func TestOnlyAShelfIsClaimedOnAReadOnlyDiskAndByOneProcess(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	readOnly := func(string, int, fs.FileMode) (*os.File, error) { return nil, unix.EROFS }
	other, err := os.Create(filepath.Join(dir, LockFile))
	check(err)
	defer other.Close()
	// A lock of an open file meets this process's own as that of another process would.
	lockOther := func(kind int16) error {
		return unix.FcntlFlock(other.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind})
	}
	if _, err := claim(dir, readOnly); !errors.Is(err, unix.EROFS) {
		t.Fatalf("a node's claim gave %v", err)
	}
	check(os.WriteFile(filepath.Join(dir, ShelfKeyFile), nil, 0o600))
	for _, kind := range []int16{unix.F_RDLCK, unix.F_WRLCK} {
		check(lockOther(kind))
		_, readers := claim(dir, readOnly)
		if _, writers := Claim(dir); !errors.Is(readers, ErrClaimed) || !errors.Is(writers, ErrClaimed) {
			t.Errorf("beside a lock of kind %d, claims gave %v and %v", kind, readers, writers)
		}
	}
	check(lockOther(unix.F_UNLCK))
	release, err := claim(dir, readOnly)
	check(err)
	defer release()
	if lockOther(unix.F_WRLCK) == nil {
		t.Error("the shelf holds no lock")
	}
}
