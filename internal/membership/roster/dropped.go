package roster

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"tidewater/internal/base/vfs"
)

// An operator's file can drop the step that admitted a member, and a later step can admit it again, by a card which says that
// it has never run. So a node remembers such keys. The stored chain shows them until it is next saved, and droppedName from then on.
// Members that never stored the step learn them from those that did.

const (
	// droppedName is the file that holds those keys, end to end.
	droppedName = "roster-dropped"
	// MaxDropped bounds the keys that a node tells others of, and takes from them.
	MaxDropped = 256
)

// partingKey is nobody's key. It is kept and told among the dropped ones, and tells members of release 0.4.0
// that under the dropped steps a member may have had no witness that is a member now.
var partingKey = ed25519.PublicKey("steps that part nodes were gone.")

type dropped struct {
	mu      sync.Mutex // also orders the writes of the file
	keys    []ed25519.PublicKey
	unsaved bool
}

func (d *dropped) add(key ed25519.PublicKey) (added bool) {
	if added = !hasKey(d.keys, key); added {
		d.keys, d.unsaved = append(d.keys, bytes.Clone(key)), true
	}
	return added
}

// openDropped finds the keys that the file holds, or that only earlier rosters have admitted. Those may be nil.
func (c *Chain) openDropped(earlier ...*Roster) error {
	keys, err := vfs.ReadFile(c.fs, droppedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for key := range slices.Chunk(keys, ed25519.PublicKeySize) {
		c.dropped.keys = append(c.dropped.keys, key)
	}
	kept := map[Digest]bool{}
	for _, e := range c.stored.entries {
		kept[e.digest] = true
	}
	for _, r := range slices.DeleteFunc(earlier, func(r *Roster) bool { return r == nil }) {
		gone := map[Action]bool{}
		for _, e := range r.entries {
			if kept[e.digest] {
				continue
			}
			if gone[e.step.Action] = true; e.step.Action == Admit {
				c.dropped.add(e.step.Key)
			}
		}
		if gone[Remove] || gone[ResetWitnesses] && gone[Admit] {
			c.dropped.add(partingKey)
		}
	}
	return nil
}

// saveDropped must come before the stored chain, or its copy, is replaced.
func (c *Chain) saveDropped() error {
	d := &c.dropped
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.unsaved {
		return nil
	}
	err := vfs.WriteFile(c.fs, droppedName, slices.Concat(d.keys...))
	d.unsaved = err != nil
	return err
}

// Dropped reports whether this node knows of an admission of key that was dropped.
func (c *Chain) Dropped(key ed25519.PublicKey) bool {
	c.dropped.mu.Lock()
	defer c.dropped.mu.Unlock()
	return hasKey(c.dropped.keys, key)
}

// DroppedKeys returns the newest of those keys, for another member's NoteDropped.
func (c *Chain) DroppedKeys() []ed25519.PublicKey {
	c.dropped.mu.Lock()
	defer c.dropped.mu.Unlock()
	return slices.Clone(c.dropped.keys[max(len(c.dropped.keys)-MaxDropped, 0):])
}

// NoteDropped takes another member's word that admissions of these keys were dropped, and reports whether any is news.
func (c *Chain) NoteDropped(keys []ed25519.PublicKey) (news bool) {
	c.dropped.mu.Lock()
	for _, key := range keys {
		news = len(c.dropped.keys) < MaxDropped && c.dropped.add(key) || news
	}
	c.dropped.mu.Unlock()
	if news {
		_ = c.saveDropped() // a full disk must not hold up a start, which hears of them again
	}
	return news
}
