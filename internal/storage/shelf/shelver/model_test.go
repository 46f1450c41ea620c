package shelver

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

var remedySeeds = flag.Uint64("remedies", 12, "how many seeds TestRemediesLoseOnlyWhatTheOperatorNames plays")

// bodies is an archive's records, by id.
type bodies map[string]string

// story is a random run of mishaps and their remedies, with the records that the archive should have.
type story struct {
	*rig
	want    bodies
	backups []savedState
	earlier []*vfs.Mem // disks of the head
}

type savedState struct {
	files *vfs.Mem
	had   bodies
}

func TestRemediesLoseOnlyWhatTheOperatorNames(t *testing.T) {
	for seed := range *remedySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inRig(t, 2+int(seed%3), 20, func(r *rig) {
				r.Rand = rand.New(rand.NewPCG(seed, 0))
				s := &story{rig: r, want: bodies{}}
				s.write()
				s.save()
				steps := []func(){s.write, s.write, s.write, s.save, s.crash, s.failOver, s.purge, s.hurtOneShelf, s.loseCopies, s.loseCopies, s.loseAWrite, s.useWrongData}
				for range 14 {
					steps[r.IntN(len(steps))]()
					_ = s.rightOrRefused()
					time.Sleep(time.Duration(r.IntN(3)) * 20 * time.Second)
					s.right()
				}
			})
		})
	}
}

func (s *story) read(from *store.Store) (bodies, error) {
	snap, found, got := from.Snapshot(), new(store.Result), bodies{}
	defer snap.Release()
	if err := snap.Search(found, query.All(), query.Page{Limit: 5000}, store.Fetch{Hits: 5000, Bytes: 1 << 30}, nil); err != nil {
		return nil, err
	}
	for _, hit := range found.Hits {
		got[strings.Clone(hit.ID)] = string(hit.Body)
	}
	if len(got) != len(found.Hits) || int64(len(got)) != snap.Records() {
		s.Fatalf("%d hits have %d ids, and the count is %d", len(found.Hits), len(got), snap.Records())
	}
	return got, nil
}

func (s *story) rightOrRefused() (refusal error) {
	s.Helper()
	s.ship()
	for _, machine := range []*store.Store{s.head, s.mirror} {
		got, err := s.read(machine)
		if refusal = errors.Join(refusal, err); err == nil && !maps.Equal(got, s.want) {
			s.Fatalf("the archive's %d records are not the model's %d", len(got), len(s.want))
		}
	}
	return refusal
}

func (s *story) right() {
	s.Helper()
	s.settle()
	s.must(s.rightOrRefused())
}

// batch writes and deletes some of a few hundred ids, and notes that in the model unless it is refused.
// It returns what has changed, with an empty body for a delete.
func (s *story) batch(size int, word string) (changed bodies) {
	ops := make([]store.Op, size)
	for i := range ops {
		if ops[i] = (store.Op{Kind: store.Delete, ID: fmt.Sprint("r", s.IntN(400)), MayBeAbsent: true}); i == 0 || s.IntN(3) > 0 {
			ops[i] = store.Op{Record: s.record(ops[i].ID, word+" "+s.noise(400))}
		}
	}
	_, err := s.head.Apply(ops)
	if errors.Is(err, shelf.ErrUnavailable) {
		return nil
	}
	s.must(err)
	changed = bodies{}
	for _, op := range ops {
		if op.Record != nil {
			changed[op.Record.ID] = string(op.Record.JSON)
		} else if s.want[op.ID]+changed[op.ID] != "" {
			changed[op.ID] = ""
		}
	}
	s.want.take(changed)
	return changed
}

func (b bodies) take(changed bodies) {
	maps.Copy(b, changed)
	maps.DeleteFunc(b, func(_, body string) bool { return body == "" })
}

func (s *story) write() { s.batch(1+s.IntN(200), "") }

func (s *story) save() {
	s.settle()
	files, err := s.backUp()
	s.must(err)
	s.backups, s.earlier = append(s.backups, savedState{files, maps.Clone(s.want)}), append(s.earlier, s.disks[0].Clone())
}

