package store

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
)

// These benchmarks imitate the largest archive by linking one full segment many times. The links
// share their memory, so they show what the number of segments costs, and not what the disk does.

var (
	largeDir    = flag.String("large", "", "a folder that keeps the full segment of BenchmarkLarge between runs, or takes the store of BenchmarkFill")
	fillRecords = flag.Int("fill", 0, "how many records BenchmarkFill stores")
)

const largeSegment, largeSeed = "full.seg", 23

// fieldRecords returns n records of the corpus, from the first.
func fieldRecords(c *corpus.Corpus, first, n int) []*record.Record {
	var made corpus.Record
	records := make([]*record.Record, n)
	for i := range records {
		c.Fill(&made, corpus.Version{Key: corpus.Key{Index: uint64(first + i)}})
		r, err := record.Parse(c.AppendJSON(nil, &made))
		if err != nil {
			panic(err)
		}
		records[i] = r
	}
	return records
}

// segmentInMemory borrows the phrase book of like, which may be nil.
func segmentInMemory(records []*record.Record, like *index.Segment) (*index.Segment, error) {
	var file bytes.Buffer
	disk := vfs.NewMem()
	_, writeErr := index.Write(&file, records, like)
	f, _ := disk.Create("segment")
	_, _ = f.Write(file.Bytes())
	mapping, err := disk.Map("segment")
	if err = errors.Join(writeErr, err); err != nil {
		return nil, err
	}
	return index.Open(mapping)
}

// writeFullSegment takes about a minute and 1 GB for the most records that a segment holds.
func writeFullSegment(dir vfs.FS, name string, c *corpus.Corpus, first, n int, like *index.Segment) error {
	const pieceDocs = 1 << 16
	var parts []index.Part
	for done := 0; done < n; done += pieceDocs {
		seg, err := segmentInMemory(fieldRecords(c, first+done, min(pieceDocs, n-done)), like)
		if err != nil {
			return err
		}
		parts, like = append(parts, index.Part{Source: seg}), cmp.Or(like, seg)
	}
	return vfs.Publish(dir, name, func(f vfs.File) error {
		_, err := index.Merge(f, parts, like, nil)
		return err
	})
}

// BenchmarkFill makes the store of an archive of the field corpus as merges would leave it before any cut,
// but on every core. It is for bench/one-node.sh.
func BenchmarkFill(b *testing.B) {
	if *fillRecords == 0 || *largeDir == "" {
		b.Skip("it needs -large and -fill")
	}
	c, err := corpus.New(corpus.Spec{Name: corpus.Field, Seed: largeSeed, Archives: 1, Records: int64(*fillRecords)})
	must(b, err)
	like, err := segmentInMemory(fieldRecords(c, 0, 1<<16), nil)
	must(b, err)
	segments := (*fillRecords + index.MaxDocs - 1) / index.MaxDocs
	made := &catalogue{flushed: 1, seq: 1, segments: make([]listedSegment, segments)}
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0) * 5 / 4)
	for i := range segments {
		writers.Go(func() error {
			first, end, name := *fillRecords*i/segments, *fillRecords*(i+1)/segments, fileName(uint64(i+1), segmentSuffix)
			if err := writeFullSegment(vfs.OS(*largeDir), name, c, first, end-first, like); err != nil {
				return err
			}
			info, err := os.Stat(filepath.Join(*largeDir, name))
			if err == nil {
				made.segments[i] = listedSegment{file: uint64(i + 1), size: uint64(info.Size()), newest: 1}
			}
			return err
		})
	}
	must(b, writers.Wait())
	must(b, made.save(vfs.OS(*largeDir)))
}

// linkedStore makes a store of that many links to the full segment. Each has those docs deleted.
func linkedStore(b *testing.B, home string, segments int, deleted []uint32) vfs.FS {
	folder, err := os.MkdirTemp(home, "store")
	must(b, err)
	b.Cleanup(func() { must(b, os.RemoveAll(folder)) })
	full, dir := filepath.Join(home, largeSegment), vfs.OS(folder)
	info, err := os.Stat(full)
	must(b, err)
	const firstList = 1 << 20
	if len(deleted) > 0 {
		must(b, saveDeleted(dir, firstList, index.Bitmap{}.With(deleted...)))
	}
	c := &catalogue{flushed: 1, seq: 1}
	for file := uint64(1); file <= uint64(segments); file++ {
		must(b, os.Link(full, filepath.Join(folder, fileName(file, segmentSuffix))))
		listed := listedSegment{file: file, size: uint64(info.Size()), newest: 1}
		if len(deleted) > 0 {
			listed.spilled = firstList + file
			must(b, os.Link(filepath.Join(folder, fileName(firstList, deletedSuffix)), filepath.Join(folder, fileName(listed.spilled, deletedSuffix))))
		}
		c.segments = append(c.segments, listed)
	}
	must(b, c.save(dir))
	return noRoom{dir}
}

// noRoom keeps the store from cutting its segments, which all overlap.
type noRoom struct{ vfs.FS }

func (noRoom) Room() int64 { return 0 }

