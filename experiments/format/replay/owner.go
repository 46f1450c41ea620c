package main

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/experiments/format/field"
	"tidewater/experiments/format/tier"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/corpus"
)

const (
	// A busy owner signs pace after its first uncovered write, and is quiet after quiet without one. Both are in microseconds.
	pace, quiet = 9e6, 18e6
	chunk       = 1 << 20
	// layerOverhead is what travels with a layer beside its shape and path: the owner, the stack's number, the slice and a length.
	layerOverhead = 2 + 1 + 1 + 2
)

// batch is the entries of some records.
type batch struct {
	entries []tier.Entry
	records int64
	at      int64 // when its version is signed
}

func loaded(c *corpus.Corpus, archive int, from, to int64) (b batch) {
	for b.records = to - from; from < to; from += chunk {
		var versions []corpus.Version
		for i := from; i < min(from+chunk, to); i++ {
			versions = append(versions, corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(i)}})
		}
		b.entries = tier.Merge(b.entries, field.Entries(c, versions))
	}
	return b
}

// versionsOf gathers writes into versions, and leaves out the prefixes and ids that an earlier tier has.
func versionsOf(c *corpus.Corpus, writes [][]corpus.Version, base []tier.Entry) (batches []batch) {
	seen, last := map[tier.Key]bool{}, int64(0)
	for len(writes) > 0 {
		at, versions := writes[0][0].Stamp, []corpus.Version(nil)
		if at-last < quiet {
			at += pace
		}
		for ; len(writes) > 0 && writes[0][0].Stamp <= at; writes = writes[1:] {
			versions, last = append(versions, writes[0]...), writes[0][0].Stamp
		}
		entries := slices.DeleteFunc(field.Entries(c, versions), func(e tier.Entry) bool {
			if e.Key.Kind() == tier.Word {
				return false
			}
			_, known := slices.BinarySearchFunc(base, e.Key, func(e tier.Entry, k tier.Key) int { return cmp.Compare(e.Key, k) })
			known, seen[e.Key] = known || seen[e.Key], true
			return known
		})
		batches = append(batches, batch{entries, int64(len(versions)), at})
	}
	return batches
}

type ownTier struct {
	batch
	written bool // and not loaded
	shape   *tier.Shape
	sent    [][]byte
	first   *tier.Layer // of slice 0
}

// owner is one archive's stack under one variant.
type owner struct {
	*options
	tiers []ownTier
	dice  corpus.Dice
	cost  totals
}

func (o *owner) push(t ownTier) {
	opt := tier.Options{
		Shape: tier.Shape{
			Salt: o.dice.Uint64(), Through: uint64(t.at-abridged.Start) >> 10,
			Since: o.since && !t.written, BadgeBits: uint8(o.badges), SpanPrecision: uint8(o.spans), VisitPrecision: uint8(o.visits), Neighbours: !t.written || t.records >= int64(o.neighboursFrom),
		},
		SliceBits: uint8(o.sliceBits), PageBytes: o.page, InlineBytes: o.inline, BlockBytes: o.block,
		PlacedFrom: min(t.records/int64(o.placedShare), int64(math.Sqrt(float64(t.records))/o.placedRoot)),
	}
	var below *tier.Layer
	omitted := o.omitted
	if n := len(o.tiers); n > 0 {
		opt.MostDepth, opt.PageBytes, below, omitted = o.tiers[n-1].shape.Depth, o.upperPage, o.tiers[n-1].first, o.upperOmitted
	}
	if t.written {
		opt.SpanPrecision, opt.VisitPrecision, opt.Grain, opt.BadgeBits = uint8(o.upperSpans), uint8(o.upperVisits), uint8(o.grain), uint8(o.upperBadges)
	}
	opt.Epoch = math.MinInt32
	for i := range t.entries {
		if at := slices.IndexFunc(t.entries[i].Spans, func(s tier.Span) bool { return s.End <= t.at/1e6+60 }); at >= 0 {
			opt.Epoch = max(opt.Epoch, t.entries[i].Spans[at].End)
		}
	}
	began := time.Now()
	t.shape, t.sent = tier.Build(t.entries, opt)
	built := time.Now()
	t.first = must(tier.Open(t.shape, opt.SliceBits, 0, t.sent[0], below, uint8(omitted)))
	o.tiers = append(o.tiers, t)
	if t.at < measuredFrom {
		return
	}
	o.cost["versions"]++
	o.cost["shape bytes"] += float64(len(t.shape.Append(nil)))
	o.cost["build s"] += built.Sub(began).Seconds()
	o.cost["open s"] += time.Since(built).Seconds() * float64(len(t.sent))
	for _, layer := range t.sent {
		o.cost["sent"] += float64(len(layer) + layerOverhead + o.sliceBits*tier.DigestSize + len(t.shape.Append(nil)))
	}
}

// add makes a version's tier. It takes in every tier down to the lowest that has been outgrown by those above it.
func (o *owner) add(b batch) {
	t := ownTier{batch: b, written: true}
	from, above := len(o.tiers), t.records
	for i, under := range slices.Backward(o.tiers) {
		if float64(above) >= o.growth*float64(under.records) {
			from = i
		}
		above += under.records
	}
	for ; len(o.tiers) > from; o.tiers = o.tiers[:len(o.tiers)-1] {
		top := o.tiers[len(o.tiers)-1]
		t.entries, t.records = tier.Merge(top.entries, t.entries), t.records+top.records
	}
	o.push(t)
}

// finish opens every slice.
func (o *owner) finish() (stack *tier.Stack, kept []tier.Slice) {
	stack, kept = new(tier.Stack), make([]tier.Slice, 1<<o.sliceBits)
	tops := make([]*tier.Layer, len(kept))
	for i, t := range o.tiers {
		stack.Shapes = append(stack.Shapes, t.shape)
		omitted := o.upperOmitted
		if i == 0 {
			omitted = o.omitted
		}
		for slice := range kept {
			tops[slice] = must(tier.Open(t.shape, uint8(o.sliceBits), uint32(slice), slices.Clone(t.sent[slice]), tops[slice], uint8(omitted)))
			kept[slice].Layers = append(kept[slice].Layers, tops[slice])
			o.cost["kept"] += float64(tops[slice].Size())
			o.cost["kept as sent"] += float64(len(t.sent[slice]))
		}
	}
	var paths [][]tier.Digest
	stack.Cap, paths = tier.Crown(tops, uint8(o.capDepth))
	for slice := range kept {
		kept[slice].Path = paths[slice]
	}
	return stack, kept
}
