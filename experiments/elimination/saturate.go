package main

import (
	"fmt"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/geo"
	"tidewater/internal/kit/corpus"
	"tidewater/internal/manifest"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// lexicon is a large archive's words and ids, without its footprints.
type lexicon struct{ store }

func (lexicon) Footprints(_ uint64, yield func(geo.Shape, record.Span)) error {
	yield(geo.Point(0, 0), record.AllTime)
	return nil
}

// saturate measures the filter of a corpus's one archive.
func saturate(c *corpus.Corpus) {
	l := lexicon{newStore(c, 0)}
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
		text := &query.Query{Op: query.Word, Words: []string{corpus.NewLabel(&dice).String()}}
		if !pub.JudgeSelf(manifest.NewProbe(text)).RuledOut() {
			wrong++
		}
	}
	fmt.Printf("%d records with ids like %s, %d words: %d bytes, %.2f a word; wrongly maybe for %.3f%% of absent words\n",
		l.size(), c.Members[0].ID(1), len(l.words), size, float64(size)/float64(len(l.words)), 100*float64(wrong)/tries)
}
