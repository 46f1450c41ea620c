package manifest_test

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/allocated"
)

func among(members int) *owner {
	o := newOwner()
	o.SetRoster(&roster.Roster{Number: 1, Members: make([]roster.Member, members)})
	o.settle()
	return o
}

func TestBeatsComeOnlyWhileTheVersionCovers(t *testing.T) {
	o := among(1000)
	old := notes("w", 2000)
	old[0].Shape = nil
	o.write(old)
	o.settle()
	o.write(notes("x", 1))
	first := o.run(0)
	later := o.run(10 * time.Second)
	if later.Manifest != first.Manifest || later.Beat.Index != 3 || later.Vouched != first.Vouched.Add(9*time.Second) ||
		(manifest.Beat{Index: 3}).Wall(later.Manifest.Signed) != later.Vouched.Wall {
		t.Errorf("with no write: %+v", later)
	}
	for i := range 4 { // uses up the burst
		o.run(time.Second)
		o.write(notes(fmt.Sprint("x", i), 1))
	}
	widenedAt := o.now
	if r := o.run(4 * time.Second); r.Vouched.Mono > widenedAt.Mono || !ruledOut(t, wordQuery("x30"), r.Manifest, o) {
		t.Errorf("vouched at %v for a version that lacks the write of %v", r.Vouched, widenedAt)
	}
	o.Halt()
	if r := o.run(time.Minute); r.Manifest != nil {
		t.Error("released while halted")
	}
	before := o.Version()
	o.Start(1)
	if r := o.run(0); r.Manifest.Version != before+1 || r.Vouched != o.now {
		t.Errorf("after a start: version %d follows %d", r.Manifest.Version, before)
	}
}

func TestCoveringNamesTheVersionThatWillHoldAWrite(t *testing.T) {
	o := among(1000)
	for i := range 8 {
		o.write(notes(fmt.Sprint("x", i), 1))
		covering, m := o.Covering(), o.run(time.Second).Manifest
		if covers := !ruledOut(t, wordQuery(fmt.Sprintf("x%d0", i)), m, o); covers != (m.Version >= covering) || o.Covering() < covering {
			t.Errorf("write %d: version %d covers it: %v; Covering went from %d to %d", i, m.Version, covers, covering, o.Covering())
		}
	}
}

func TestPaceOfVersions(t *testing.T) {
	for _, c := range []struct {
		members    int
		conditions manifest.Conditions
		want       time.Duration
	}{
		{5, manifest.Conditions{}, time.Second},
		{5, manifest.Conditions{ShortOfCPU: true}, time.Second},
		{5, manifest.Conditions{Thin: true}, 9 * time.Second},
		{30, manifest.Conditions{ShortOfCPU: true}, 6 * time.Second},
		{100, manifest.Conditions{}, 4 * time.Second},
		{100, manifest.Conditions{ShortOfCPU: true}, 20 * time.Second},
		{1000, manifest.Conditions{}, 20 * time.Second},
		{1000, manifest.Conditions{Mixed: true}, 9 * time.Second},
		{1000, manifest.Conditions{Spread: 20 * time.Second}, 6 * time.Second},
	} {
		o := among(c.members)
		o.SetConditions(c.conditions)
		var signed []int64
		for i := range 1500 {
			o.write(notes(fmt.Sprint("w", i, "x"), 1))
			if m := o.run(100 * time.Millisecond).Manifest; i == 0 && m.Seq != 1 {
				t.Errorf("%+v: a quiet node did not publish at once", c)
			} else {
				signed = append(signed, m.Signed)
			}
		}
		signed = slices.Compact(signed)
		if gap := time.Duration(signed[len(signed)-2]-signed[len(signed)-3]) * time.Microsecond; gap != c.want {
			t.Errorf("%+v: versions %v apart", c, gap)
		}
		o.SetRoster(&roster.Roster{Number: 2, Members: make([]roster.Member, c.members)})
		if m := o.run(500 * time.Millisecond).Manifest; roster.NumberOf(m.Roster) != 2 {
			t.Errorf("%+v: a new roster waits", c)
		}
		o.SetStanding(pledge.Standing{Own: &pledge.Pledge{Number: 4}, Held: []pledge.Held{{Owner: 3, Number: 9}}})
		if s := pull(nil, o.run(500*time.Millisecond).Manifest).Standing; s.Own == nil || s.Own.Number != 4 || len(s.Held) != 1 {
			t.Errorf("%+v: a new pledge waits: %+v", c, s)
		}
	}
}

