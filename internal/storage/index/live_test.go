package index

import (
	"bytes"
	"io"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/tidebench/mix"
)

// liveRecords returns what the benchmark's mix writes to one large archive.
func liveRecords(b *testing.B, n int) (records []*record.Record) {
	c, err := corpus.New(corpus.Spec{Name: corpus.Field, Seed: 103, Archives: 1, Records: 3_000_000})
	if err != nil {
		b.Fatal(err)
	}
	m, err := mix.New(c, corpus.Field, 1)
	if err != nil {
		b.Fatal(err)
	}
	var made corpus.Record
	seen := map[string]bool{}
	for writer := m.Writer(0, 1); len(records) < n; {
		for _, v := range writer.Next(corpus.Present*1e6 + int64(len(records))*50).Versions {
			c.Fill(&made, v)
			if r, _ := record.Parse(c.AppendJSON(nil, &made)); !seen[r.ID] {
				records, seen[r.ID] = append(records, r), true
			}
		}
	}
	return records[:n]
}

// BenchmarkLive times each step that a written record takes through the index.
func BenchmarkLive(b *testing.B) {
	const flush, flushes = 6000, 6
	records := liveRecords(b, flush*flushes)
	var parts []Part
	var like *Segment
	for i := -1; i < flushes; i++ {
		var file bytes.Buffer
		batch := records
		if i >= 0 {
			batch = records[i*flush:][:flush]
		}
		if _, err := Write(&file, batch, like); err != nil {
			b.Fatal(err)
		}
		seg, err := openBytes(file.Bytes())
		if err != nil {
			b.Fatal(err)
		}
		if parts = append(parts, Part{Source: seg}); like == nil {
			like, parts = seg, nil
		}
	}
	step := func(name string, docs int, do func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*docs), "ns/record")
		})
	}
	step("buffer", flush, func() {
		buffer := NewBuffer()
		for _, r := range records[:flush] {
			buffer.Add(r)
		}
	})
	step("flush", flush, func() { _, _ = Write(io.Discard, records[:flush], like) })
	step("merge", len(records), func() { _, _ = Merge(io.Discard, parts, like, nil) })
}
