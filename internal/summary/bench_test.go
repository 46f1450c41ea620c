package summary

import (
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/testing/tidebench/corpus"
)

type byteCount int

func (c *byteCount) Write(b []byte) (int, error) { *c += byteCount(len(b)); return len(b), nil }

// BenchmarkSegment summarises the records of one segment.
func BenchmarkSegment(b *testing.B) {
	const size = 100_000
	c, _ := corpus.New(corpus.Spec{Name: corpus.Field, Seed: 1, Archives: 1, Records: size})
	var r corpus.Record
	records := make([]*record.Record, size)
	for i := range records {
		c.Fill(&r, corpus.Version{Key: corpus.Key{Index: uint64(i)}})
		records[i], _ = record.Parse(c.AppendJSON(nil, &r))
	}
	var stored byteCount
	for b.Loop() {
		var all Builder
		for _, r := range records {
			all.Add(0, r)
		}
		if err := all.Summary().Write(&stored); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/size, "ns/record")
	b.ReportMetric(float64(stored)/float64(b.N)/size, "bytes/record")
}