func TestACongestedNetworkAllowsNoBurst(t *testing.T) {
	for _, c := range []struct {
		congested bool
		spread    time.Duration
		want      int
	}{{false, 0, 9}, {true, 0, 7}, {true, 20 * time.Second, 11}} {
		o := among(1000)
		o.SetConditions(manifest.Conditions{Congested: c.congested, Spread: c.spread, Mixed: true})
		before := o.run(time.Minute).Manifest.Version
		for i := range 590 {
			o.write(notes(fmt.Sprint("w", i, "x"), 1))
			o.run(100 * time.Millisecond)
		}
		if got := int(o.Version() - before); got != c.want {
			t.Errorf("%+v: %d versions in a minute", c, got)
		}
	}
}

func TestAWitnessPublishesItsFirstWriteAtOnceUnderCongestion(t *testing.T) {
	o := among(1000)
	o.SetConditions(manifest.Conditions{Congested: true})
	o.run(time.Minute)
	o.SetStanding(pledge.Standing{Held: []pledge.Held{{Owner: 3, Number: 9}}})
	witnessing := o.run(500 * time.Millisecond).Manifest
	o.write(notes("w", 1))
	if m := o.run(time.Second).Manifest; len(witnessing.Standing.Held) != 1 || m.SameButPledges(witnessing) {
		t.Errorf("version %d holds %v, and a second later the version is %d", witnessing.Version, witnessing.Standing.Held, m.Version)
	}
}

func TestNodesThatBecomeBusyTogetherPublishApart(t *testing.T) {
	var inSecond [20]int
	for id := range wire.NodeID(100) {
		o := newOwner()
		o.cfg.Self = id
		o.open(2)
		o.SetRoster(&roster.Roster{Number: 1, Members: make([]roster.Member, 1000)})
		o.SetConditions(manifest.Conditions{Congested: true})
		first := o.run(0).Manifest
		o.write(notes("w", 1))
		for second := range inSecond {
			if o.run(time.Second).Manifest != first {
				inSecond[second]++
				break
			}
		}
	}
	if slices.Min(inSecond[:]) < 3 || slices.Max(inSecond[:]) > 7 {
		t.Errorf("100 versions fell into the pace's twenty seconds as %v", inSecond)
	}
}

func TestALinkIsNeverReleasedEarly(t *testing.T) {
	o := newOwner()
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 { // long enough to use up a chain
		if rng.IntN(1500) == 0 {
			o.now.Wall += rng.Int64N(600e6) - 300e6
		}
		o.now.Wall -= 100
		r := o.run(2900 * time.Millisecond)
		if r.Vouched.Mono > o.now.Mono || r.Beat.Wall(r.Manifest.Signed) > o.now.Wall ||
			o.now.Age(r.Vouched) > 2*manifest.BeatEvery || r.Manifest.Chain().Check(r.Manifest.FirstBeat(), r.Beat) != nil {
			t.Fatalf("at %+v: %+v", o.now, r)
		}
	}
}

func TestAnUpdateIsSmallAndCheap(t *testing.T) {
	o, m := harbour()
	held := pull(nil, m)
	o.write(notes("fresh", 30))
	m = o.run(0).Manifest
	update := m.AppendSince(nil, held)
	if size := len(m.Bytes()) + len(update); size > 800 {
		t.Errorf("thirty new words take %d bytes", size)
	}
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return // the detector adds allocations of its own
	}
	if allocs := allocated.By(func() { must(manifest.Assemble(m.Head, held, update)) }); allocs > 6 {
		t.Errorf("%v allocations", allocs)
	}
}

func TestFoldsLeaveKeepersNoGapAndLittleToFetch(t *testing.T) {
	o, keeper := among(1000), kept{}
	o.write(notes("first", 40_000))
	_, first := keeper.fetch(o.settle(), o).sent()
	base, folds := o.settle().Stack()[0].Name, map[tier.Name]bool{}
	for i := range 450 {
		o.write(notes(fmt.Sprint("w", i, "x"), 30))
		m := o.run(time.Second).Manifest
		for _, listed := range m.Stack() { // the keeper is always a second behind, but for the layers that are offered
			if folds[listed.Name] && manifest.SliceNamed(keeper, m.Owner, 0, &listed.Name) == nil {
				t.Fatalf("after %d s the keeper lacks a fold that is in use", i)
			}
		}
		if next := m.NextStack(); len(next) > 0 {
			folds[next[len(next)-1].Name] = true
		}
		if keeper.fetch(m, o); !ruledOut(t, wordQuery("absent"), m, keeper) || m.Stack()[0].Name != base || m.Size() > 2000 {
			t.Fatalf("after %d s: %d bytes, tiers %v", i, m.Size(), m.Stack())
		}
	}
	_, fetched := keeper.sent()
	if beyond := (fetched - first) / (450 * 30); beyond > 60 || !folds[o.settle().Stack()[1].Name] {
		t.Errorf("%d bytes were fetched for each new record, in %d folds", beyond, len(folds))
	}
}

