// Command foldcost measures each part of a fold that shelves make, and of one that their head makes, on real pieces of the
// largest archive of 60 billion records. It counts CPU time and bytes, with no network.
//
//	foldcost -dir D -build 2     builds the pieces of two of its 110 shelves, and keeps their entries in D
//	foldcost -dir D -shelves N   folds those of the first N
package main

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/tidebench/sorted"
)

const allShelves = 110

var (
	dir     = flag.String("dir", ".", "for the entries")
	seed    = flag.Uint64("seed", 9041, "of the corpus")
	build   = flag.Int("build", 0, "shelves whose pieces to build")
	shelves = flag.Int("shelves", 1, "shelves whose pieces to fold")
	profile = flag.String("profile", "", "write a CPU profile to this file")
)

func main() {
	if flag.Parse(); *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	if *build > 0 {
		buildPieces()
		return
	}
	held, records, stored := make([][]entry.Run, *shelves), int64(0), 0
	for shelf := range held {
		for _, name := range must(filepath.Glob(filepath.Join(*dir, fmt.Sprint(shelf, "-*.run")))) {
			run := entry.Run(must(os.ReadFile(name)))
			held[shelf], records, stored = append(held[shelf], run), records+run.Records(), stored+len(run)
		}
	}
	fmt.Printf("%d records, whose entries take %.1f bytes each on the shelves\n", records, float64(stored)/float64(records))
	o := tier.Options{Now: corpus.Present, Lasting: true, MostIDs: 1 << 22, MostVisits: max(1<<24, records/2)}
	byShelves(held, o).print("by the shelves", records)
	byHead(held, o).print("by the head", records)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func buildPieces() {
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: *seed, Archives: 1000, Records: 60e9}))
	most := slices.MaxFunc(c.Members, func(a, b corpus.Archive) int { return cmp.Compare(a.Size, b.Size) }).Size
	share := sorted.Share{
		Corpus: c, Archive: slices.IndexFunc(c.Members, func(a corpus.Archive) bool { return a.Size == most }),
		PieceRecords: index.MaxDocs, Takes: func(piece int) bool { return piece%allShelves < *build },
	}
	var builders errgroup.Group
	builders.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range must(share.Pieces()) {
		builders.Go(func() error {
			var made index.Byproducts
			must(0, share.WritePiece(&index.Output{Writer: io.Discard, Byproducts: &made}, p.Records))
			return os.WriteFile(filepath.Join(*dir, fmt.Sprintf("%d-%03d.run", p.Number%allShelves, p.Number)), made.Entries, 0o600)
		})
	}
	must(0, builders.Wait())
}

type costs struct {
	holders, makers, head              time.Duration
	among, toHead, scratch, tier, sent int
}

func (c *costs) print(name string, records int64) {
	each := func(n int) float64 { return float64(n) / float64(records) }
	fmt.Printf("%s: ns a record at holders %.0f, makers %.0f, head %.0f; bytes among shelves %.2f, to the head %.2f, its scratch %.2f, tier %.2f, to keepers %.2f\n",
		name, each(int(c.holders)), each(int(c.makers)), each(int(c.head)), each(c.among), each(c.toHead), each(c.scratch), each(c.tier), each(c.sent))
}

func (c *costs) store(l *tier.Layer) {
	must(0, l.Store(io.Discard))
	c.tier, c.sent = c.tier+l.Size(), c.sent+l.SentSize()
}

// timed adds the CPU time of the whole process while it does something.
func timed(sum *time.Duration, do func()) {
	var before, after unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &before))
	do()
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &after))
	*sum += time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

func byShelves(held [][]entry.Run, o tier.Options) *costs {
	c := new(costs)
	gather := func(slice int, ids bool) (all entry.Run) {
		var given []entry.Run
		for _, runs := range held {
			timed(&c.holders, func() {
				var read []entry.Run
				for _, run := range runs {
					read = append(read, must(entry.ReadSlice(io.NewSectionReader(bytes.NewReader(run), 0, int64(len(run))), slice)))
				}
				given = append(given, must(entry.JoinSlice(slice, ids, read...)))
			})
			c.among += len(given[len(given)-1])
		}
		timed(&c.makers, func() { all = must(entry.JoinSlice(slice, true, given...)) })
		return all
	}
	var plan *tier.Plan
	first := gather(0, true)
	timed(&c.makers, func() { plan = must(tier.NewPlan(first, o)) })
	for slice := range entry.Slices {
		var sent []byte
		run := gather(slice, !plan.NoIDs)
		timed(&c.makers, func() { sent = must(plan.Encode(slice, run)) })
		timed(&c.head, func() { c.store(must(plan.Open(slice, sent, nil))) })
		c.toHead += len(sent)
	}
	return c
}

func byHead(held [][]entry.Run, o tier.Options) *costs {
	c := new(costs)
	var given []entry.Run
	for _, runs := range held {
		timed(&c.holders, func() { given = append(given, must(entry.Join(runs...))) })
		c.toHead += len(given[len(given)-1])
	}
	timed(&c.head, func() {
		all := must(entry.Join(given...))
		b := must(tier.NewBuilder(all, nil, o))
		for slice := range entry.Slices {
			c.store(must(b.Layer(slice)))
		}
		c.scratch = c.toHead + len(all)
	})
	return c
}
