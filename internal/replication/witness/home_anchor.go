package witness

import (
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
)

// A folder that was copied or restored reads just like its original. Its files are new ones, though. So the mark names an
// empty file beside it, the anchor, by its vfs.Stat.Birth. Each start, and each write that no witness stores, moves the mark to
// another anchor and then destroys the last. An earlier mark thus names a file that is gone, even if it was written over the
// present one in place. Only a snapshot of the whole disk brings that file back.

// anchorFiles take turns as the anchor. The second is first made once a mark has named the first.
var anchorFiles = [2]string{"original.0", "original.1"}

// lostAnchor names no file. A mark with no anchor takes it when it is found to be a copy, since writing it destroys that evidence.
const lostAnchor = 2

// anchorBytes is the room that the mark has for an anchor's name.
const anchorBytes = 7

// anchorName returns the odd number by which the mark names a file.
func anchorName(home vfs.FS, file string) uint64 {
	return xxh3.HashString(file+home.Stat(file).Birth())>>(64-8*anchorBytes) | 1
}

// findAnchor returns the index of the file with this name, or -1.
func findAnchor(home vfs.FS, name uint64) int {
	return slices.IndexFunc(anchorFiles[:], func(file string) bool { return anchorName(home, file) == name })
}

// makeEmpty durably puts a new, empty file in the place of any other.
func makeEmpty(home vfs.FS, name string) error {
	f, err := home.Create(name)
	if err == nil {
		err = f.Close()
	}
	if err == nil {
		err = home.SyncDir(".")
	}
	return err
}

// anchoring is a mark's state of its anchors. Its lock is held over syncs.
type anchoring struct {
	sync.Mutex
	next  int      // the index of the file that the durable mark does not name
	fresh bool     // that file is durable, and no earlier mark names it
	past  position // the anchor has moved since the mark took this write
}

// secure makes the mark durable with the write at p, which it has taken, and makes every earlier copy of it useless.
// Writes that wait together share the work.
func (m *mark) secure(p position) error {
	m.anchors.Lock()
	defer m.anchors.Unlock()
	if !p.after(m.anchors.past) {
		return nil
	}
	return m.moveAnchorLocked()
}

func (m *mark) moveAnchor() error {
	m.anchors.Lock()
	defer m.anchors.Unlock()
	return m.moveAnchorLocked()
}

func (m *mark) moveAnchorLocked() error {
	a := &m.anchors
	if err := m.freshenAnchor(); err != nil {
		return err
	}
	var written position
	name := anchorName(m.home, anchorFiles[a.next])
	if err := m.update(func(v *markValues) { v.anchor, written = name, v.written }); err != nil {
		return err
	}
	if err := m.sync(); err != nil {
		return err
	}
	a.next, a.fresh = 1-a.next, false
	if err := m.freshenAnchor(); err != nil {
		return err
	}
	a.past = written
	return nil
}

func (m *mark) freshenAnchor() error {
	if a := &m.anchors; !a.fresh {
		if err := makeEmpty(m.home, anchorFiles[a.next]); err != nil {
			return fmt.Errorf("renew %s: %w", anchorFiles[a.next], err)
		}
		a.fresh = true
	}
	return nil
}
