package command

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/node/config"
	"tidewater/internal/node/steward"
)

// draftFolder is where fillOnce has a folder's files made. It lies inside, since the folder may be a mount, or its parent another user's.
const draftFolder = ".draft"

// fillPatience is how long fillOnce waits for another command in the same folder.
const fillPatience = 30 * time.Second

// filling is how far earlier calls of fillOnce have come.
type filling int

const (
	unfilled filling = iota
	drafted
	filled
)

func fillingOf(dir, last string) filling {
	switch {
	case !isAbsent(filepath.Join(dir, last)):
		return filled
	case !isAbsent(filepath.Join(dir, draftFolder, last)):
		return drafted
	}
	return unfilled
}

// fillOnce puts the files that create makes into dir, unless that has the one named last, which it puts there last.
// After a crash at any point, the next call leaves the files of just one call of create. It overwrites none but a card.
// Calls for one folder take turns.
func fillOnce(dir, last string, create func(draft string) error) (found filling, _ error) {
	if found = fillingOf(dir, last); found == filled { // its node may hold the lock
		return found, nil
	}
	draft, isNew := filepath.Join(dir, draftFolder), isAbsent(dir)
	if err := vfs.MakeDir(dir); err != nil {
		return found, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), fillPatience)
	defer cancel()
	err := steward.InTurn(ctx, dir, func() error {
		if found = fillingOf(dir, last); found == filled {
			return nil
		}
		if found == unfilled {
			if err := makeDraft(draft, create); err != nil {
				if _ = os.RemoveAll(draft); isNew {
					_ = os.Remove(dir)
				}
				return err
			}
		}
		return moveDraft(draft, last)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("another command is using %s: let it end, and run this again", dir)
	}
	return found, err
}

// moveDraft moves a whole draft's files into its parent.
func moveDraft(draft, last string) error {
	dir := filepath.Dir(draft)
	files, err := draftFiles(draft)
	move := func(name string) {
		if err == nil {
			err = errors.Join(os.Rename(filepath.Join(draft, name), filepath.Join(dir, name)), vfs.OS(dir).SyncDir("."))
		}
	}
	for _, f := range files {
		if f.Name() != last {
			move(f.Name())
		}
	}
	if move(last); err != nil {
		return err
	}
	return os.Remove(draft)
}

// makeDraft gives the draft its name only once it is whole.
func makeDraft(draft string, create func(string) error) error {
	dir, partial := filepath.Dir(draft), draft+vfs.DraftSuffix
	defer os.RemoveAll(partial)
	if err := errors.Join(os.RemoveAll(draft), os.RemoveAll(partial), vfs.MakeDir(partial)); err != nil {
		return err
	}
	if err := create(partial); err != nil {
		return err
	}
	if _, err := draftFiles(partial); err != nil {
		return err
	}
	return errors.Join(os.Rename(partial, draft), vfs.OS(dir).SyncDir("."))
}

// draftFiles lists a draft, and fails if one of its files would replace any but a card, or the folder is another kind of machine's.
func draftFiles(draft string) ([]os.DirEntry, error) {
	files, err := os.ReadDir(draft)
	for _, f := range files {
		if err := config.CheckKind(filepath.Dir(draft), f.Name()); err != nil {
			return nil, err
		}
		if path := filepath.Join(filepath.Dir(draft), f.Name()); !isAbsent(path) && f.Name() != steward.CardFile {
			return nil, fmt.Errorf("%s exists already, and is never overwritten: give another --dir", path)
		}
	}
	return files, err
}

// finalFolder returns the folder in which the files of dir will be, since that may be a draft.
func finalFolder(dir string) string {
	if filepath.Base(dir) == draftFolder+vfs.DraftSuffix {
		return filepath.Dir(dir)
	}
	return dir
}

// initFolder is fillOnce for an init command, which refuses a folder that is whole. It returns the folder's key.
func initFolder(dir, keyFile, settingsFile string, out io.Writer, create func(draft string) error) (config.PublicKey, error) {
	settings := filepath.Join(dir, settingsFile)
	switch found, err := fillOnce(dir, settingsFile, create); {
	case err != nil:
		return config.PublicKey{}, err
	case found == filled:
		return config.PublicKey{}, fmt.Errorf("%s exists already, and is never overwritten", settings)
	case found == drafted:
		fmt.Fprintf(out, "Finished an init that was cut short. Its flags count, and not this one's: see %s.\n", settings)
	}
	key, err := config.ReadKey(filepath.Join(dir, keyFile))
	if err != nil {
		return config.PublicKey{}, err
	}
	return config.PublicKey(key.Public().(ed25519.PublicKey)), nil
}
