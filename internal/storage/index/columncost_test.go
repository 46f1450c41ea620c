package index

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// journal/filters.md has the results of these benchmarks.

var filteredRecords = flag.Int("filtered", 1_000_000, "records in the archive of BenchmarkFilter, a whole number of millions")

// withProperties gives a line the columns of an earthquake catalogue, with values that follow neither place nor time.
func withProperties(line []byte, rng *rand.Rand) []byte {
	kind := []string{"earthquake", "quarry blast", "explosion", "ice quake", "landslide", "sonic boom"}[min(int(rng.ExpFloat64()/2), 5)]
	return bytes.Replace(line, []byte(`"properties":{`), fmt.Appendf(nil,
		`"properties":{"mag":%.1f,"depth":%.3f,"type":%q,"station":"ST%04d","code":"us%08x","updated":%q,`,
		rng.ExpFloat64()/2.3+1, rng.Float64()*700, kind, rng.IntN(5000), rng.Uint32(), time.Unix(15e8+rng.Int64N(2e8), 0).UTC().Format(time.RFC3339)), 1)
}

// BenchmarkColumns writes and merges the same records with each section in turn.
func BenchmarkColumns(b *testing.B) {
	plain, rng := corpusLines(), rand.New(rand.NewPCG(1, 1))
	rich := make([][]byte, len(plain))
	for i, line := range plain {
		rich[i] = withProperties(line, rng)
	}
	defer func(all []Section) { derived = all }(derived)
	for _, sections := range [][]Section{nil, {columnsSection}} {
		for i, lines := range [][][]byte{plain, rich} {
			derived = sections
			name := fmt.Sprintf("properties=%d/columns=%v", 6*i, len(sections) > 0)
			var parts []Part
			b.Run(name+"/ingest", func(b *testing.B) {
				size := 0
				perRecord(b, func() {
					parts, size = nil, 0
					for batch := range slices.Chunk(lines, len(lines)/8) {
						file := ingest(batch)
						parts, size = append(parts, Part{Source: must(openBytes(file))}), size+len(file)
					}
				})
				b.ReportMetric(float64(size)/float64(len(lines)), "bytes/record")
			})
			b.Run(name+"/merge", func(b *testing.B) { perRecord(b, func() { must(Merge(io.Discard, parts, nil, nil)) }) })
		}
	}
}

// filteredArchive returns segments of a million records, each merged from smaller ones.
func filteredArchive() []Part {
	const batch, merged = 62_500, 16
	c := must(corpus.New(corpus.Spec{Seed: 1, Archives: 1, Records: int64(*filteredRecords)}))
	parts := make([]Part, *filteredRecords/batch/merged)
	var group errgroup.Group
	group.SetLimit(5)
	for p := range parts {
		group.Go(func() error {
			var small []Part
			var like *Segment
			var made corpus.Record
			rng := rand.New(rand.NewPCG(uint64(p), 1))
			for first := p * merged * batch; len(small) < merged; first += batch {
				records := make([]*record.Record, batch)
				for i := range records {
					c.Fill(&made, corpus.Version{Key: corpus.Key{Index: uint64(first + i)}})
					records[i] = must(record.Parse(withProperties(c.AppendJSON(nil, &made), rng)))
				}
				var file bytes.Buffer
				must(Write(&file, records, like))
				like = must(openBytes(file.Bytes()))
				small = append(small, Part{Source: like})
			}
			var file bytes.Buffer
			_, err := Merge(&file, small, like, nil)
			parts[p].Source = must(openBytes(bytes.Clone(file.Bytes())))
			return err
		})
	}
	must(0, group.Wait())
	return parts
}

// BenchmarkFilter searches on one core. No count is remembered from one search to the next.
func BenchmarkFilter(b *testing.B) {
	parts := filteredArchive()
	for _, filter := range []string{
		"mag > 5", "NOT mag <= 5", "depth BETWEEN 100 AND 100.01", "code = 'us00c0ffee'", "station = 'ST0042' AND mag > 2",
		"depth > 1 AND type = 'sonic boom' AND mag > 2", "mag > 5 OR station IN ('ST0001', 'ST0002')", "updated = DATE('2020-02-02')",
		"code LIKE 'usabcd%'", "CASEI(type) = 'sonic boom' AND mag > 2", "mag > 1.5", "datetime < DATE('2001-01-01')", "missing IS NULL",
		"datetime IN (DATE('2001-01-01'), DATE('2025-01-01'))",
		"CASEI(station) = 'st0042'", "code LIKE '%c0ffee%'", "title = 'none'",
	} {
		q := must(cql2.Text(filter))
		for _, count := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/count=%v", filter, count), func(b *testing.B) {
				var r Result
				start := cpuTime()
				for b.Loop() {
					for _, p := range parts {
						clear(p.Source.(*Segment).tallies.all)
					}
					r = must(Search(parts, ownArchive, q, query.Page{Limit: 10, Count: count}, nil))
				}
				b.ReportMetric(float64(cpuTime()-start)/float64(b.N)/1e6, "cpu-ms")
				b.ReportMetric(float64(r.Count), "matches")
			})
		}
	}
}
