package index

import (
	"bytes"
	"flag"
	"io"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// These benchmarks report CPU time, which a busy machine disturbs least. journal/sections.md has the results.

var costRecords = flag.Int("records", 200_000, "records in the segment of BenchmarkIngest and BenchmarkOutdated")

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func perRecord(b *testing.B, work func()) {
	start := cpuTime()
	for b.Loop() {
		work()
	}
	b.ReportMetric(float64(cpuTime()-start)/float64(b.N**costRecords), "cpu-ns/record")
}

func corpusLines() (lines [][]byte) {
	c := must(corpus.New(corpus.Spec{Seed: 1, Archives: 1, Records: int64(*costRecords)}))
	var made corpus.Record
	for i := range uint64(*costRecords) {
		c.Fill(&made, corpus.Version{Key: corpus.Key{Index: i}})
		lines = append(lines, c.AppendJSON(nil, &made))
	}
	return lines
}

func ingest(lines [][]byte) []byte {
	var records []*record.Record
	for _, line := range lines {
		records = append(records, must(record.Parse(line)))
	}
	var file bytes.Buffer
	must(Write(&file, records, nil))
	return file.Bytes()
}

func BenchmarkIngest(b *testing.B) {
	lines, size := corpusLines(), 0
	perRecord(b, func() { size = len(ingest(lines)) })
	b.ReportMetric(float64(size)/float64(len(lines)), "bytes/record")
}

func BenchmarkOutdated(b *testing.B) {
	file := ingest(corpusLines())
	word := must(query.ParseText(corpus.Word(500).String()))
	for name, file := range map[string][]byte{"current": file, "stale": withFooter(file, func(l *layout) { l.sections[2].version = 1 })} {
		s := must(openBytes(file))
		parts := []Part{{Source: s}}
		for what, work := range map[string]func(){
			"merge": func() { must(Merge(io.Discard, parts, s, nil)) },
			"terms": func() { must(0, s.Terms(Bitmap{}, func([]byte) {})) },
			"page":  func() { must(Search(parts, ownArchive, word, query.Page{Limit: 10}, nil)) },
			"count": func() { must(Search(parts, ownArchive, word, query.Page{Limit: 10, Count: true}, nil)) },
		} {
			b.Run(what+"/"+name, func(b *testing.B) { perRecord(b, work) })
		}
	}
}
