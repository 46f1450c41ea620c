package manifest_test

import (
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

const fieldLoaded, fieldWritten = 100_000, 20_000

// fieldRecords returns those of one archive of the field corpus, and then some that are written to it.
func fieldRecords() (c *corpus.Corpus, records []*record.Record) {
	c = must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: 1, Archives: 1, Records: fieldLoaded + fieldWritten}))
	var r corpus.Record
	for i := range uint64(fieldLoaded + fieldWritten) {
		records = append(records, must(abridged.Record(c, &r, corpus.Version{Key: corpus.Key{Index: i}})))
	}
	return c, records
}

// writeInVersions writes 20 records a second.
func (o *owner) writeInVersions(records []*record.Record) *manifest.Manifest {
	for ; len(records) > 0; records = records[20:] {
		o.Widen(records[:20])()
		o.run(time.Second)
	}
	return o.settle()
}

// BenchmarkUpkeep is all that a written record costs its owner's summary: widening, its share of the tiers, and the folds.
func BenchmarkUpkeep(b *testing.B) {
	_, records := fieldRecords()
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		o := among(1000)
		o.write(records[:fieldLoaded])
		o.store.Merge(1)
		o.settle()
		b.StartTimer()
		o.writeInVersions(records[fieldLoaded:])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/fieldWritten, "ns/record")
}

// BenchmarkProofs proves and checks the claims of the field mix, with warm caches.
func BenchmarkProofs(b *testing.B) {
	c, records := fieldRecords()
	o, searches := among(1000), must(mix.New(c, c.Name, 1))
	o.write(records[:fieldLoaded])
	o.store.Merge(1)
	o.settle()
	m := o.writeInVersions(records[fieldLoaded:][:5200])
	type probe struct {
		*manifest.Pruner
		bare           manifest.Judgement
		claims         []manifest.Claim
		request, reply []byte
	}
	var probes []probe
	count, size := 0.0, 0.0
	for i := uint64(0); len(probes) < 500; i++ {
		p := manifest.NewPruner(must(mixquery.Translate(searches.Query(i))), query.Page{})
		if j, claims := claimsOf(p, m); len(claims) > 0 && !j.RuledOut() {
			probes = append(probes, probe{p, *j, claims, requestOf(p, m), answer(p, m, o)})
			count, size = count+float64(len(claims)), size+float64(len(probes[len(probes)-1].reply))
		}
	}
	for _, step := range []struct {
		name string
		do   func(p *probe)
	}{
		{"prove", func(p *probe) { p.reply = must(manifest.Prove(p.reply[:0], p.request, o)) }},
		{"check", func(p *probe) { *p.claims[0].Judgement = p.bare; must(0, p.Check(p.claims, p.reply)) }},
		{"own", func(p *probe) { o.JudgeSelf(p.Pruner) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				for i := range probes {
					step.do(&probes[i])
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/count, "ns/claim")
			b.ReportMetric(size/count, "B/claim")
		})
	}
}
