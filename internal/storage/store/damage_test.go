package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
)

// withLargeSegment returns a store whose one segment has many pages, and that file's name.
func withLargeSegment(t *testing.T, r *rand.Rand) (*vfs.Mem, *Store, string) {
	disk, l := vfs.NewMem(), smallLimits
	l.segment, l.tiny = 1<<20, 1<<12
	s, err := open(Config{FS: disk, Archive: "a"}, l)
	must(t, err)
	_, err = s.Apply(upserts(r, "old", 3000))
	must(t, err)
	settle(t, s)
	return disk, s, fileName(s.current.Load().origins[0].segment.file, segmentSuffix)
}

// ruinPage damages the page at an offset of a segment, and another that the same parity covers.
func ruinPage(t *testing.T, disk *vfs.Mem, name string, at uint64) {
	const strip = 4 * 4096
	must(t, disk.FlipBit(name, 8*at))
	if at/strip%2 == 1 {
		at -= 2 * strip
	}
	must(t, disk.FlipBit(name, 8*(at+strip)))
}

// In a segment of a few records, the ids and the rows share a page.
func TestOneDamagedPageFailsNoWriteAndLosesNothing(t *testing.T) {
	for _, records := range []int{3, 40, 400} {
		r, sound := rand.New(rand.NewPCG(4, 0)), vfs.NewMem()
		s := mustOpen(t, sound)
		_, err := s.Apply(upserts(r, "old", records))
		must(t, errors.Join(err, s.flush()))
		settle(t, s)
		seg := s.current.Load().origins[0].segment
		name := fileName(seg.file, segmentSuffix)
		ops := append(upserts(r, "new", 3), upserts(r, "old", 1)[0], Op{Kind: Delete, ID: "old2"})
		before := sound.Clone()
		_, err = s.Apply(ops)
		must(t, err)
		want, err := contents(s)
		must(t, err)
		for at := uint64(0); at < uint64(seg.Size()); at += min(1500, (uint64(seg.Size())-at)/4+9) { // more closely among the footers
			disk := before.Clone()
			must(t, disk.FlipBit(name, 8*at))
			damaged := mustOpen(t, disk)
			_, err := damaged.Apply(ops)
			must(t, err)
			if got, err := contents(damaged); err != nil || !got.equal(want) || damaged.current.Load().origins[0].segment.verify() == nil {
				t.Fatalf("%d records, byte %d: %v", records, at, err)
			}
			if _, err := damaged.Maintain(); !errors.Is(err, vfs.ErrCorrupt) || !strings.Contains(err.Error(), name) {
				t.Fatalf("%d records, byte %d: reported as %v", records, at, err)
			}
			settle(t, damaged)
			_, err = Verify(disk)
			must(t, err)
			wantState(t, damaged, want)
		}
	}
}

func TestMergesGoRoundADamagedSegment(t *testing.T) {
	for _, maintained := range []bool{true, false} {
		r := rand.New(rand.NewPCG(1, 0))
		disk, s, name := withLargeSegment(t, r)
		ruinPage(t, disk, name, uint64(s.Stats().SegmentBytes)/3) // among the records
		var reports []error
		maintain := func() {
			for more := true; more; {
				var err error
				if more, err = s.Tidy(); err != nil {
					reports, more = append(reports, err), len(reports) < 5
				}
			}
		}
		for i := range 3 * manySegments {
			_, err := s.Apply(upserts(r, fmt.Sprint(i, "-"), 20))
			must(t, err)
			_, err = s.Apply([]Op{{Kind: Delete, ID: fmt.Sprint(i, "-0")}})
			must(t, err)
			if maintained {
				maintain()
			}
		}
		maintain()
		if len(reports) != 1 || !errors.Is(reports[0], vfs.ErrCorrupt) || !strings.Contains(reports[0].Error(), name) {
			t.Fatalf("%s was reported as %v", name, reports)
		}
		if stats := s.Stats(); stats.Damaged != 1 || stats.Segments > 4 || stats.Records != 3000+3*manySegments*19 {
			t.Fatalf("%+v", stats)
		}
	}
}

