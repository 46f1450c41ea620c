// Command engine loads archives of the benchmark corpus into stores, and times
// their searches in process, without the network. journal/engine.md has the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/store"
)

var (
	dir      = flag.String("dir", "", "the stores' folder; they are loaded if it is empty")
	records  = flag.Int64("records", 100_000, "in all archives together")
	archives = flag.Int("archives", 1, "how many; each search is timed at those that hold a match")
	seed     = flag.Uint64("seed", 1, "of the corpus and the queries")
	batch    = flag.Int("batch", 5000, "records in each write")
	kinds    = flag.String("kinds", "field,subject,pan,area,rare,place,known,latest,prefix,sea,pair,quote", "mixes to time, or outline, relevance, ranked or paging")
	queries  = flag.Int("queries", 2000, "asks of each kind")
	cold     = flag.Bool("cold", false, "empty the CPU's caches before each query")
	tidy     = flag.Bool("tidy", true, "first merge as a node does once writes pause")
	name     = flag.String("corpus", corpus.Field, "the corpus")
	live     = flag.Int("live", 0, "first time the writing of so many records as the mix writes them, and keep them")
	profile  = flag.String("profile", "", "write a CPU profile to this file")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func cpuTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // fails only on an unknown clock
	return time.Duration(t.Nano())
}

func run() error {
	c, err := corpus.New(corpus.Spec{Name: *name, Seed: *seed, Archives: *archives, Records: *records})
	if err != nil {
		return err
	}
	if *dir == "" {
		return errors.New("-dir is required")
	}
	start := time.Now()
	stores := make([]*store.Store, *archives)
	for i := range stores {
		if stores[i], err = store.Open(store.Config{FS: vfs.OS(filepath.Join(*dir, strconv.Itoa(i))), Archive: "a"}); err != nil {
			return err
		}
		defer stores[i].Close()
	}
	fmt.Println("opened in", time.Since(start))
	if *profile != "" {
		f, err := os.Create(*profile)
		if err == nil {
			err = pprof.StartCPUProfile(f)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if stores[0].Seq() == 0 {
		if err := load(stores, c); err != nil {
			return err
		}
	}
	for i := 0; *tidy && i < len(stores); {
		more, err := stores[i].Tidy()
		if err != nil {
			return err
		}
		if !more {
			i++
		}
	}
	if *live > 0 {
		if err := writeLive(stores, c); err != nil {
			return err
		}
	}
	var segments, size int64
	for _, s := range stores {
		stats := s.Stats()
		segments, size = segments+int64(stats.Segments), size+stats.SegmentBytes
	}
	fmt.Printf("%d segments, %d bytes a record\n", segments, size / *records)
	for _, kind := range strings.FieldsFunc(*kinds, func(r rune) bool { return r == ',' }) {
		if err := timeKind(stores, c, kind); err != nil {
			return err
		}
	}
	return nil
}
