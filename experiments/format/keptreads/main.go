// Command keptreads counts the pages that keepers read of one archive's tier at 60 billion records, from a cold cache with
// room for all. The figures are for one layer at one of three sites, at 2,000 searches a second. See journal/hints.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

const (
	perMinute = 2000 * 60 / 3
	// inArea is the share of searches with an area that make a claim about one archive.
	inArea = 0.15
)

func main() {
	flag.Parse()
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: 5113, Archives: 1000, Records: 60e9}))
	for _, rank := range flag.Args() { // by size, from 0
		archive := abridged.BySize(c)[must(strconv.Atoi(rank))]
		var runs []entry.Run
		for _, stored := range must(abridged.Summarise(c, archive, func(uint64) bool { return true }, make(chan struct{}, runtime.GOMAXPROCS(0)))) {
			must(0, must(abridged.Source(stored, 0)).Entries(0, func(run entry.Run) error { runs = append(runs, run); return nil }))
		}
		size := c.Members[archive].Size
		own := must(tier.Build(must(entry.Join(runs...)), nil, tier.Options{Now: abridged.Start / 1e6, Lasting: true, MostIDs: 1 << 22, MostVisits: max(size/2, 1<<24)}))
		fmt.Printf("rank %s: %d records, layers of %.1f MB\n", rank, size, float64(own.LayerSize)/1e6)
		for _, forecast := range []bool{false, true} {
			replay(c, archive, own, forecast)
		}
	}
}

func replay(c *corpus.Corpus, archive int, own *tier.Tier, forecast bool) {
	path := must(os.MkdirTemp("", "kept"))
	defer os.RemoveAll(path)
	dir, cache := vfs.OS(path), pagecache.New(2<<30)
	file := must(dir.Create("tier"))
	for slice := range entry.Slices {
		must(0, own.Slice(slice).Top().Store(file))
	}
	must(0, vfs.Evict(file))
	mapping := must(dir.Map("tier"))
	in := tier.Extent{File: cache.Open(mapping, uint64(len(mapping.Bytes())), nil)}
	var layers []*tier.Layer
	var f pagecache.Forecast
	for slice := range entry.Slices {
		l := own.Slice(slice).Top()
		in.At, in.Size = in.At+in.Size, l.Size()
		layers = append(layers, must(tier.Load(l.Label, in, nil)))
		layers[slice].Forecast(&f)
	}
	if forecast {
		var r pagecache.Reader
		for _, part := range f[pagecache.Likely] {
			must(0, r.Read(in.File, make([]byte, part.End-part.At), part.At))
		}
		r.Reset()
	}
	filed, m, rng := tier.Crown(layers, nil), must(mix.New(c, c.Name, 1)), rand.New(rand.NewPCG(1, 2))
	home := cells.AreaOf(must(mixquery.Translate(&mix.Query{Area: c.Bays[c.Members[archive].Home].Outline, From: mix.Dawn, To: mix.Dusk})).Split().Intersects)
	fmt.Printf("  %.2f MB read ahead; pages a second:", float64(cache.Stats().Bytes)/entry.Slices/1e6)
	var p tier.Prover
	for minute := range 10 {
		before := cache.Stats().Misses
		for i := range perMinute {
			q := m.Query(uint64(minute*perMinute + i))
			keys := []entry.Key{}
			if q.Prefix != "" {
				keys = append(keys, entry.PrefixKey(q.Prefix))
			}
			for _, word := range q.Words {
				keys = append(keys, entry.WordKey(word.String()))
			}
			if q.Area != nil && rng.Float64() > inArea {
				continue
			}
			for _, key := range keys {
				w := tier.Want{Key: key, Uses: tier.AllUses, Until: q.To}
				if q.Area != nil {
					w.Uses, w.Area = tier.NoUses, home
				}
				// A word that is absent is proved, and so is about a third of the others.
				floor := tier.Floor{Time: q.From, Strict: rng.IntN(3) > 0}
				for p.Prove(nil, filed.Slice(key.Slice()), &w, floor); p.Missed() && p.Await(nil); {
					p.Prove(nil, filed.Slice(key.Slice()), &w, floor)
				}
				p.End()
			}
		}
		fmt.Printf(" %.2f", float64(cache.Stats().Misses-before)/entry.Slices/60)
	}
	fmt.Printf("; then it holds %.2f MB\n", float64(cache.Stats().Bytes)/entry.Slices/1e6)
}
