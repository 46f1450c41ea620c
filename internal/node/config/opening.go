package config

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// NoteOpening shows other processes, until done is called, that the node in dir has yet to open its data.
// It locks the folder itself, which needs no room on the disk and ends with the process.
func NoteOpening(dir string) (done func()) {
	done, _ = lockFolder(dir, unix.LOCK_EX)
	return done
}

// Opening reports whether a process is between NoteOpening and its done.
func Opening(dir string) bool {
	unlock, err := lockFolder(dir, unix.LOCK_SH)
	unlock()
	return errors.Is(err, unix.EWOULDBLOCK)
}

func lockFolder(dir string, how int) (unlock func(), err error) {
	folder, err := os.Open(dir)
	if err != nil {
		return func() {}, err
	}
	return func() { _ = folder.Close() }, unix.Flock(int(folder.Fd()), how|unix.LOCK_NB)
}
