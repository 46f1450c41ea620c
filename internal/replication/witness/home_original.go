package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
)

// originalFile lies beside the mark. After two blank lines it holds an Origin's ranAt, witnessed, system, a 0 and neverRoams, a line each.
// Commit 3125d45 kept its own Birth and that of the mark in the first two.
const originalFile = "original"

// Origin is what a folder's files say of its past. One that has never run is taken at its word, unless NoteRestore has marked it.
type Origin struct {
	copied     bool   // the folder or its mark is not the one that the node last ran in; see anchor
	ranAt      string // its address in the roster then
	witnessed  bool   // all writes of that process were witnessed, which today's settings do not tell
	system     string // the Config's System then
	neverRoams bool   // that process was of a release after 0.4.0, which does without its witnesses under no setting
}

// ReadOrigin reads a node's folder, and changes nothing. Alone says that its roster has no other member.
func ReadOrigin(home vfs.FS, alone bool) (o Origin, err error) {
	content, err := vfs.ReadFile(home, originalFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return o, err
	}
	var lines [7]string
	copy(lines[:], strings.Split(string(content), "\n"))
	o.ranAt, o.witnessed, o.system, o.neverRoams = lines[2], lines[3] == "true", lines[4], lines[6] == "true"
	v, err := readMark(home)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return o, err
	case v.anchor != 0:
		o.copied = findAnchor(home, v.anchor) < 0
	case home.Stat(anchorFiles[1]) != vfs.Stat{}: // a later mark has named an anchor
		o.copied = true
	case lines[0] != "":
		o.copied = lines[0] != home.Stat(originalFile).Birth() || lines[1] != home.Stat(markFile).Birth()
	case v.incarnation != 0 && (alone || v.unbound != 0): // any other node first asks witnesses, which know if it has been upgraded
		// Nothing tells a folder of an earlier release from its copy. A first start that was cut short leaves no anchor either.
		o.copied = v.passed != 0 || v.written != position{} || v.keyed == 0
	}
	return o, nil
}

// NoteRestore is for a node's folder that is about to get a backup which ends at write seq. A mark that has followed the node's
// writes shows what the backup lacks. Any other shows nothing, so the folder counts as a copy until it has passed a check.
func NoteRestore(home vfs.FS, seq uint64) error {
	v, err := readMark(home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if v.written != (position{}) || v.passed != 0 && seq == 0 {
		return nil
	}
	m, err := openMark(home, true)
	if err != nil {
		return err
	}
	return errors.Join(m.update(func(v *markValues) { v.anchor = lostAnchor }), m.sync(), m.file.close())
}

// LeftBehind is for a folder which has found that a later process has run with its key. It returns an error if the roster has
// moved the node meanwhile: that process then ran from a copy at the new address, and this one must not take its place.
func (o Origin) LeftBehind(self *roster.Member) error {
	if o.copied || o.ranAt == "" || o.ranAt == self.Addr() {
		return nil
	}
	return fmt.Errorf("%s has moved from %s to %s and has run there, so this folder is the copy that was left behind: delete it. "+
		"If the node is to run from here after all, stop it there and delete the file %q here", self.Archive, o.ranAt, self.Addr(), originalFile)
}

// noteOriginal makes this folder the original. A failure leaves the earlier notes, which can only make a start wait.
func (w *Witness) noteOriginal() {
	if w.mark.moveAnchor() == nil {
		_ = vfs.WriteFile(w.cfg.Home, originalFile, fmt.Appendf(nil, "\n\n%s\n%t\n%d\n0\ntrue", w.evidence.ranAt, len(w.pledges.witnessing()) > 0, w.cfg.System))
	}
}
