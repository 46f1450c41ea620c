package record_test

import (
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
)

// fieldRecords returns records of several archives of the benchmark corpus, as written and as stored.
func fieldRecords(b *testing.B) (written, stored [][]byte) {
	c, err := corpus.New(corpus.Spec{Name: corpus.Field, Seed: 100, Archives: 16, Records: 1 << 20})
	if err != nil {
		b.Fatal(err)
	}
	var made corpus.Record
	for i := range 1024 {
		c.Fill(&made, corpus.Version{Key: corpus.Key{Archive: i % 16, Index: uint64(i)}})
		line := c.AppendJSON(nil, &made)
		r, err := record.Parse(line)
		if err != nil {
			b.Fatal(err)
		}
		written, stored = append(written, line), append(stored, r.JSON)
	}
	return written, stored
}

func BenchmarkField(b *testing.B) {
	written, stored := fieldRecords(b)
	var item []byte
	for name, step := range map[string]func(i int){
		"Parse":      func(i int) { _, _ = record.Parse(written[i]) },
		"ParseSent":  func(i int) { _, _ = record.ParseSent(stored[i]) },
		"AppendItem": func(i int) { item = record.AppendItem(item[:0], stored[i], "harbor", "r-17", "http://node") },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				step(i % len(written))
			}
		})
	}
}
