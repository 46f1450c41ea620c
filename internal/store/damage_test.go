package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/vfs"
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

func TestMergesGoRoundADamagedSegment(t *testing.T) {
	for _, maintained := range []bool{true, false} {
		r := rand.New(rand.NewPCG(1, 0))
		disk, s, name := withLargeSegment(t, r)
		must(t, disk.FlipBit(name, uint64(s.Stats().SegmentBytes)*8/3)) // among the records
		var reports []error
		maintain := func() {
			for more := true; more; {
				var err error
				if more, err = s.Tidy(); err != nil {
					reports, more = append(reports, err), len(reports) < 5
				}
			}
		}
		for i := range 3 * crowd {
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
		if stats := s.Stats(); stats.Damaged != 1 || stats.Segments > 4 || stats.Records != 3000+3*crowd*19 {
			t.Fatalf("%+v", stats)
		}
	}
}
