package shelver

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
)

// nest returns a write of a record that is older than all others, and has the word peregrine in its id, its text and the name of a property.
func (r *rig) nest(n int, visibility string) store.Op {
	made, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"peregrine-%d","geometry":null,"properties":`+
		`{"datetime":"1999-01-01T00:00:00Z","title":"peregrine eyrie on ledge %[1]d","peregrine_eggs":3%s}}`, n, visibility))
	r.must(err)
	return store.Op{Record: made}
}

const own = `,"tidewater:visibility":"own"`

func filesWithNests(dir *vfs.Mem) []string {
	return slices.DeleteFunc(dir.Names(), func(name string) bool {
		content, _ := vfs.ReadFile(dir, name)
		return !bytes.Contains(content, []byte("peregrine"))
	})
}

func (r *rig) tellsOfNests(s *store.Store) bool {
	snap := s.Snapshot()
	defer snap.Release()
	outline, err := summary.UnionOfOutlines(snap.Summaries())
	r.must(err)
	encoded, err := shelf.EncodeOutline(outline)
	r.must(err)
	return strings.Contains(fmt.Sprint(outline.Properties)+string(encoded), "peregrine")
}

func (r *rig) purgeHead() {
	r.eventually("the head is purged", func() bool {
		done, err := store.Purged(r.disks[0], store.AllChanges)
		r.must(errors.Join(err, r.head.Patrol(r.Now())))
		return done
	})
}

func TestShelvesGetNoTextOfHiddenRecords(t *testing.T) {
	inRig(t, 2, 100, func(r *rig) {
		var ops []store.Op
		for n := range 3000 {
			ops = append(ops, r.nest(n, own), store.Op{Record: r.record(fmt.Sprint("r", n), "")})
		}
		r.apply(ops...)
		r.settle()
		if left := filesWithNests(r.shelves[0].data); len(left) > 0 || r.head.Shelved().Records == 0 {
			r.Errorf("%d records are shelved, and hidden text is in %v", r.head.Shelved().Records, left)
		}
	})
}

func TestAHiddenRecordLeavesTheOutlineOfAnArchiveWithShelves(t *testing.T) {
	for _, edited := range []bool{false, true} {
		inRig(t, 2, 100, func(r *rig) {
			r.apply(r.nest(1, ""))
			if r.fill(1000); !r.tellsOfNests(r.head) {
				r.Fatal("the public record is not in the outline")
			}
			if edited {
				r.apply(r.nest(1, ""))
			}
			r.follows.Store(true)
			r.apply(r.nest(1, own))
			r.purgeHead() // so that the hiding leaves the log
			r.crash()
			r.follows.Store(false)
			r.eventually("the outlines narrow", func() bool { return !r.tellsOfNests(r.head) && !r.tellsOfNests(r.mirror) })
			r.settle()
			r.compare(20)
		})
	}
}

func TestAPurgeOfTheShelvesLeavesNoAccountOfTheirOldSegments(t *testing.T) {
	inRig(t, 2, 100, func(r *rig) {
		r.apply(r.nest(1, ""))
		r.fill(1000)
		r.apply(store.Op{Kind: store.Delete, ID: "peregrine-1"})
		r.purgeHead()
		_, err := r.head.Apply([]store.Op{store.ShelvingOp(layout.BeginPurge, func(*store.Snapshot) (*layout.Change, error) { return &layout.Change{}, nil })})
		r.must(err)
		r.eventually("the shelves are purged", func() bool { return r.head.Shelved().PurgeDone > 0 })
		r.eventually("the head replaces its files", func() bool {
			stale, err := store.DescribesUnpurgedShelves(r.disks[0])
			r.must(errors.Join(err, r.head.Patrol(r.Now())))
			return !stale
		})
		if left := filesWithNests(r.disks[0]); len(left) > 0 {
			r.Errorf("the deleted record is in %v", left)
		}
	})
}

func TestAShelfThatWasDownAsItRetiredIsEmptiedOnceItIsBack(t *testing.T) {
	inRig(t, 3, 100, func(r *rig) {
		empty := len(r.files(2))
		r.fill(1000)
		r.stopShelf(2)
		r.settings.Shelves[2].Retired = true
		r.must(r.settings.Save(r.home))
		r.eventually("it is retired", func() bool { return r.head.Shelved().Shelves[2].Service == layout.Retired })
		if r.crash(); len(r.files(2)) <= empty {
			r.Fatal("it has no files")
		}
		r.startShelf(2)
		r.eventually("it is emptied", func() bool { return len(r.files(2)) <= empty })
		r.compare(20)
	})
}
