// Command elimination measures manifests in one process, with no store and no
// network: nodes eligible against nodes that hold a match, by kind of query, and
// the bytes and time that it takes. journal/manifest.md has its figures.
package main

import (
	"flag"
	"log"
	"os"
	"runtime/pprof"
	"strings"
	"sync"
	"time"

	"tidewater/internal/kit/corpus"
	"tidewater/internal/kit/mix"
)

func main() {
	var spec corpus.Spec
	flag.Uint64Var(&spec.Seed, "seed", 1, "of the corpus and the queries")
	flag.IntVar(&spec.Archives, "archives", 1000, "in the alliance")
	flag.Int64Var(&spec.Records, "records", 10_000_000, "in all archives together")
	writing := flag.Duration("writing", 10*time.Minute, "of virtual time with writes, after the load")
	rate := flag.Float64("rate", 10_000, "records written a second, in all archives together")
	words := flag.Bool("words", false, "measure only the filter of one archive with all the records")
	keys := flag.Bool("keys", false, "measure only the joint and pair keys that manifests do without")
	pairs := flag.Bool("pairs", false, "measure only keys for the pairs of the commonest words")
	absent := flag.Int("absent", 0, "measure only how many archives pass each of this many words that none holds")
	file := flag.String("file", "alliance", "starts the names of the files that keep the manifests and the matches for another run")
	only := flag.String("kinds", strings.Join(kinds, ";"), "of query to report, with semicolons between")
	profile := flag.String("profile", "", "file for a CPU profile of planning")
	flag.Parse()
	if *words {
		spec.Archives = 1
		saturate(must(corpus.New(spec)))
		return
	}

	c := must(corpus.New(spec))
	trials := newTrials(c)
	if *keys {
		tryKeys(c, trials)
		return
	}
	if *pairs {
		tryPairs(c, trials)
		return
	}
	writes := sync.OnceValue(func() [][]timedWrite { return schedule(c, *writing, *rate) })
	members := saved(*file+".members", func() []member { return publish(c, writes(), *writing) })
	if *absent > 0 {
		openAlliance(members, nil).reportAbsent(*absent, spec.Seed)
		return
	}
	a := openAlliance(members, saved(*file+".matches", func() [][][]int64 { return newest(c, writes(), trials) }))
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	a.report(trials, strings.Split(*only, ";"))
}

// timedWrite is a write and how long after the load it comes.
type timedWrite struct {
	at time.Duration
	mix.Write
}

func schedule(c *corpus.Corpus, length time.Duration, rate float64) [][]timedWrite {
	writes := make([][]timedWrite, c.Archives)
	m := must(mix.New(c, c.Name, c.Seed))
	writer := m.Writer(0, 1)
	for at := time.Duration(0); at < length; at += time.Duration(m.RecordsPerWrite() / rate * 1e9) {
		w := writer.Next(corpus.Present*1e6 + at.Microseconds())
		writes[w.Versions[0].Archive] = append(writes[w.Versions[0].Archive], timedWrite{at, w})
	}
	return writes
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