func TestABulkLoadIsSummarisedWhenItPauses(t *testing.T) {
	o, keeper := among(1000), kept{}
	for i := range 8 {
		o.write(notes(fmt.Sprint("w", i, "x"), 9000))
		keeper.fetch(o.run(500*time.Millisecond).Manifest, o)
	}
	m := o.run(1500 * time.Millisecond).Manifest
	if layers, _ := keeper.fetch(m, o).sent(); layers != entry.Slices || !ruledOut(t, wordQuery("absent"), m, keeper) {
		t.Errorf("%d layers were made, and the last version has %v", layers, m.Stack())
	}
}

func TestDeletesNarrow(t *testing.T) {
	o, far := among(10), notes("far", 5000)
	var ids []string
	for _, r := range far {
		r.Shape, r.Tags, ids = geo.Point(-70, -30), []string{record.InstrumentTerm("sonar")}, append(ids, r.ID)
	}
	o.write(append(notes("near", 5000), far...))
	o.settle()
	o.write(nil, ids...)
	m := o.run(30 * time.Second).Manifest
	for name, q := range map[string]*query.Query{
		"word":       wordQuery("far7"),
		"area":       query.Intersecting(box(-71, -31, -69, -29)),
		"instrument": query.AnyTag(far[0].Tags...),
	} {
		if !ruledOut(t, q, m, o) {
			t.Errorf("the deleted records' %s is still there", name)
		}
	}
	if files := must(o.cfg.FS.List(".")); len(files) != 2 || m.Records != 5000 {
		t.Errorf("%d records, files %v", m.Records, files)
	}
}

func TestAPurgeDropsTheWordsOfEvenOneRecord(t *testing.T) {
	o, records := among(10), notes("near", 9000)
	o.write(records)
	o.settle()
	o.write(nil, records[7].ID)
	if ruledOut(t, wordQuery("near7"), o.run(30*time.Second).Manifest, o) {
		t.Fatal("one delete has narrowed the manifest, so this test shows nothing")
	}
	o.store.Purge()
	if m := o.run(20 * time.Second).Manifest; !ruledOut(t, wordQuery("near7"), m, o) || ruledOut(t, wordQuery("near8"), m, o) {
		t.Error("the manifest has the deleted record's word, or lacks a live one's")
	}
	if files := must(o.cfg.FS.List(".")); len(files) != 2 {
		t.Errorf("the files are %v", files)
	}
}

func TestACensusOfTheLastReleaseIsNotPublishedAsWhole(t *testing.T) {
	o := among(10)
	o.write(notes("near", 10))
	for _, outdated := range []bool{true, false} {
		o.store.SetCensusOutdated(outdated)
		if census := must(o.settle().Properties().Unpack()); census.More != outdated {
			t.Errorf("outdated %v: the census has More %v", outdated, census.More)
		}
	}
}

func TestARestartKeepsTheLayersButNeverTrustsThem(t *testing.T) {
	o, before := harbour()
	o.open(2)
	m := o.run(0).Manifest
	if m.Stack()[0].Name != before.Stack()[0].Name || m.Version.Incarnation() != 2 || m.FirstBeat() == before.FirstBeat() ||
		!ruledOut(t, wordQuery("kelp"), m, o) || ruledOut(t, wordQuery("flooding"), m, o) {
		t.Errorf("after a restart: version %#x, layers %v", m.Version, m.Stack())
	}

	// Another store with the same sequence number, beside the old checkpoint.
	other := newOwner()
	other.write(notes("kelp", 1))
	other.write(notes("seal", 1))
	other.cfg.FS = o.cfg.FS
	other.open(3)
	for _, more := range []int{0, 2100} { // the second time, after a fold on top of the old layer
		other.write(notes("x", more))
		if ruledOut(t, wordQuery("kelp0"), other.settle(), other) {
			t.Error("the checkpoint of another store hides a word")
		}
	}
}

// watched counts the segments that are read for their entries.
type watched struct {
	manifest.Snapshot
	loads *int
}

func (w watched) Summaries() []summary.Source {
	sources := w.Snapshot.Summaries()
	for i, source := range sources[:len(sources)-1] {
		sources[i].Entries = func(after uint64, emit func(entry.Run) error) error {
			*w.loads++
			return source.Runs(after, emit)
		}
	}
	return sources
}

