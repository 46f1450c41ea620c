package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
)

// LockFile is locked by the process that runs in a node's folder. The kernel
// names the holder of such a lock and drops it with the process, so unlike the
// pid file it is never stale, and a copy of the folder does not inherit it.
const LockFile = "lock"

// ErrClaimed reports a folder that another process has.
var ErrClaimed = errors.New("a node is already running")

func errClaimedBy(pid int, dir string) error {
	return fmt.Errorf("%w in %s as process %d: stop it first", ErrClaimed, dir, pid)
}

// ownClaims has the names of the locks that this process holds. The kernel does not show a process its own, and drops
// one as soon as that process closes any descriptor of the file.
var ownClaims sync.Map

func nameOfLock(dir string) string {
	device, inode := LockName(dir)
	return device + inode
}

func isOwnClaim(dir string) bool {
	name := nameOfLock(dir)
	_, own := ownClaims.Load(name)
	return own && name != ""
}

// Claim takes a node's folder for this process and writes its pid file. It
// fails if another process has the folder, or its data.
func Claim(dir string) (release func(), err error) { return claim(dir, os.OpenFile) }

func claim(dir string, openToWrite func(string, int, fs.FileMode) (*os.File, error)) (release func(), err error) {
	if isOwnClaim(dir) {
		return nil, errClaimedBy(os.Getpid(), dir)
	}
	kind := int16(unix.F_WRLCK)
	lock, err := openToWrite(filepath.Join(dir, LockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if isReadOnlyShelf(dir, err) {
		kind = unix.F_RDLCK
		lock, err = os.Open(filepath.Join(dir, LockFile))
	}
	if err != nil {
		return nil, fmt.Errorf("lock the node's folder: %w", err)
	}
	pidFile := filepath.Join(dir, PidFile)
	err = lockAlone(lock, kind, dir)
	releaseData := func() {}
	if err == nil {
		releaseData, err = ClaimData(dir)
	}
	if err == nil {
		reserve := vfs.NewReserve(vfs.OS(filepath.Join(dir, DataDir)), datadir.ReserveFile)
		err = reserve.Insist(0, func() error { return os.WriteFile(pidFile+".new", fmt.Appendln(nil, os.Getpid()), 0o644) })
	}
	if err == nil {
		err = os.Rename(pidFile+".new", pidFile)
	}
	if vfs.NoRoom(err) || isReadOnlyShelf(dir, err) { // the lock names its holder too
		_, err = os.Remove(pidFile), nil
	}
	if err != nil {
		releaseData()
		_ = lock.Close()
		return nil, err
	}
	name := nameOfLock(dir)
	ownClaims.Store(name, nil)
	return func() {
		defer ownClaims.Delete(name)
		_ = os.Remove(pidFile)
		releaseData()
		_ = lock.Close()
	}, nil
}

// isReadOnlyShelf holds if a write failed since a shelf's disk takes none. Unlike a node, a shelf can still serve what it has.
func isReadOnlyShelf(dir string, err error) bool {
	return errors.Is(err, unix.EROFS) && unix.Access(filepath.Join(dir, ShelfKeyFile), unix.F_OK) == nil
}

// lockAlone fails if another process has any lock on the file. One that is open only for reading takes only a shared lock,
// and then looks for others: of two such processes, at least the later sees the earlier.
func lockAlone(lock *os.File, kind int16, dir string) error {
	err := unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind})
	if isHeld := errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES); !isHeld && (err != nil || kind == unix.F_WRLCK) {
		return err
	}
	if pid, unknown := holder(lock, dir); err != nil || pid != 0 || unknown != nil {
		return errClaimedBy(pid, dir)
	}
	return nil
}

// ClaimData is the part of Claim that takes the data, if there is any. LockFile cannot stand for that: it may have been
// removed, and the data or its store may be a link that a copy of the folder shares. Where a folder cannot be locked, only LockFile guards it.
func ClaimData(dir string) (release func(), err error) {
	data := filepath.Join(dir, DataDir)
	releaseData, dataErr := lockFolder(data, unix.LOCK_EX)
	releaseStore, storeErr := lockFolder(filepath.Join(data, datadir.StoreDir), unix.LOCK_EX)
	if errors.Is(errors.Join(dataErr, storeErr), unix.EWOULDBLOCK) {
		err = fmt.Errorf("%w on %s, perhaps from another folder: stop it first", ErrClaimed, data)
	}
	return func() { releaseStore(); releaseData() }, err
}

// LockSettings keeps two commands from changing the settings in a folder at once. It waits a little for another.
func LockSettings(dir string) (unlock func(), err error) {
	const tries, pause = 500, 10 * time.Millisecond
	for range tries {
		if unlock, err = lockFolder(KeyPath(dir), unix.LOCK_EX); !errors.Is(err, unix.EWOULDBLOCK) {
			return unlock, nil
		}
		time.Sleep(pause)
	}
	return nil, fmt.Errorf("another command is changing the settings in %s", dir)
}

// LockName returns the device and the inode of a claimed folder's lock, which tell it from that of a copy.
// Both are "" if the folder has none.
func LockName(dir string) (device, inode string) {
	var stat unix.Stat_t
	if unix.Stat(filepath.Join(dir, LockFile), &stat) != nil {
		return "", ""
	}
	return fmt.Sprint(stat.Dev, ":"), fmt.Sprint(stat.Ino)
}

// Running returns the process that has claimed a node's folder, or 0.
func Running(dir string) (pid int, err error) {
	if isOwnClaim(dir) {
		return os.Getpid(), nil
	}
	lock, err := os.Open(filepath.Join(dir, LockFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	return holder(lock, dir)
}

// Owner returns the user who owns the first of some files in a node's folder that exists.
func Owner(dir string, files ...string) (uid uint32, known bool) {
	var stat unix.Stat_t
	known = slices.ContainsFunc(files, func(name string) bool { return unix.Stat(filepath.Join(dir, name), &stat) == nil })
	return stat.Uid, known
}

func holder(lock *os.File, dir string) (pid int, err error) {
	query := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(lock.Fd(), unix.F_GETLK, &query); err != nil || query.Type == unix.F_UNLCK {
		return 0, err
	}
	if query.Pid <= 0 {
		return 0, fmt.Errorf("%s is in use from another machine or container", dir)
	}
	return int(query.Pid), nil
}