// Whichever page is damaged, a store either mends the segment and loses nothing, or keeps it and says so.
func TestADamagedIndexIsMendedFromItsRecords(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 0))
	sound, s, name := withLargeSegment(t, r)
	_, err := s.Apply([]Op{{Kind: Delete, ID: "old7"}})
	must(t, err)
	want, err := contents(s)
	must(t, err)
	outcomes := map[bool]int{}
	for at := uint64(0); at < uint64(s.Stats().SegmentBytes)-9*page; at += 3 * page {
		disk := sound.Clone()
		damaged, err := open(Config{FS: disk, Archive: "a"}, s.limits)
		must(t, err)
		ruinPage(t, disk, name, at)
		if damaged.current.Load().origins[0].segment.verify() == nil || damaged.Stats().Damaged != 1 {
			t.Fatalf("byte %d: the damage went unnoticed", at)
		}
		if _, err := damaged.Maintain(); !errors.Is(err, vfs.ErrCorrupt) || !strings.Contains(err.Error(), name) {
			t.Fatalf("byte %d: reported as %v", at, err)
		}
		settle(t, damaged)
		mended := damaged.Stats().Damaged == 0
		outcomes[mended]++
		if _, err := Verify(disk); mended != (err == nil) {
			t.Fatalf("byte %d: mended is %t, and the check gives %v", at, mended, err)
		}
		if got, err := contents(damaged); mended && (err != nil || !got.equal(want)) {
			t.Fatalf("byte %d: %d records of %d: %v", at, len(got.bodies), len(want.bodies), err)
		}
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Fatalf("mended or not: %v", outcomes)
	}
}

// contents is readStore for a store of any size.
func contents(s *Store) (model, error) {
	snap := s.Snapshot()
	defer snap.Release()
	m := model{snap.Seq(), map[string]string{}}
	err := snap.eachID(func(id []byte) { m.bodies[string(id)] = "" })
	for id := range m.bodies {
		body, _, getErr := snap.Get(id)
		m.bodies[id], err = string(body), cmp.Or(err, getErr)
	}
	if n := len(m.bodies); err == nil && int64(n) != snap.Records() {
		err = fmt.Errorf("%d records have %d ids", snap.Records(), n)
	}
	return m, err
}

func TestSalvageGivesUpOnlyTheRecordsOfDamagedPages(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 0))
	sound, s, _ := withLargeSegment(t, r)
	for _, ops := range [][]Op{upserts(r, "bulk", 2000), {{Kind: Delete, ID: "old7"}, {Kind: Delete, ID: "bulk7"}}} {
		_, err := s.Apply(ops)
		must(t, err)
	}
	want, err := contents(s)
	must(t, err)
	s.current.Load().eachSegment(func(seg *segment) { // one that the catalogue names, and one that the log does
		mended, small := 0, 0
		for at := uint64(page); at < uint64(seg.Size())-9*page; at += 5 * page {
			disk := sound.Clone()
			ruinPage(t, disk, fileName(seg.file, segmentSuffix), at)
			before := disk.Names()
			_, mendErr := Mend(disk)
			if mendErr != nil {
				if !errors.Is(mendErr, vfs.ErrCorrupt) || !slices.Equal(before, disk.Names()) {
					t.Fatalf("byte %d: %v left %v", at, mendErr, disk.Names())
				}
				_, err := Salvage(disk, shelf.Access{}, nil)
				must(t, err)
			}
			got, err := contents(mustOpen(t, disk.Crash(at)))
			must(t, err)
			for id, body := range got.bodies {
				if want.bodies[id] != body {
					t.Fatalf("byte %d: %s is not as it was", at, id)
				}
			}
			switch lost := len(want.bodies) - len(got.bodies); {
			case got.seq != want.seq || (mendErr == nil) != (lost == 0):
				t.Fatalf("byte %d: %d records lost at batch %d, after %v", at, lost, got.seq, mendErr)
			case lost == 0:
				mended++
			case lost < 2*200:
				small++
			}
		}
		if mended == 0 || small == 0 {
			t.Errorf("segment %d: %d losses of nothing, and %d of a page", seg.file, mended, small)
		}
	})
}
