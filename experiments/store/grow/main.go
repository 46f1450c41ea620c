// Command grow loads one store with bulk batches, and at each size reports its merges,
// heap and time to open, and then the same under a stream of single writes.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

var (
	dir     = flag.String("dir", os.TempDir(), "a folder on the disk to use")
	records = flag.Int64("records", 5e6, "final size; it also reports at a tenth and a hundredth of that")
	batch   = flag.Int64("batch", 10_000, "records in a bulk batch")
	singles = flag.Int("singles", 20_000, "single writes at each size, from 8 writers")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func cpu() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func heap() float64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}

type bench struct {
	corpus *corpus.Corpus
	disk   vfs.FS
	store  *store.Store
	wake   chan struct{}
	loaded int64
	base   float64 // the heap without a store
}

func (b *bench) open() (err error) {
	b.store, err = store.Open(store.Config{FS: b.disk, Wake: func() {
		select {
		case b.wake <- struct{}{}:
		default:
		}
	}})
	return err
}

func (b *bench) record(index int64) *record.Record {
	var r corpus.Record
	b.corpus.Fill(&r, corpus.Version{Key: corpus.Key{Index: uint64(index)}})
	parsed, err := record.Parse(b.corpus.AppendJSON(nil, &r))
	check(err)
	return parsed
}

// work runs writers beside two maintainers, as a node does, until all is merged.
func (b *bench) work(writers int, write func(writer int)) {
	b.wake = make(chan struct{}, 2)
	var maintaining, writing sync.WaitGroup
	for range 2 {
		maintaining.Go(func() {
			for range b.wake {
				for more, err := true, error(nil); more; check(err) {
					more, err = b.store.Maintain()
				}
			}
		})
	}
	for w := range writers {
		writing.Go(func() { write(w) })
	}
	writing.Wait()
	close(b.wake)
	maintaining.Wait()
}

func (b *bench) load(size int64) {
	var next atomic.Int64
	next.Store(b.loaded)
	before := cpu()
	b.work(3, func(int) {
		for end := next.Add(*batch); end-*batch < size; end = next.Add(*batch) {
			var ops []store.Op
			for i := end - *batch; i < min(end, size); i++ {
				ops = append(ops, store.Op{Record: b.record(i)})
			}
			_, err := b.store.Apply(ops)
			check(err)
		}
	})
	s, n := b.store.Stats(), float64(size-b.loaded)
	fmt.Printf("%d records: %.1f µs of CPU and %.2f merges each, %d stalls, %d segments, %.0f B a record, heap %.2f MiB\n", size,
		float64((cpu()-before).Microseconds())/n, float64(s.MergedRecords)/n, s.Stalls, s.Segments, float64(s.SegmentBytes)/float64(size), heap()-b.base)
	b.loaded = size
}

func (b *bench) trickle() {
	const writers = 8
	waits := make([]time.Duration, *singles)
	began, before, old := time.Now(), cpu(), b.store.Stats()
	b.work(writers, func(w int) {
		for i := w; i < len(waits); i += writers {
			ops := []store.Op{{Record: b.record(rand.Int64N(b.loaded))}}
			start := time.Now()
			_, err := b.store.Apply(ops)
			check(err)
			waits[i] = time.Since(start)
		}
	})
	slices.Sort(waits)
	s, n := b.store.Stats(), len(waits)
	fmt.Printf("  replacements: %.0f/s, p50 %v, p99 %v, CPU %v and %.2f merges each, %.1f a sync, %d flushes, %d segments, heap %.2f MiB\n",
		float64(n)/time.Since(began).Seconds(), waits[n/2], waits[n*99/100], (cpu()-before)/time.Duration(n),
		float64(s.MergedRecords-old.MergedRecords)/float64(n), float64(n)/float64(s.Commits-old.Commits), s.Flushes-old.Flushes, s.Segments, heap()-b.base)
}

func (b *bench) restart() {
	check(b.store.Close())
	began := time.Now()
	check(b.open())
	opened := time.Since(began)
	_, err := store.Verify(b.disk)
	check(err)
	fmt.Printf("  open %v, heap %.2f MiB, verifying every byte %v\n", opened, heap()-b.base, time.Since(began)-opened)
}

func main() {
	flag.Parse()
	scratch, err := os.MkdirTemp(*dir, "grow")
	check(err)
	defer os.RemoveAll(scratch)
	b := &bench{disk: vfs.OS(scratch)}
	b.corpus, err = corpus.New(corpus.Spec{Seed: 1, Archives: 1, Records: *records})
	check(err)
	b.base = heap()
	check(b.open())
	for _, size := range []int64{*records / 100, *records / 10, *records} {
		b.load(size)
		b.trickle()
		b.restart()
	}
}