// openMaintained opens a store, and runs Maintain beside it as a node does.
func openMaintained(b *testing.B, dir vfs.FS) *Store {
	wake, stop, stopped := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	s, err := Open(Config{FS: dir, Archive: "a", Wake: func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	}})
	must(b, err)
	go func() {
		defer close(stopped)
		for {
			select {
			case <-wake:
				settle(b, s)
			case <-stop:
				return
			}
		}
	}()
	b.Cleanup(func() {
		close(stop)
		must(b, s.Close())
		<-stopped
	})
	return s
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // fails only on an unknown clock
	return time.Duration(t.Nano())
}

func BenchmarkLarge(b *testing.B) {
	home := cmp.Or(*largeDir, b.TempDir())
	c, err := corpus.New(corpus.Spec{Name: corpus.Field, Seed: largeSeed, Archives: 1, Records: 2 * index.MaxDocs})
	must(b, err)
	if _, err := os.Stat(filepath.Join(home, largeSegment)); err != nil {
		must(b, writeFullSegment(vfs.OS(home), largeSegment, c, 0, index.MaxDocs, nil))
	}
	for _, segments := range []int{12, 750} {
		run := func(name string, bench func(b *testing.B, dir vfs.FS), deleted ...uint32) {
			b.Run(fmt.Sprint(name, "/", segments), func(b *testing.B) { bench(b, linkedStore(b, home, segments, deleted)) })
		}
		run("single", func(b *testing.B, dir vfs.FS) { benchWrites(b, dir, fieldRecords(c, index.MaxDocs, 5000), 1) })
		run("bulk", func(b *testing.B, dir vfs.FS) { benchWrites(b, dir, fieldRecords(c, index.MaxDocs, 100_000), 2000) })
		run("absent", benchAbsentWord)
		run("summaries", benchSummaries)
		var tenth []uint32
		for doc, r := uint32(0), rand.New(rand.NewPCG(1, 0)); doc < index.MaxDocs; doc++ {
			if r.IntN(10) == 0 {
				tenth = append(tenth, doc)
			}
		}
		run("open", benchOpen, tenth...)
	}
}

// benchWrites writes new records from one goroutine. Give it -benchtime 1x.
func benchWrites(b *testing.B, dir vfs.FS, records []*record.Record, batch int) {
	s := openMaintained(b, dir)
	write := func(records []*record.Record) {
		for run := range slices.Chunk(records, batch) {
			ops := make([]Op, len(run))
			for i, r := range run {
				ops[i].Record = r
			}
			_, err := s.Apply(ops)
			must(b, err)
		}
	}
	warm := len(records) / 5
	write(records[:warm])
	began := cpuTime()
	for b.Loop() {
		write(records[warm:])
	}
	written := float64(b.N * (len(records) - warm))
	b.ReportMetric(written/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64((cpuTime()-began).Microseconds())/written, "cpu-µs/record")
}

// benchAbsentWord has the process read the disk before each search.
func benchAbsentWord(b *testing.B, dir vfs.FS) {
	const words = 200
	snap := openMaintained(b, dir).Snapshot()
	defer snap.Release()
	other, err := os.Create(filepath.Join(b.TempDir(), "other"))
	must(b, err)
	defer other.Close()
	page := make([]byte, 4096)
	_, err = other.Write(page)
	must(b, cmp.Or(err, other.Sync()))
	var found Result
	var took []time.Duration
	for b.Loop() {
		for i := range 2 * words { // the first time round maps the pages
			must(b, unix.Fadvise(int(other.Fd()), 0, 0, unix.FADV_DONTNEED))
			_, err := other.ReadAt(page, 0)
			must(b, err)
			began := cpuTime()
			must(b, snap.Search(&found, &query.Query{Op: query.Word, Words: []string{fmt.Sprint("absent", i%words)}}, query.Page{Limit: 10}, Fetch{}, nil))
			if i >= words {
				took = append(took, cpuTime()-began)
			}
		}
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "cpu-ms/search")
}

func benchOpen(b *testing.B, dir vfs.FS) {
	var before, after runtime.MemStats
	for b.Loop() {
		runtime.GC()
		runtime.ReadMemStats(&before)
		began := cpuTime()
		s, err := Open(Config{FS: dir})
		must(b, err)
		b.ReportMetric((cpuTime() - began).Seconds(), "cpu-s")
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/(1<<20), "MiB-allocated")
		runtime.GC()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/(1<<20), "MiB-kept")
		must(b, s.Close())
	}
}

// benchSummaries names every segment's summary, as each fold does. It then joins their outlines, as
// a start does, and all but their keys, as a fold does when it builds every tier anew.
func benchSummaries(b *testing.B, dir vfs.FS) {
	snap := openMaintained(b, dir).Snapshot()
	defer snap.Release()
	var sources []summary.Source
	timed := func(what string, do func() (*summary.Summary, error)) {
		began := cpuTime()
		_, err := do()
		must(b, err)
		b.ReportMetric((cpuTime()-began).Seconds()*1000, "cpu-ms/"+what)
	}
	for b.Loop() {
		timed("naming", func() (*summary.Summary, error) { sources = snap.Summaries(); return nil, nil })
		timed("outlines", func() (*summary.Summary, error) { return summary.UnionOfOutlines(sources) })
	}
}