func TestAFoldAfterARestartReadsOnlyWhatTheTiersLack(t *testing.T) {
	o := newOwner()
	o.write(notes("old", 60_000))
	o.store.Merge(2)
	o.settle()
	o.write(notes("late", 1)) // only in a tier on the heap, which a restart forgets
	loads := 0
	o.cfg.Snapshot = func() manifest.Snapshot { return watched{o.store.Snapshot(), &loads} }
	o.open(2)
	o.write(notes("new", 9000))
	m := o.settle()
	if len(m.Stack()) != 2 || loads != 0 {
		t.Errorf("%d tiers, after %d readings of the segment", len(m.Stack()), loads)
	}
	for _, word := range []string{"old7", "late0", "new7"} {
		if ruledOut(t, wordQuery(word), m, o) {
			t.Errorf("%q is lost", word)
		}
	}
}

func TestADamagedCheckpointCostsOnlyARebuild(t *testing.T) {
	for file := range 2 {
		o, _ := harbour()
		name := must(o.cfg.FS.List("."))[file]
		data := must(vfs.ReadFile(o.cfg.FS, name))
		clear(data[len(data)/4 : len(data)/2])
		if err := vfs.WriteFile(o.cfg.FS, name, data); err != nil {
			t.Fatal(err)
		}
		o.open(2)
		if m := o.run(0).Manifest; !ruledOut(t, wordQuery("kelp"), m, o) || ruledOut(t, wordQuery("erosion"), m, o) {
			t.Errorf("wrong after damage to %s", name)
		}
	}
}

func TestAFullDiskCostsOnlyAsks(t *testing.T) {
	o := newOwner()
	o.store.Apply(notes("w", 5000))
	disk := o.cfg.FS.(*vfs.Mem)
	disk.SetCapacity(1)
	o.open(2)
	o.now = o.now.Add(time.Minute)
	if _, err := o.Maintain(o.now); err == nil {
		t.Error("the full disk went unreported")
	}
	if r, _ := o.Tick(o.now); ruledOut(t, wordQuery("w7"), r.Manifest, o) {
		t.Error("a word is lost")
	}
	disk.SetCapacity(1 << 20)
	if !ruledOut(t, wordQuery("kelp"), o.settle(), o) {
		t.Error("the filter was not built once there was room")
	}
}

func TestConcurrentWritesAndUpkeep(t *testing.T) {
	o := newOwner()
	var writers sync.WaitGroup
	for w := range 4 {
		writers.Go(func() {
			for i := range 20 {
				records := notes(fmt.Sprint("w", w, "x", i, "y"), 150)
				o.write(records)
				if o.JudgeSelf(prunerOf(wordQuery(records[i].ID))).RuledOut() {
					t.Error("an applied word is ruled out")
				}
			}
		})
	}
	for o.store.Snapshot().Seq() < 80 {
		o.run(time.Second)
	}
	writers.Wait()
	m := o.settle()
	for _, r := range o.store.Records() {
		if prunerOf(wordQuery(r.ID)).Judge(m, o).RuledOut() {
			t.Fatalf("%s is lost", r.ID)
		}
	}
}

func TestTheCountOfRecordsFollows(t *testing.T) {
	o := among(3)
	records := notes("w", 3)
	done := o.Widen(records)
	o.run(0) // signs before the write is applied
	o.store.Apply(records)
	done()
	if m := o.run(manifest.BeatEvery).Manifest; m.Records != 3 || m.Seq != 1 {
		t.Errorf("%d records at sequence %d", m.Records, m.Seq)
	}
}

func TestTwoHistoriesOfOneIncarnationKeepApart(t *testing.T) {
	first, second := newOwner(), newOwner()
	second.now.Wall += 1234
	a, b := first.settle(), second.settle()
	if gap := max(a.Version, b.Version) - min(a.Version, b.Version); a.Version.Incarnation() != b.Version.Incarnation() || gap < 1000 {
		t.Errorf("versions %d and %d", a.Version, b.Version)
	}
}

func TestAMergeOfFoldedSegmentsIsNeverRead(t *testing.T) {
	o := newOwner()
	for _, stem := range []string{"a", "b"} {
		o.write(notes(stem, 30_000))
		o.store.Merge(1)
	}
	o.settle()
	o.store.Merge(3)
	loads := 0
	o.cfg.Snapshot = func() manifest.Snapshot { return watched{o.store.Snapshot(), &loads} }
	o.open(2)
	loads = 0
	for i := range 3 {
		o.write(notes(fmt.Sprint("new", i, "x"), 2100))
		o.settle()
	}
	o.open(3)
	if m := o.settle(); loads != 0 || ruledOut(t, wordQuery("a7"), m, o) {
		t.Errorf("the merged segment was read %d more times, or its word is lost", loads)
	}
}
