// Command dense builds a sample of the final segments of a very large archive, and runs the field mix on them in
// process. So it shows, on one machine, what loads and counts cost at that density. journal/dense.md has the results.
//
//	dense -dir D pick     chooses the records of one piece in every so many
//	dense -dir D build    writes their segments
//	dense -dir D ask      searches those
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/tidebench/sorted"
)

var (
	dir     = flag.String("dir", "", "for the pieces and their segments")
	records = flag.Int64("records", 3_000_000_000, "in the whole archive")
	every   = flag.Int("every", 64, "pick one piece in so many")
	only    = flag.String("only", "*", "a pattern for the numbers of the pieces to build or ask")
	most    = flag.Int("most", index.MaxDocs, "build only so many records of each piece")
	profile = flag.String("profile", "", "write a CPU profile to this file")
)

func main() {
	flag.Parse()
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: 23, Archives: 1, Records: *records}))
	share := sorted.Share{Corpus: c, PieceRecords: index.MaxDocs, Takes: func(n int) bool { return n%*every == *every/3 }}
	defer pprof.StopCPUProfile()
	switch flag.Arg(0) {
	case "pick":
		pick(share)
	case "build":
		build(share)
	case "ask":
		ask(c)
	default:
		flag.Usage()
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func startProfile() {
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
	}
}

func usage() (cpu time.Duration, u unix.Rusage) {
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u
}

func pick(share sorted.Share) {
	startProfile()
	for _, p := range must(share.Pieces()) {
		name := filepath.Join(*dir, fmt.Sprintf("%03d-%d.piece", p.Number, p.Rest))
		must(0, os.WriteFile(name, must(binary.Append(nil, binary.LittleEndian, p.Records)), 0o600))
	}
	cpu, _ := usage()
	fmt.Printf("%.1f ns for each record of the archive\n", float64(cpu)/float64(*records))
}

func build(share sorted.Share) {
	startProfile()
	for _, name := range must(filepath.Glob(filepath.Join(*dir, *only+".piece"))) {
		data := must(os.ReadFile(name))
		piece := make([]uint32, min(len(data)/4, *most))
		must(0, binary.Read(bytes.NewReader(data), binary.LittleEndian, piece))
		f := must(os.Create(strings.TrimSuffix(name, "piece") + "seg"))
		before, _ := usage()
		must(0, share.WritePiece(f, piece))
		after, u := usage()
		n := float64(len(piece))
		fmt.Printf("%s: %.0f records, %.2f µs and %.1f bytes each, %d MiB at most\n", filepath.Base(name), n,
			float64(after-before)/1e3/n, float64(must(f.Stat()).Size())/n, u.Maxrss>>10)
		must(0, f.Close())
	}
}
