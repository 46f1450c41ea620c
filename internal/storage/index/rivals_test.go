package index

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/blevesearch/vellum"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/samples"
)

// These benchmarks set the segment's own codecs against the libraries that could
// do their jobs. journal/engine.md has the results.

func corpusSegment(n int64) (*Segment, []*record.Record) {
	c := must(corpus.New(corpus.Spec{Seed: 1, Archives: 1, Records: n}))
	var records []*record.Record
	var made corpus.Record
	for i := range uint64(n) {
		c.Fill(&made, corpus.Version{Key: corpus.Key{Index: i}})
		records = append(records, must(record.Parse(c.AppendJSON(nil, &made))))
	}
	return segmentOf(records)
}

func segmentOf(records []*record.Record) (s *Segment, byDoc []*record.Record) {
	a := new(archive)
	a.write(records, nil)
	return a.parts[0].Source.(*Segment), a.records[0]
}

func BenchmarkBodies(b *testing.B) {
	b.Run("corpus", func(b *testing.B) {
		s, records := corpusSegment(100_000)
		compareBodies(b, s, records)
	})
	b.Run("naip", func(b *testing.B) {
		lines := must(os.ReadFile(samples.Path(b, "naip-stac-items.ndjson")))
		var records []*record.Record
		for line := range bytes.Lines(lines) {
			records = append(records, must(record.Parse(line)))
		}
		s, records := segmentOf(records)
		compareBodies(b, s, records)
	})
}

func compareBodies(b *testing.B, s *Segment, records []*record.Record) {
	b.Helper()
	var dictionary []byte
	for i := 0; len(dictionary) < 60<<10; i += 37 {
		dictionary = append(dictionary, records[i%len(records)].JSON...)
	}
	fast := s2.MakeDict(dictionary, nil)
	packer := must(zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, dictionary), zstd.WithEncoderCRC(false)))
	unpacker := must(zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, dictionary), zstd.WithDecoderConcurrency(1)))
	defer unpacker.Close()
	unzstd := func(dst, src []byte, _ *facts) []byte { return must(unpacker.DecodeAll(src, dst)) }
	enzstd := func(dst, src []byte, _ *facts) []byte { return packer.EncodeAll(src, dst) }
	for _, codec := range []struct {
		name           string
		block          int
		encode, decode func(dst, src []byte, f *facts) []byte
	}{
		{"book", 1, s.coder().encode, s.scanner().book().decode},
		{"s2-1", 1, func(_, src []byte, _ *facts) []byte { return fast.Encode(nil, src) }, func(dst, src []byte, _ *facts) []byte { return must(fast.Decode(dst, src)) }},
		{"zstd-1", 1, enzstd, unzstd},
		{"zstd-16", 16, enzstd, unzstd},
	} {
		var plain, coded [][]byte
		var known []*facts
		size := 0
		for block := range slices.Chunk(records, codec.block) {
			var text []byte
			for _, r := range block {
				text = append(text, r.JSON...)
			}
			plain, known = append(plain, text), append(known, new(facts).of([]byte(block[0].ID), block[0].Sort, block[0].Shape))
			coded = append(coded, codec.encode(nil, text, known[len(known)-1]))
			size += len(coded[len(coded)-1])
		}
		buf := make([]byte, 0, 1<<20)
		b.Run(codec.name+"/write", func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(plain) {
				codec.encode(buf, plain[i], known[i])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*codec.block), "ns/op")
			b.ReportMetric(float64(size)/float64(len(records)), "bytes/record")
		})
		b.Run(codec.name+"/read", func(b *testing.B) {
			for b.Loop() {
				i := rand.IntN(len(coded))
				codec.decode(buf, coded[i], known[i])
			}
		})
	}
}

func BenchmarkTerms(b *testing.B) {
	s, _ := corpusSegment(500_000)
	r := new(reading).of(s)
	var terms [][]byte
	var file bytes.Buffer
	builder, lists := must(vellum.New(&file, nil)), uint64(0)
	for r := r.termsFrom(0, nil); r.next(); lists += r.list.Len {
		terms = append(terms, slices.Clone(r.term))
		if err := builder.Insert(r.term, lists); err != nil {
			b.Fatal(err)
		}
	}
	if err := builder.Close(); err != nil {
		b.Fatal(err)
	}
	fst := must(must(vellum.Load(file.Bytes())).Reader())
	own := s.layout.TermTable.At + s.layout.TermTable.Len - s.layout.IDs.At - s.layout.IDs.Len - lists
	for name, suffix := range map[string]string{"present": "", "absent": "q"} {
		var keys [][]byte
		for range 200_000 {
			keys = append(keys, append(slices.Clone(terms[rand.IntN(len(terms))]), suffix...))
		}
		b.Run("table/"+name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				r.findTerm(keyOf(keys[i%len(keys)]))
			}
			b.ReportMetric(float64(own)/float64(len(terms)), "bytes/term")
		})
		b.Run("vellum/"+name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				_, _, _ = fst.Get(keys[i%len(keys)])
			}
			b.ReportMetric(float64(file.Len())/float64(len(terms)), "bytes/term")
		})
	}
}

// BenchmarkPostings counts the docs that hold two words of some range of ranks.
func BenchmarkPostings(b *testing.B) {
	s, _ := corpusSegment(500_000)
	r := new(reading).of(s)
	for name, first := range map[string]int{"rank-10": 10, "rank-100": 100, "rank-5000": 5000} {
		var queries []*query.Query
		var bitmaps [][]byte
		for rank := first; rank < 2*first; rank++ {
			word := corpus.Word(rank).String()
			queries = append(queries, must(query.ParseText(word+" AND "+corpus.Word(rank+1).String())))
			var c cursor
			bitmap := roaring.New()
			for c.reset(r, r.findTerm(NewKey(word))); c.load(0); {
				bitmap.AddMany(c.docs[:c.n])
			}
			bitmaps = append(bitmaps, must(bitmap.ToBytes()))
		}
		b.Run("search/"+name, func(b *testing.B) {
			b.ReportAllocs()
			for parts := []Part{{Source: s}}; b.Loop(); {
				must(Search(parts, "", queries[rand.IntN(first-1)], query.Page{Count: true}, nil))
			}
		})
		b.Run("roaring/"+name, func(b *testing.B) {
			b.ReportAllocs()
			for x, y := roaring.New(), roaring.New(); b.Loop(); {
				i := rand.IntN(first - 1)
				must(x.FromBuffer(bitmaps[i]))
				must(y.FromBuffer(bitmaps[i+1]))
				x.AndCardinality(y)
			}
		})
	}
}
