package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/geo"
	"tidewater/internal/kit/corpus"
	"tidewater/internal/manifest"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// lexicon is a large archive's words and ids, without its records.
type lexicon struct {
	archive *corpus.Archive
	words   []corpus.Word
}

func (l lexicon) Seq() uint64     { return 1 }
func (l lexicon) Records() int64  { return l.archive.Size }
func (l lexicon) Removed() uint64 { return 0 }
func (l lexicon) Release()        {}

func (l lexicon) Terms(_ uint64, yield func([]byte)) error {
	var buf []byte
	for _, word := range l.words {
		buf = word.Append(buf[:0])
		yield(buf)
	}
	return nil
}

func (l lexicon) IDs(_ uint64, yield func([]byte)) error {
	var buf []byte
	for i := range uint64(l.archive.Size) {
		buf = l.archive.AppendID(buf[:0], i)
		yield(buf)
	}
	return nil
}

func (l lexicon) Dated(term, id func([]byte, uint64)) error { return datedFirst(l, term, id) }

func (l lexicon) Footprints(_ uint64, yield func(geo.Shape, record.Span)) error {
	yield(geo.Point(0, 0), record.AllTime)
	return nil
}

// saturate measures the filter of a corpus's one archive.
func saturate(c *corpus.Corpus) {
	seen := map[corpus.Word]bool{}
	var r corpus.Record
	for i := range uint64(c.Members[0].Size) {
		c.Fill(&r, corpus.Version{Key: corpus.Key{Index: i}})
		for _, word := range r.Words {
			seen[word] = true
		}
	}
	l := lexicon{archive: &c.Members[0], words: slices.Sorted(maps.Keys(seen))}
	cfg := config(0, func() manifest.Snapshot { return l })
	var pub *manifest.Publisher
	for _, what := range []string{"first build", "restart"} {
		began := time.Now()
		pub = must(manifest.OpenPublisher(cfg))
		for must(pub.Maintain(clock.Instant{})) {
		}
		fmt.Printf("%s: %v\n", what, time.Since(began).Round(time.Millisecond))
	}
	pub.Start(1)
	release, _ := pub.Tick(clock.Instant{})
	size := 0
	for _, ref := range release.Manifest.Layers() {
		size += ref.Size()
	}
	const tries = 1_000_000
	wrong, dice := 0, corpus.NewDice(c.Seed, 99)
	for range tries {
		text := &query.Text{Op: query.Word, Words: []string{corpus.NewLabel(&dice).String()}}
		if pub.JudgeSelf(manifest.NewProbe(&query.Query{Text: text, Span: record.AllTime})).Verdict != query.Never {
			wrong++
		}
	}
	fmt.Printf("%d records with ids like %s, %d words: %d bytes, %.2f a word; wrongly maybe for %.3f%% of absent words\n",
		l.archive.Size, l.archive.ID(1), len(l.words), size, float64(size)/float64(len(l.words)), 100*float64(wrong)/tries)
}
