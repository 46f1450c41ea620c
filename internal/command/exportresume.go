package command

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// What an export adds to the name of its output, for the files that it keeps beside that.
const unfinishedSuffix, receiptSuffix = ".tidewater-resume", ".receipt"

// openUnfinished opens the file that gathers an export's pages, and empties it unless the export is to resume.
// It returns nil if another export has it, and this one can do without.
func openUnfinished(path string, resume bool) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if errors.Is(err, fs.ErrPermission) && !resume { // another user's
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	switch err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case err != nil && !resume:
		return nil, f.Close()
	case err != nil:
		err = fmt.Errorf("cannot lock %s, so another export may be using it: %w", path, err)
	case !resume:
		err = f.Truncate(0)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// settleUnfinished removes that file after an export, unless the export failed and could go on from it.
func settleUnfinished(path string, failure error) error {
	if info, err := os.Stat(path); failure != nil && err == nil && info.Size() > 0 {
		return fmt.Errorf("%w. What was fetched is kept in %s: run that export again with --resume to go on, or any without it to start over", failure, path)
	}
	if err := os.Remove(path); failure == nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return failure
}