func (s *story) restoreAny() {
	saved := s.backups[s.IntN(len(s.backups))]
	s.restore(saved.files)
	s.want = maps.Clone(saved.had)
}

func (s *story) failOver() {
	s.stop()
	s.ship()
	s.startOn(s.disks[1])
}

func (s *story) purge() {
	asked := s.head.Seq()
	s.must(store.PurgeShelves.Ask(s.disks[0]))
	s.earlier = append(s.earlier, s.disks[0].Clone())
	s.eventually("the purge begins", func() bool { return s.head.Shelved().PurgeBegun > asked })
	s.earlier = append(s.earlier, s.disks[0].Clone())
	s.eventually("the purge ends", func() bool { return s.head.Shelved().PurgeDone > asked })
}

func (s *story) hurt(i int) {
	if s.IntN(2) == 0 {
		s.swapDisk(i, vfs.NewMem())
	} else {
		s.damage(i, s.IntN(12), 1+s.IntN(8))
	}
}

// unsound has the shelves read all their files, and returns the segments that none has whole, with the count of their records.
func (s *story) unsound() (segments []layout.Digest, records int) {
	t := s.head.Shelved()
	for i, seg := range t.Segments {
		sound := false
		for at := range t.Shelves {
			sound = shelf.Download(new(bytes.Buffer), s, &t.Shelves[at], seg.Digest, seg.Size, func() bool { return false }) == nil || sound
		}
		if !sound {
			segments, records = append(segments, seg.Digest), records+t.Live(i)
		}
	}
	return segments, records
}

func (s *story) hurtOneShelf() {
	s.hurt(s.IntN(len(s.shelves)))
	if lost, _ := s.unsound(); lost != nil {
		s.Fatal("one shelf had the only copy")
	}
}

func (s *story) loseCopies() {
	for _, i := range s.Perm(len(s.shelves))[:2] {
		s.hurt(i)
	}
	named, records := s.unsound()
	_ = s.rightOrRefused()
	accepts, waits, restores := s.IntN(3) > 0, s.IntN(3) > 0, s.IntN(2) == 0
	if s.stop(); accepts {
		s.must(store.LoseSegments.Ask(s.disks[0], named...))
	}
	if accepts && waits {
		s.start()
		s.settle()
		left, err := s.read(s.head)
		if s.must(err); len(left) < len(s.want)-records {
			s.Fatalf("%d of %d records are left, and only %d were given up", len(left), len(s.want), records)
		}
		maps.DeleteFunc(s.want, func(id, _ string) bool { return left[id] == "" })
		if s.right(); !restores {
			return
		}
		s.stop()
	}
	s.restoreAny()
}

// loseAWrite damages one in the log and its spare, with a sound one after it.
func (s *story) loseAWrite() {
	s.stop()
	before := maps.Clone(s.want)
	s.batch(60, "to-be-damaged")
	before.take(s.batch(60, ""))
	s.want = before
	disk := s.disks[0].Clone()
	for _, name := range disk.Names() {
		if content, _ := vfs.ReadFile(disk, name); strings.Contains(name, ".log") {
			s.must(vfs.WriteFile(disk, name, bytes.ReplaceAll(content, []byte("to-be-damaged"), []byte("it-is-damaged"))))
		}
	}
	_, err := store.Salvage(disk, s.access(), nil)
	s.goBackTo(disk)
	s.must(err)
}

// useWrongData runs the head for a while on a backup or an old disk, and then puts the right data back.
func (s *story) useWrongData() {
	s.stop()
	right, want := s.disks[0].Clone(), maps.Clone(s.want)
	if s.IntN(2) == 0 {
		s.restoreAny()
	} else {
		s.goBackTo(s.earlier[s.IntN(len(s.earlier))].Clone())
	}
	for range 3 {
		s.write()
		time.Sleep(30 * time.Second)
	}
	s.stop()
	s.goBackTo(right)
	s.want = want
}
