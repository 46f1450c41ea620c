package manifest_test

import (
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/testing/tidebench/corpus"
)

// BenchmarkWiden adds the corpus's records, 20 at a time, to an archive that has 100,000 of them.
func BenchmarkWiden(b *testing.B) {
	const loaded, fresh = 100_000, 4000
	c := must(corpus.New(corpus.Spec{Seed: 1, Archives: 1, Records: loaded + fresh}))
	var records []*record.Record
	var r corpus.Record
	for i := range uint64(loaded + fresh) {
		c.Fill(&r, corpus.Version{Key: corpus.Key{Index: i}})
		records = append(records, must(record.Parse(c.AppendJSON(nil, &r))))
	}
	o := newOwner()
	o.write(records[:loaded])
	o.settle()
	for i := 0; b.Loop(); i = (i + 20) % fresh {
		if i == 0 {
			b.StopTimer()
			o.open(1)
			b.StartTimer()
		}
		o.Widen(records[loaded+i:][:20])()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/20, "ns/record")
}
