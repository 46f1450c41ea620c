package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/vfs"
)

// A folder that was copied or restored reads just like its original. Its files are new ones, though. So a file here
// holds its own vfs.Birth, and tells whether it is still the file that was written. Only a snapshot of the whole disk keeps that true.

// originalFile lies beside the mark, and holds the Birth of that and the rest of an Origin, a line each. It is made anew at each start and clean
// stop, and at a watch after unwitnessed writes. So an earlier copy that is written over it in place does not match either.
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

// Origin is what originalFile says of a folder. One without that file is taken at its word: it is new, or from an earlier release.
type Origin struct {
	copied    bool   // the folder or its mark is not the one that the node last ran in
	ranAt     string // its address in the roster then
	witnessed bool   // its writes were then witnessed, which today's settings do not tell
}

// ReadOrigin reads a node's folder, and changes nothing.
func ReadOrigin(home vfs.FS) (Origin, error) {
	text, original, err := readOriginal(home, originalFile)
	if errors.Is(err, fs.ErrNotExist) {
		return Origin{}, nil
	}
	markBirth, text, _ := strings.Cut(text, "\n")
	ranAt, witnessed, _ := strings.Cut(text, "\n")
	return Origin{!original || markBirth != home.Birth(markFile), ranAt, witnessed == "true"}, err
}

// LeftBehind is for a folder which has found that a later process has run with its key. It returns an error if the roster has
// moved the node meanwhile: that process then ran from a copy at the new address, and this one must not take its place.
func (o Origin) LeftBehind(self *roster.Member) error {
	if o.copied || o.ranAt == "" || o.ranAt == self.Addr {
		return nil
	}
	return fmt.Errorf("%s has moved from %s to %s and has run there, so this folder is the copy that was left behind: delete it. "+
		"If the node is to run from here after all, stop it there and delete the file %q here", self.Archive, o.ranAt, self.Addr, originalFile)
}

// noteOriginal makes this folder the original. A failure leaves the earlier note, which can only make a start wait.
func (w *Witness) noteOriginal() {
	_ = writeOriginal(w.cfg.Home, originalFile, fmt.Sprintf("%s\n%s\n%t", w.cfg.Home.Birth(markFile), w.ranAt, len(w.witnessing()) > 0))
}
