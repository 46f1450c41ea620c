package command

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"
)

// A draft is the next content of a file, and lies beside it. Its writer keeps it locked, so one that is not was left by a killed process.

// draftSuffix matches what a draft adds to the name of its file.
var draftSuffix = regexp.MustCompile(`^\.tw-[A-Z2-7]{8}\.part$`)

// createDraft returns a new draft of a file, which is locked until it is closed.
func createDraft(path string, mode fs.FileMode) (*os.File, error) {
	f, err := os.OpenFile(fmt.Sprintf("%s.tw-%.8s.part", path, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return nil, err
	}
	taken := errors.Is(unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) // on a disk that has no locks, no draft is removed
	if _, err := os.Lstat(f.Name()); taken || errors.Is(err, fs.ErrNotExist) {               // another process came before the lock
		_ = f.Close()
		return createDraft(path, mode)
	}
	return f, nil
}

// removeAbandonedDrafts removes those drafts of a file that nobody is writing. It passes over any that it cannot, such as another user's.
func removeAbandonedDrafts(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		suffix, ours := strings.CutPrefix(entry.Name(), filepath.Base(path))
		if !ours || !draftSuffix.MatchString(suffix) || !entry.Type().IsRegular() {
			continue
		}
		if f, err := os.OpenFile(path+suffix, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0); err == nil {
			if unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
				_ = os.Remove(f.Name())
			}
			_ = f.Close()
		}
	}
}
