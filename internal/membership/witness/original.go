package witness

import (
	"errors"
	"io/fs"
	"strings"

	"tidewater/internal/storage/vfs"
)

// A folder that was copied or restored reads just like its original. Its files are new ones, though. So a file here
// holds its own vfs.Birth, and tells whether it is still the file that was written. Only a snapshot of the whole disk keeps that true.

// originalFile lies beside the mark, and holds the Birth of that too. It is made anew at each start and clean stop, so
// an earlier copy that is written over it in place does not match either.
const originalFile = "original"

// writeOriginal atomically writes a file that holds its own Birth on one line, and then text.
func writeOriginal(home vfs.FS, name, text string) error {
	return vfs.Publish(home, name, func(f vfs.File) error {
		_, err := f.Write([]byte(home.Birth(name+vfs.DraftSuffix) + "\n" + text))
		return err
	})
}

// readOriginal returns the text that writeOriginal wrote, and whether the file is no copy.
func readOriginal(home vfs.FS, name string) (text string, original bool, err error) {
	content, err := vfs.ReadFile(home, name)
	birth, text, ok := strings.Cut(string(content), "\n")
	return text, ok && birth == home.Birth(name), err
}

// folderCopied reports whether the folder or its mark is not the one that the node last ran in. A folder that does not
// say is taken at its word: it is new, or from an earlier release.
func folderCopied(home vfs.FS) (bool, error) {
	markBirth, original, err := readOriginal(home, originalFile)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return !original || markBirth != home.Birth(markFile), err
}

// noteOriginal makes this folder the original. A failure leaves the earlier note, which can only make a start wait.
func (w *Witness) noteOriginal() {
	_ = writeOriginal(w.cfg.Home, originalFile, w.cfg.Home.Birth(markFile))
}
