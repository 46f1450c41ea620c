package roster

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"

	"tidewater/internal/storage/vfs"
)

// An operator's file can drop the step that admitted a member, and a later step can admit it again, by a card which says that
// it has never run. So a node remembers such keys. The stored chain shows them until it is next saved, and droppedName from then on.

// droppedName is the file that holds those keys, end to end.
const droppedName = "roster-dropped"

// openDropped finds the keys that the file holds, or that only the stored chain has admitted. That may be nil.
func (c *Chain) openDropped(stored *Roster) error {
	keys, err := vfs.ReadFile(c.fs, droppedName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for key := range slices.Chunk(keys, ed25519.PublicKeySize) {
		c.dropped = append(c.dropped, key)
	}
	if stored == nil {
		return nil
	}
	kept := map[Digest]bool{}
	for _, e := range c.stored.entries {
		kept[e.digest] = true
	}
	for _, e := range stored.entries {
		if e.step.Action == Admit && !kept[e.digest] && !c.Dropped(e.step.Key) {
			c.dropped, c.droppedUnsaved = append(c.dropped, e.step.Key), true
		}
	}
	return nil
}

// saveDropped must come before the stored chain is replaced.
func (c *Chain) saveDropped() error {
	if !c.droppedUnsaved {
		return nil
	}
	err := vfs.WriteFile(c.fs, droppedName, slices.Concat(c.dropped...))
	c.droppedUnsaved = err != nil
	return err
}

// Dropped reports whether this node has stored an admission of key that its roster no longer has.
func (c *Chain) Dropped(key ed25519.PublicKey) bool { return hasKey(c.dropped, key) }
