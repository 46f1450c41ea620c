package tier

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
)

// onDisk returns a copy of a tier in a real file, of which its cache holds nothing. Empty makes that so again.
func onDisk(t testing.TB, own *Tier) (filed *Tier, cache *pagecache.Cache, empty func()) {
	dir, cache := vfs.OS(t.TempDir()), pagecache.New(64<<20)
	file := must(dir.Create("tier"))
	for _, l := range own.layers {
		must(0, l.Store(file))
	}
	must(0, errors.Join(vfs.Evict(file), file.Close()))
	mapping := must(dir.Map("tier"))
	t.Cleanup(func() { _ = mapping.Close() })
	in, layers := Extent{File: cache.Open(mapping, uint64(len(mapping.Bytes())), nil)}, []*Layer(nil)
	for _, l := range own.layers {
		in.At, in.Size = in.At+in.Size, l.Size()
		layers = append(layers, must(Load(l.Label, in, nil)))
	}
	empty = func() {
		for cache.Stats().Bytes > pagecache.PageBytes { // a frame stays while it is being filled
			cache.Resize(0)
		}
		cache.Resize(64 << 20)
	}
	empty()
	return Crown(layers, nil), cache, empty
}

func TestColdLookUpsNeverWaitAndEndAsWarmOnesDo(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 0))
	records := entrytest.Records(rng, 20_000)
	run := entrytest.Run(records)
	own := must(Build(run, nil, Options{Now: entrytest.Now}))
	filed, cache, empty := onDisk(t, own)
	var keys []entry.Key
	for slice := range entry.Slices {
		for c, _ := run.Slice(slice); c.Next(); {
			keys = append(keys, c.Key, c.Key^1<<40)
		}
	}

	misses := 0
	for i := range 50 {
		empty()
		w, floor := busiest(rng), Floor{Time: entry.Never, Strict: i%4 == 3}
		if i%2 == 0 {
			w.Key = keys[rng.IntN(len(keys))]
		}
		want, wantOutcome := new(Prover).Prove(nil, own.Slice(w.Key.Slice()), w, floor)
		for p, round := new(Prover), 0; ; round++ {
			waits := cache.Stats().Waits
			got, outcome := p.Prove(nil, filed.Slice(w.Key.Slice()), w, floor)
			if cache.Stats().Waits != waits || round > MostRounds || p.Missed() && (outcome != NotHeld || len(got) > 0) {
				t.Fatalf("round %d waited, or gave outcome %d from pages that it lacked", round, outcome)
			}
			if !p.Missed() {
				if outcome != wantOutcome || !bytes.Equal(got, want) {
					t.Fatalf("proof %d differs", i)
				}
				break
			}
			misses++
			p.Await(nil)
		}
		empty()
		truth, _ := new(Prover).Look(own.Slice(w.Key.Slice()), w)
		if seen, ok := new(Prover).Look(filed.Slice(w.Key.Slice()), w); ok && fmt.Sprint(seen) != fmt.Sprint(truth) {
			t.Fatalf("look %d saw %+v, not %+v", i, seen, truth)
		}
	}

	find := func(in *Tier, stop func() bool) (passed []entry.Key) {
		empty()
		spare.bucket = 0
		new(Finder).Find(in, slices.Clone(keys), stop, func(k entry.Key) { passed = append(passed, k) })
		slices.Sort(passed)
		return passed
	}
	want := find(own, nil)
	for _, k := range find(filed, AtOnce) {
		if _, passes := slices.BinarySearch(want, k); !passes {
			t.Fatalf("key %x was found in a hurry, and is not there", k)
		}
	}
	if got := find(filed, nil); !slices.Equal(got, want) || misses == 0 || filed.Damaged() {
		t.Errorf("%d keys of %d were found, after %d misses", len(got), len(want), misses)
	}
}

func TestProofsNeedNoPageBeyondTheForecastOfASmallLayer(t *testing.T) {
	rng := rand.New(rand.NewPCG(12, 0))
	filed, _, _ := onDisk(t, must(Build(entrytest.Run(entrytest.Records(rng, 20_000)), nil, Options{Now: entrytest.Now})))
	var f pagecache.Forecast
	var r pagecache.Reader
	for _, l := range filed.layers {
		l.Forecast(&f)
	}
	for _, part := range f[pagecache.Likely] {
		must(0, r.Read(filed.layers[0].file, make([]byte, part.End-part.At), part.At))
	}
	r.Reset()
	var p Prover
	for range 200 {
		w := busiest(rng)
		if _, outcome := p.Prove(nil, filed.Slice(w.Key.Slice()), w, noFloor); outcome != Proved {
			t.Fatalf("outcome %d; a page was lacking: %v", outcome, p.Missed())
		}
	}
}

func TestAForecastLeavesOutTheLargePartsOfALayer(t *testing.T) {
	l := &Layer{Label: Label{Shape: Shape{depth: maxDepth}}, pagesEnd: 300 << 20}
	l.layout, _ = newLayout(maxDepth, 500<<20, 1<<20, 1<<20, maxOmitted)
	var f pagecache.Forecast
	l.Forecast(&f)
	likely := f[pagecache.Likely]
	if len(likely) == 0 || likely[0].At != uint64(l.nodesAt) || likely[len(likely)-1].End > uint64(l.nodesAt)+2*likelyPart {
		t.Errorf("%v is not the top of the tree, at %d", likely, l.nodesAt)
	}
}

func TestATierIsBuiltOnACrestWithNoRead(t *testing.T) {
	rng := rand.New(rand.NewPCG(10, 0))
	own := must(Build(entrytest.Run(entrytest.Records(rng, 20_000)), nil, Options{Now: entrytest.Now}))
	filed, cache, empty := onDisk(t, own)
	filed.Crest()
	for _, records := range []int{3, 300, 10_000} {
		empty()
		before := cache.Stats().Misses
		upper := must(Build(entrytest.Run(entrytest.Records(rng, records)), filed, Options{Now: entrytest.Now, AtOnce: true}))
		if read := cache.Stats().Misses - before; read > 0 {
			t.Errorf("a tier of %d records read %d pages", records, read)
		}
		if l := upper.layers[7]; must(Open(l.Label, sent(l), own.Slice(7), MaxLayerSize)).Name != upper.Name {
			t.Errorf("a keeper finds another name for a tier of %d records", records)
		}
	}
}

// BenchmarkProof compares a layer on the heap with one whose pages the cache holds.
func BenchmarkProof(b *testing.B) {
	rng := rand.New(rand.NewPCG(11, 0))
	own := must(Build(entrytest.Run(entrytest.Records(rng, 50_000)), nil, Options{Now: entrytest.Now}))
	filed, _, _ := onDisk(b, own)
	for _, l := range filed.layers {
		must(0, l.Verify())
	}
	for name, in := range map[string]*Tier{"heap": own, "cached": filed} {
		b.Run(name, func(b *testing.B) {
			var p Prover
			var proof []byte
			for b.Loop() {
				w := Want{Key: entry.Key(rng.Uint64()) &^ 3}
				p.Warm([]LookUp{{in.Slice(w.Key.Slice()), w.Key}}, true)
				proof, _ = p.Prove(proof[:0], in.Slice(w.Key.Slice()), &w, noFloor)
			}
		})
	}
}
