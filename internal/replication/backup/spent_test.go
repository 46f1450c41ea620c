package backup

import (
	"context"
	"errors"
	"path"
	"testing"

	"tidewater/internal/base/vfs"
)

// postponing is a bucket whose gateway gives up on the first delete of each segment, and whose server carries those out later.
type postponing struct {
	Place
	owed *[]string
	dies bool // the command does, at the first such delete
}

func (p postponing) RemoveOnce(ctx context.Context, name string) error {
	if path.Ext(contentName(name)) != ".seg" {
		return p.Place.Remove(ctx, name)
	}
	*p.owed = append(*p.owed, name)
	return errors.New("504")
}

func (p postponing) Remove(ctx context.Context, name string) error {
	if p.dies && len(*p.owed) > 0 && path.Dir(name) != locksDir {
		return errors.New("killed")
	}
	return p.Place.Remove(ctx, name)
}

func TestALateDeleteBreaksNoBackup(t *testing.T) {
	for _, dies := range []bool{false, true} {
		a, b, disk := newArchive(t, "a"), newArchive(t, "b"), vfs.NewMem()
		a.grow()
		b.grow()
		var owed []string
		for range 2 { // the second time spends the spare names
			must(t, disk.Remove(contentsPath("b", b.addTo(disk, Options{}).Name))) // as if it had been interrupted
			var now []string
			if _, err := (Vault{postponing{Folder{disk}, &now, dies}}).Add(t.Context(), a.Source, Options{Keep: 1}); (err != nil) != dies || len(now) == 0 {
				t.Fatalf("dies %v: %d late deletes, %v", dies, len(now), err)
			}
			owed = append(owed, now...)
		}
		name := b.addTo(disk, Options{}).Name
		for _, file := range owed {
			_ = disk.Remove(file) // the repeated request may have done so
		}
		if _, err := b.recordsIn(disk, name); err != nil {
			t.Fatalf("dies %v: %v", dies, err)
		}
	}
}
