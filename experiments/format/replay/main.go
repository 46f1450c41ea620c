// Command replay measures variants of the new tiers on the claims that today's planner made. It reads the trace that
// tidebench requests writes with ../trace.patch, builds each archive's stack through the same writes, and proves and checks every claim.
//
//	go run ./format/replay -trace FILE -seed 811 -records 100000000 chosen fan=3 page=64,upper=64
package main

import (
	"encoding/gob"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/experiments/format/field"
	"tidewater/experiments/format/tier"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

var (
	traceFile = flag.String("trace", "", "of tidebench requests with the same seed and records; with none, only upkeep is measured")
	seed      = flag.Uint64("seed", 1, "of the corpus")
	records   = flag.Int64("records", 100_000_000, "in all archives")
	every     = flag.Int("every", 1, "take one archive of this many, in order of size")
	sizes     = flag.Bool("sizes", false, "print the size of each archive's stack")
	writing   = flag.Duration("writing", 10*time.Minute, "at 10,000 records a second; upkeep is of the second half")

	measuredFrom int64
)

// totals are sums by name.
type totals map[string]float64

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	flag.Parse()
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: *seed, Archives: 1000, Records: *records}))
	m := must(mix.New(c, c.Name, c.Seed))
	var traces []trace
	if *traceFile != "" {
		must(0, gob.NewDecoder(must(os.Open(*traceFile))).Decode(&traces))
	}
	searches := prepare(m, traces)
	writes := field.Writes(c, m, abridged.Start, 10_000, writing.Seconds())
	measuredFrom = abridged.Start + writing.Microseconds()/2

	var variants []*options
	var sums []totals
	for _, name := range flag.Args() {
		variants, sums = append(variants, must(parseOptions(name))), append(sums, totals{})
	}
	stacks, kept := make([]*tier.Stack, c.Archives), make([][]tier.Slice, c.Archives)
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, archive := range abridged.BySize(c) {
		if i%*every != *every/2 {
			continue
		}
		group.Go(func() error {
			size := c.Members[archive].Size
			whole := loaded(c, archive, 0, size)
			versions := versionsOf(c, writes[archive], whole.entries)
			for v, variant := range variants {
				o := &owner{options: variant, dice: corpus.NewDice(uint64(archive)), cost: totals{}}
				for level, from := 0, int64(0); level <= o.aged; level++ {
					b := whole
					if to := size - size>>(2*level+2); o.aged > 0 && level < o.aged {
						b, from = loaded(c, archive, from, to), to
					} else if o.aged > 0 {
						b = loaded(c, archive, from, size)
					}
					b.at = abridged.Start
					o.push(ownTier{batch: b})
				}
				for _, b := range versions {
					o.add(b)
				}
				stack, layers := o.finish()
				o.cost["tiers"] = float64(len(stack.Shapes))
				for _, s := range searches {
					s.replay(o, int32(archive), stack, layers)
				}
				if *sizes {
					fmt.Printf("%d records: %.1f MB, and %.1f as sent\n", size, o.cost["kept"]/1e6, o.cost["kept as sent"]/1e6)
				}
				mu.Lock()
				for name, n := range o.cost {
					sums[v][name] += n * float64(*every)
				}
				if v == 0 && len(searches) > 0 {
					stacks[archive], kept[archive] = stack, layers
				}
				mu.Unlock()
			}
			return nil
		})
	}
	must(0, group.Wait())
	for v, variant := range variants {
		report(variant, sums[v], searches)
	}
	if len(searches) > 0 {
		timeProbes(variants[0], searches, stacks, kept)
	}
}

func report(o *options, sum totals, searches []*search) {
	seconds, groups := writing.Seconds()/2, float64(o.groups)
	fmt.Printf("%s: %.1f tiers, %.1f versions/s with shapes of %.0f B. A keeper: %.1f KB/s, %.0f µs/s to open, %.1f MB (%.1f as sent). Owners build for %.2f cores\n",
		o.name, sum["tiers"]/1000, sum["versions"]/seconds, sum["shape bytes"]/sum["versions"], sum["sent"]/groups/seconds/1e3,
		sum["open s"]/groups/seconds*1e6, sum["kept"]/groups/1e6, sum["kept as sent"]/groups/1e6, sum["build s"]/seconds)
	kinds := map[string]float64{}
	for _, s := range searches {
		kinds[s.Kind]++
		kinds["all"]++
	}
	if len(searches) > 0 {
		fmt.Printf("  With no proofs, %.1f would contend\n", sum["all bare"]/kinds["all"])
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		mean := func(name string) float64 { return sum[kind+" "+name] / kinds[kind] }
		claims := max(mean("claims"), 1e-9)
		fmt.Printf("  %-8s claims %6.1f  KB %6.1f -> %6.1f (%3.0f%%)  B a claim %4.0f = path %3.0f + pages %3.0f + lists; apart %4.0f; over 1200: %.4f  contenders %6.2f -> %6.2f of %5.2f winners\n",
			kind, claims, mean("old")/1e3, mean("new")/1e3, 100*mean("new")/max(mean("old"), 1), mean("new")/claims, mean("path")/claims, mean("pages")/claims,
			mean("apart")/claims, mean("long")/claims, mean("old contenders"), mean("contenders"), mean("winners"))
	}
}
