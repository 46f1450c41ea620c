// Command loadcost times each phase of building one segment, in CPU time, and prints digests by which two builds can be compared.
//
//	loadcost -dir D                    one piece of a large generated archive, as a direct load builds it
//	loadcost -dir D -file F -most N    N records of an NDJSON file, repeated with new ids, in batches as a node writes them
//	loadcost -print -records N         prints a generated archive as NDJSON
//
// run.sh times these, and whole loads and imports.
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/tuning"
	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/tidebench/sorted"
)

var (
	dir     = flag.String("dir", ".", "for the segment")
	records = flag.Int64("records", 40_000_000, "in the generated archive")
	seed    = flag.Uint64("seed", 412, "of the corpus")
	number  = flag.Int("piece", 3, "which piece")
	most    = flag.Int("most", index.MaxDocs, "records")
	file    = flag.String("file", "", "NDJSON to repeat")
	batch   = flag.Int("batch", 40_000, "records of the file in a segment")
	check   = flag.Bool("check", false, "also derive the entries and the sketch from the segment")
	asLines = flag.Bool("print", false, "print the generated archive")
	profile = flag.String("profile", "", "write a CPU profile to this file")
)

func main() {
	flag.Parse()
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	switch {
	case *asLines:
		printArchive()
	case *file == "":
		generated()
	default:
		repeated()
	}
}

func archive() *corpus.Corpus {
	return must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: *seed, Archives: 1, Records: *records}))
}

func printArchive() {
	c, out := archive(), bufio.NewWriter(os.Stdout)
	var r corpus.Record
	for i := range uint64(*records) {
		c.Fill(&r, corpus.Version{Key: corpus.Key{Index: i}})
		must(out.Write(append(c.AppendJSON(out.AvailableBuffer(), &r), '\n')))
	}
	must(0, out.Flush())
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// cpu returns that of the whole process while it does something.
func cpu(do func()) time.Duration {
	var before, after unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &before))
	do()
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

func each(d time.Duration, n int) float64 { return float64(d) / 1e3 / float64(n) }

func peak() int64 {
	var u unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &u))
	return u.Maxrss >> 10
}

func digest(data []byte) string { return fmt.Sprintf("%.4x", sha256.Sum256(data)) }

func entriesOf(s *index.Segment) (run entry.Run) {
	source := index.Part{Source: s}.Summary()
	must(0, source.Runs(0, func(r entry.Run) error { run = r; return nil }))
	return run
}

func generated() {
	tuning.AdviseHugeHeap(2 << 30) // as a load does
	share := sorted.Share{Corpus: archive(), PieceRecords: index.MaxDocs, Takes: func(n int) bool { return n == *number }}
	var piece []uint32
	deal := each(cpu(func() { piece = must(share.Pieces())[0].Records }), int(*records))
	piece = piece[:min(len(piece), *most)]
	n, f := len(piece), must(os.Create(filepath.Join(*dir, "piece.seg")))
	var made index.Byproducts
	build := each(cpu(func() { must(0, share.WritePiece(&index.Output{Writer: f, Byproducts: &made}, piece)) }), n)
	mapped := must(vfs.OS(*dir).Map("piece.seg"))
	s := must(index.Open(mapped))
	fold := each(cpu(func() {
		b := must(tier.NewBuilder(must(entry.Join(made.Entries)), nil, tier.Options{Now: corpus.Present, Lasting: true, MostVisits: 1 << 24}))
		for slice := range entry.Slices {
			must(b.Layer(slice))
		}
	}), n)
	fmt.Printf("%d records: deal %.2f + build %.2f + tier %.2f = %.2f µs, peak %d MiB; segment %s, entries %s, sketch %s\n",
		n, deal, build, fold, deal+build+fold, peak(), digest(mapped.Bytes()), digest(made.Entries), digest(made.Sketch))
	if *check {
		fmt.Printf("from the segment: entries %s, sketch %s\n", digest(entriesOf(s)), digest(must(s.Sketch(nil))))
	}
}

func repeated() {
	lines := bytes.Split(bytes.TrimSpace(must(os.ReadFile(*file))), []byte("\n"))
	var parse, write, entries time.Duration
	var like *index.Segment
	all, size := sha256.New(), 0
	for first := 0; first < *most; first += *batch {
		var texts [][]byte
		for i := first; i < min(first+*batch, *most); i++ {
			texts = append(texts, bytes.Replace(lines[i%len(lines)], []byte(`"id":"`), fmt.Appendf(nil, `"id":"%d-`, i), 1))
		}
		parsed, name := make([]*record.Record, len(texts)), fmt.Sprint(min(first, 1), ".seg")
		parse += cpu(func() {
			for i, text := range slices.All(texts) {
				parsed[i] = must(record.Parse(text))
			}
		})
		f := must(os.Create(filepath.Join(*dir, name)))
		write += cpu(func() { must(index.Write(f, parsed, like)) })
		must(0, f.Close())
		mapped := must(vfs.OS(*dir).Map(name))
		s := must(index.Open(mapped))
		entries += cpu(func() { entriesOf(s) })
		if size += must(all.Write(mapped.Bytes())); like == nil {
			like = s
		}
	}
	fmt.Printf("%d records: parse %.2f + write %.2f + entries %.2f = %.2f µs, %d bytes, peak %d MiB; segments %.4x\n",
		*most, each(parse, *most), each(write, *most), each(entries, *most), each(parse+write+entries, *most), size / *most, peak(), all.Sum(nil))
}
