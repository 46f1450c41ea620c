package store

import (
	"errors"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf/layout"
)

// A ".shelved" file has a layout.Table, in the envelope of vfs.Save. The catalogue names it, and has the docs that were deleted since.
const (
	shelvedSuffix = ".shelved"
	shelvedFormat = 1
)

// savedTable is a table, and the number of the file that has it. Both are zero if there are no shelves.
type savedTable struct {
	file  uint64
	table *layout.Table
}

func (t savedTable) names() []string {
	if t.file == 0 {
		return nil
	}
	return []string{fileName(t.file, shelvedSuffix)}
}

func (t savedTable) save(dir vfs.FS, names ...string) (err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		err = vfs.Save(dir, names[i], shelvedFormat, t.table.Append(nil))
	}
	return err
}

// saveShelved has a catalogue describe a table, in a new file unless only a few deletions are new. It returns the
// names of the files that the catalogue no longer needs. The caller holds saving.
func (sv *saver) saveShelved(c *catalogue, t *layout.Table) (garbage []string, _ error) {
	const rewriteShare = 64
	old := c.shelved
	if t == nil || old.table != nil && old.table.Placement == t.Placement && t.Dead-old.table.Dead < max(int64(sv.limits.spill), t.Dead/rewriteShare) {
		if t != nil {
			c.shelvedRecent = t.DeletedSince(old.table)
		}
		return nil, nil
	}
	c.shelved = savedTable{sv.folder.nextNumber(), t}
	name := c.shelved.names()[0]
	if err := c.shelved.save(sv.folder.fs, name); err != nil {
		sv.folder.discard(name)
		return nil, err
	}
	_ = c.shelved.save(sv.folder.fs, spareOf(name)) // the scrub notices one that is missing
	sv.turn.lock()
	defer sv.turn.unlock()
	sv.shelved = c.shelved
	return old.names(), nil
}

// loadShelved reads the catalogue's ".shelved" file, and returns the table as of the catalogue, or nil if there is none.
func (c *catalogue) loadShelved(dir vfs.FS) (*layout.Table, error) {
	if c.shelved.file == 0 {
		return nil, nil
	}
	name := c.shelved.names()[0]
	body, err := vfs.Load(dir, name, shelvedFormat)
	if err != nil {
		return nil, mustExist(err)
	}
	if c.shelved.table, err = layout.ParseTable(body); err != nil {
		return nil, unreadable(name, err)
	}
	t, err := c.shelved.table.Without(c.shelvedRecent)
	return t, unreadable(catalogueName, err)
}

// scrubShelved has the ".shelved" file written anew unless it and its spare are sound.
func (sv *saver) scrubShelved() error {
	sv.saving.Lock()
	defer sv.saving.Unlock()
	for _, name := range sv.shelved.names() {
		_, err := vfs.Load(sv.folder.fs, name, shelvedFormat)
		if err != nil || !equalsSpare(sv.folder.fs, name) {
			sv.turn.lock()
			sv.shelved.table = nil
			sv.folder.retireLocked()
			sv.turn.unlock()
		}
		if err != nil {
			return rewritten(mustExist(err))
		}
	}
	return nil
}

// Placements returns where the shelved segments of a store are, which another process may be writing: first as it is
// shown, and then after each pending entry that changes that.
func Placements(dir vfs.FS) ([]*layout.Placement, error) {
	p, err := pinLive(dir)
	defer p.release()
	if err != nil {
		return nil, err
	}
	return p.placements()
}

func (p *pinned) placements() (all []*layout.Placement, _ error) {
	t := layout.None
	if p.c == nil {
		return append(all, t.Placement), nil
	}
	if p.c.shelved.table != nil {
		t = p.c.shelved.table
	}
	apply := func(e logged) error {
		if e.Kind != kindShelving || e.Seq <= p.c.seq {
			return nil
		}
		c, err := parseShelving(e.Entry)
		if err != nil {
			return err
		}
		next, err := t.Rearrange(c, e.Seq)
		if err != nil {
			return fmt.Errorf("entry %d: %w", e.Seq, errors.Join(vfs.ErrCorrupt, err))
		}
		t = next
		return nil
	}
	r, err := p.c.replay(p.logs, apply)
	all = append(all, t.Placement)
	for i := 0; i < len(r.pending) && err == nil; i++ {
		if err = apply(r.pending[i]); t.Placement != all[len(all)-1] {
			all = append(all, t.Placement)
		}
	}
	return all, err
}
