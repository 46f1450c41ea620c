package manifest_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/summary/manifest"
)

// layered returns an owner with a tier in a file for each of some segments, and counts how often a segment is read from then on.
func layered(t *testing.T, sizes ...int) (o *owner, reads *int) {
	o, reads = among(10), new(int)
	o.cfg.Snapshot = func() manifest.Snapshot { return watched{o.store.Snapshot(), reads} }
	o.open(2)
	for i, size := range sizes {
		o.write(notes(fmt.Sprint("s", i, "x"), size))
		o.store.Merge(1)
		o.settle()
	}
	if got := len(o.settle().Stack()); got != len(sizes) {
		t.Fatalf("%d tiers", got)
	}
	*reads = 0
	return o, reads
}

func TestAFoldMergesRunsAndReadsASegmentOnlyIfItsRunIsLost(t *testing.T) {
	for want, lose := range []bool{false, true} {
		o, reads := layered(t, 30_000, 9000)
		for _, name := range must(o.cfg.FS.List(".")) {
			if lose && strings.HasSuffix(name, ".run") {
				must(0, o.cfg.FS.(*vfs.Mem).FlipBit(name, 99_999))
			}
		}
		for i := range 3 {
			o.write(notes(fmt.Sprint("new", i, "x"), 3000))
			o.settle()
		}
		m := o.settle()
		if files := must(o.cfg.FS.List(".")); len(m.Stack()) != 2 || *reads != want || len(files) != 4 {
			t.Errorf("lost %v: %d tiers after %d readings, in the files %v", lose, len(m.Stack()), *reads, files)
		}
		if slices.ContainsFunc([]string{"s0x7", "s1x7", "new0x7", "new2x7"}, func(w string) bool { return ruledOut(t, wordQuery(w), m, o) }) {
			t.Errorf("lost %v: a word is gone", lose)
		}
	}
}

func TestAPurgeRebuildsOnlyTheTiersFromTheLowestWithADeletedRecord(t *testing.T) {
	for lowest := range 3 {
		o, reads := layered(t, 40_000, 20_000, 9000)
		before, word := o.settle().Stack(), fmt.Sprint("s", lowest, "x7")
		o.write(nil, word)
		o.store.Purge()
		m, kept := o.settle(), 0
		for kept < len(m.Stack()) && m.Stack()[kept].Name == before[kept].Name {
			kept++
		}
		if kept != lowest || !ruledOut(t, wordQuery(word), m, o) || ruledOut(t, wordQuery("s2x8"), m, o) {
			t.Errorf("after a delete from tier %d, %d stayed, in %d readings; or the words are wrong", lowest, kept, *reads)
		}
	}
}

func TestALoadBeyondTheLargestTierBecomesSeveralThatARestartKeeps(t *testing.T) {
	defer manifest.Shrink()()
	o := newOwner()
	for i := range 10 {
		o.store.Apply(notes(fmt.Sprint("s", i, "x"), 140))
		o.store.Merge(1)
	}
	o.open(2)
	before := o.settle().Stack()
	o.open(3)
	m := o.settle()
	if len(before) != 5 || m.Stack()[4].Name != before[4].Name || ruledOut(t, wordQuery("s3x7"), m, o) || !ruledOut(t, wordQuery("kelp"), m, o) {
		t.Errorf("%d tiers, and %d after a restart; or the words are wrong", len(before), len(m.Stack()))
	}
}

func TestAnAddendumNamesNoLayerThatMayNotHaveLeft(t *testing.T) {
	o, m := harbour()
	keeper := kept{}.fetch(m, o)
	o.write(notes("signed", 1))
	version := o.run(0).Manifest
	o.write(notes("later", 1))
	addendum := must(o.Addendum(o.now))
	for word, want := range map[string]bool{"kelp": true, "signed0": false, "later0": false} {
		if ruledOut(t, wordQuery(word), addendum, keeper) != want || version.SameLayers(m) {
			t.Errorf("%q is not ruled out as it should be, or the version has no new layers", word)
		}
	}
	m = o.settle()
	if o.write(notes("last", 1)); !must(o.Addendum(o.now)).SameLayers(m) {
		t.Error("addenda still name an older stack")
	}
}

func TestManyArchivesThatLoadSlowlyAtOnceMakeFewTiers(t *testing.T) {
	o, keeper := among(1000), kept{}
	for i := range 20 {
		o.write(notes(fmt.Sprint("w", i, "x"), 2000))
		for range 15 {
			keeper.fetch(o.run(time.Second).Manifest, o)
		}
	}
	m := o.run(time.Minute).Manifest
	_, all := keeper.fetch(m, o).sent()
	if _, live := (kept{}).fetch(m, o).sent(); all > live*3/2 || !ruledOut(t, wordQuery("kelp"), m, keeper) {
		t.Errorf("keepers were sent %d bytes, of which %d are in use", all, live)
	}
}

func TestNoMatchIsEliminatedForAWordTooRareToListItsVisits(t *testing.T) {
	o, m := harbour()
	if j := proved(t, prunerOf(query.All(wordQuery("w7"), query.Intersecting(box(9.9, 49.9, 10.1, 50.1)))), m, o); j.RuledOut() || j.Bound() < 1e15 {
		t.Errorf("%+v", j)
	}
}

func TestNoMatchIsEliminatedByAFoldThatALoadOvertook(t *testing.T) {
	o, _ := layered(t, 40_000)
	o.write(notes("before", 9000))
	o.Tick(o.now)
	if o.now = o.now.Add(5 * time.Second); !must(o.Maintain(o.now)) {
		t.Fatal("no fold was due")
	}
	o.write(notes("during", 9000))
	if m := o.run(0).Manifest; len(m.Stack()) != 2 || ruledOut(t, wordQuery("during7"), m, o) {
		t.Errorf("the load's word is ruled out, or the fold is not among the %d tiers", len(m.Stack()))
	}
}

// Runs leave out the prefixes that the bottom tier passes, and it passes one in a few hundred by chance. The next one will not.
func TestNoMatchIsEliminatedByANewBottomTier(t *testing.T) {
	o, _ := layered(t, 9000)
	first, d := o.settle().Stack()[0].Name, dice{rand.New(rand.NewPCG(1, 1))}
	var words []string
	for range 4 {
		records := notes(fmt.Sprint("r", len(words), "x"), 3000)
		for _, r := range records {
			r.Text = fmt.Sprintf("q%07d", d.IntN(1e7))
			words = append(words, r.Text)
		}
		o.write(records)
		o.settle()
	}
	m := o.settle()
	for _, word := range words {
		if m.Stack()[0].Name == first || prunerOf(&query.Query{Op: query.Prefix, Words: []string{word}}).Judge(m, o).RuledOut() {
			t.Fatalf("%s* is ruled out, or the bottom tier is the same", word)
		}
	}
}
