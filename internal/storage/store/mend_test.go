package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
	"tidewater/internal/summary/entry"
)

// changesFrom returns the ids that a follower is told of.
func changesFrom(t *testing.T, s *Store, from changes.Place) map[string]bool {
	snap, ids := s.Snapshot(), map[string]bool{}
	defer snap.Release()
	for {
		page, err := s.Changes(snap, new(Result), ChangeRequest{From: from, Query: query.All(), Limit: 1000, Fetch: Fetch{Hits: 1000, Bytes: 1 << 30}})
		must(t, err)
		for _, hit := range page.Matches {
			ids[strings.Clone(hit.ID)] = true
		}
		if from = page.Next; from.Open == nil && page.End.Seq == snap.Seq() {
			return ids
		}
	}
}

// summarisedAfter counts the records that a word filter would take in, if it covered the writes up to seq.
func summarisedAfter(t *testing.T, s *Store, seq uint64) (records int) {
	snap := s.Snapshot()
	defer snap.Release()
	for _, source := range snap.Summaries() {
		must(t, source.Runs(seq, func(run entry.Run) error {
			records += int(run.Records())
			return nil
		}))
	}
	return records
}

func TestAMendedSegmentKeepsItsRecordsPlacesInTheLog(t *testing.T) {
	t.Parallel()
	const batches, each = 30, 100
	sound, old, _ := withLargeSegment(t, rand.New(rand.NewPCG(5, 0))) // it has no clock, so its records are below the horizon
	must(t, old.Close())
	reopen := func(disk *vfs.Mem) *Store {
		s, err := open(Config{FS: disk, Archive: "a", Clock: func() clock.Instant { return clock.Instant{Wall: 1e12} }}, old.limits)
		must(t, err)
		return s
	}
	s := reopen(sound)
	covered, r := s.Seq(), rand.New(rand.NewPCG(6, 0))
	cursor := changes.Place{Point: changes.Point{Seq: covered, Maker: s.current.Load().Maker()}}
	for batch := range batches {
		_, err := s.Apply(upserts(r, fmt.Sprint("new", batch, "-"), each))
		must(t, err)
	}
	must(t, s.flush())
	settle(t, s)

	mends := map[string]func(disk *vfs.Mem) *Store{
		"while it runs": func(disk *vfs.Mem) *Store {
			damaged := reopen(disk)
			for _, seg := range damaged.current.Load().lineup.segments {
				_ = seg.verify()
			}
			_, _ = damaged.Maintain() // which reports the damage
			settle(t, damaged)
			return damaged
		},
		"at a start": func(disk *vfs.Mem) *Store {
			if _, err := Mend(disk); err != nil {
				return nil
			}
			return reopen(disk)
		},
	}
	for when, mend := range mends {
		mended := 0
		for _, seg := range s.current.Load().lineup.segments {
			_, at, size := seg.Section("written", 1).Outer()
			for page := uint64(at) / page * page; page < uint64(at+size); page += 4096 {
				disk := sound.Clone()
				ruinPage(t, disk, fileName(seg.file, segmentSuffix), page)
				after := mend(disk)
				if after == nil || after.Stats().Damaged > 0 {
					continue
				}
				mended++
				told := changesFrom(t, after, cursor)
				for i := range batches * each {
					if id := fmt.Sprint("new", i/each, "-", i%each); !told[id] {
						t.Fatalf("mended %s: a follower is not told of %s", when, id)
					}
				}
				if n := summarisedAfter(t, after, covered); n < batches*each {
					t.Fatalf("mended %s: the word filter takes in %d of %d new records", when, n, batches*each)
				}
			}
		}
		if mended == 0 {
			t.Errorf("nothing was mended %s", when)
		}
	}
}
