package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
)

func TestASortedBuildRewritesEachRecordTwice(t *testing.T) {
	r, disk, m := rand.New(rand.NewPCG(6, 0)), vfs.NewMem(), new(model)
	s := mustOpen(t, disk)
	s.limits.segment, s.limits.tiny, s.limits.build, s.cfg.Spare.CutSegments = 1000, 1, 1, 64
	for i := range 480 {
		m.apply(t, s, upserts(r, fmt.Sprint(i, "-"), 25))
		settle(t, s)
	}
	for more := true; more; {
		var err error
		more, err = s.Tidy()
		must(t, err)
	}
	if stats := s.Stats(); depth(s) > 1.2 || stats.Segments != 12 || stats.MergedRecords != 2*uint64(stats.Records) || stats.Stalls > 0 {
		t.Errorf("depth %v, %+v", depth(s), stats)
	}
	snap := mustOpen(t, disk.Crash(1)).current.Load()
	for id, want := range m.bodies {
		if got, _, err := snap.Get(id); err != nil || string(got) != want {
			t.Fatalf("%s is %s, %v", id, got, err)
		}
	}
}

func TestEachRecordKeepsTheSequenceOfItsWrite(t *testing.T) {
	r, s, want := rand.New(rand.NewPCG(8, 0)), openDated(t, vfs.NewMem()), map[string]uint64{}
	for i := range 80 {
		ops := upserts(r, fmt.Sprint(i%50, "-"), 1+r.IntN(30))
		seq, err := s.Apply(ops)
		for _, op := range ops {
			want[op.Record.ID] = seq
		}
		must(t, err)
		settle(t, s)
	}
	got := map[string]uint64{}
	for _, source := range s.current.Load().Summaries() {
		must(t, source.Parse(func(r *record.Record, seq uint64) { got[r.ID] = seq }))
	}
	if !maps.Equal(got, want) {
		t.Errorf("the sequences are %v, want %v", got, want)
	}
}

func TestTheFirstRunsOfABuildAreMergedOnceTheyWouldBePacked(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	new(model).apply(t, s, upserts(rand.New(rand.NewPCG(9, 0)), "r", 150))
	settle(t, s)
	s.limits = standardLimits
	run := candidate{live: index.LeastPackedDocs / 4, size: index.LeastPackedDocs / 4}
	if early, due := s.policy.pickInBuild([]candidate{run, run, run}), s.policy.pickInBuild([]candidate{run, run, run, run}); len(early) != 0 || len(due) != 4 {
		t.Errorf("of three runs %d are merged, and of four %d", len(early), len(due))
	}
}

func TestOnlyRunsThatTidyWouldMergeAreUnmerged(t *testing.T) {
	r, s, m := rand.New(rand.NewPCG(4, 0)), mustOpen(t, vfs.NewMem()), new(model)
	s.limits.segment, s.limits.build = 10_000, 1
	for i, step := range []struct{ records, unmerged int }{{400, 0}, {25, 0}, {25, 50}} {
		if m.apply(t, s, upserts(r, fmt.Sprint(i, "-"), step.records)); s.current.Load().Unmerged() != int64(step.unmerged) {
			t.Errorf("after batch %d, %d records are unmerged, want %d", i, s.current.Load().Unmerged(), step.unmerged)
		}
	}
	for more := true; more; {
		var err error
		more, err = s.Tidy()
		must(t, err)
	}
	if left := s.current.Load().Unmerged(); left != 0 {
		t.Errorf("a tidy store has %d unmerged records", left)
	}
}

func TestABatchIsWidenedBeforeItIsShownAndByItsOutlineIfItHasOne(t *testing.T) {
	r, s := rand.New(rand.NewPCG(5, 0)), mustOpen(t, vfs.NewMem())
	for _, records := range []int{1, 100} {
		ops, before, steps := upserts(r, fmt.Sprint(records, "-"), records), s.Seq(), 0
		ops[0].Widen = func(outline *summary.Summary) func() {
			if steps++; s.Seq() != before || (outline == nil) != (records == 1) {
				t.Errorf("%d records were widened at %d by %v", records, s.Seq(), outline)
			}
			if outline != nil && (outline.Gaps&summary.AnyPlace != 0 || outline.Empty()) {
				t.Errorf("the outline is %+v", outline.Outline)
			}
			return func() {
				if steps++; s.Seq() == before {
					t.Error("done came before the batch was shown")
				}
			}
		}
		if _, err := s.Apply(ops); err != nil || steps != 2 {
			t.Errorf("%d records took %d steps: %v", records, steps, err)
		}
	}
}
