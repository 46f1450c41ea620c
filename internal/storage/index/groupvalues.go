package index

import (
	"math/bits"
	"strings"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
)

// valueGrouper counts a part's matches for one grouping that reads properties. It takes them a run at a time, so that
// the stats of each can be held. Its counts go straight to the counter, and are not cached.
type valueGrouper struct {
	*searcher
	counter *bucket.Counter
	values  property.Reader
	run     set
	leaves  []runLeaf      // from the run's first to its last
	stats   []bucket.Stats // of each match in the run, if the grouping has any
	// pending adds up the latest docs, which have one key, to spare the counter's maps.
	pending      bucket.Bucket
	pendingStats bucket.Stats
}

type runLeaf struct {
	matches, keyless uint64
	before           int // the matches in the run's earlier leaves
}

// runDocs is about how many matches a run has. Tests lower it.
var runDocs = 1 << 16

func (s *searcher) groupByValues(counter *bucket.Counter, matches set) {
	g := valueGrouper{searcher: s, counter: counter}
	for len(matches) > 0 && s.poll.err == nil {
		g.start(&matches)
		g.findKeys()
		g.settle()
		for _, l := range g.leaves {
			counter.Overflow += int64(bits.OnesCount64(l.keyless))
		}
	}
}

// start takes the next run from some matches, and reads its stats.
func (g *valueGrouper) start(matches *set) {
	first, docs := (*matches)[0].leaf, 0
	g.leaves = g.leaves[:0]
	for _, m := range *matches {
		g.leaves = append(append(g.leaves, make([]runLeaf, int(m.leaf-first)-len(g.leaves))...), runLeaf{m.mask, m.mask, docs})
		if docs += bits.OnesCount64(m.mask); docs >= runDocs {
			break
		}
	}
	g.run = matches.cutBefore(first + uint32(len(g.leaves)))
	name := g.counter.Grouping.Of
	if name == "" {
		return
	}
	g.stats = append(g.stats[:0], make([]bucket.Stats, docs)...)
	g.eachBlock(g.run, name, func(b *valueBlock) {
		g.eachEntry(b, property.Number, func(v property.Value, from, to columnSpot) {
			b.holders(from, to, func(doc uint32) {
				stats := g.statsOf(doc)
				*stats = stats.With(bucket.StatsOf(v))
			})
		})
	}, func(doc uint32, body []byte) { *g.statsOf(doc) = g.counter.Grouping.StatsIn(&g.values, body) })
}

func (g *valueGrouper) statsOf(doc uint32) *bucket.Stats {
	l := &g.leaves[doc>>leafBits-g.run[0].leaf]
	return &g.stats[l.before+bits.OnesCount64(l.matches&(bitOf(doc)-1))]
}

// eachEntry goes through a column's entries of one kind, until the search is stopped.
func (g *valueGrouper) eachEntry(b *valueBlock, kind property.Kind, do func(v property.Value, from, to columnSpot)) {
	if first, end := b.groupsOf(kind); first < end {
		b.each(first, func(v property.Value, from, to columnSpot) bool {
			if v.Kind() == kind {
				do(v, from, to)
			}
			return v.Kind() <= kind && !g.poll.spend(1+int(to.doc-from.doc)/8+int(to.bitmap-from.bitmap)*columnLeaves)
		})
	}
}

// add counts a doc under a key, if it is a match of the run.
func (g *valueGrouper) add(key bucket.Key, doc uint32) {
	at := doc>>leafBits - g.run[0].leaf
	if at >= uint32(len(g.leaves)) || g.leaves[at].matches&bitOf(doc) == 0 {
		return
	}
	if g.leaves[at].keyless &^= bitOf(doc); key != g.pending.Key {
		g.settle()
		g.pending.Key = bucket.Key{Number: key.Number, Text: strings.Clone(key.Text)}
	}
	if g.pending.Count++; len(g.stats) > 0 {
		g.pendingStats = g.pendingStats.With(*g.statsOf(doc))
	}
}

// settle gives the counter what is pending.
func (g *valueGrouper) settle() {
	const steps = 4
	if g.pending.Count > 0 && !g.poll.spend(steps) {
		g.counter.Add(g.pending.Key, g.pending.Count)
		g.counter.AddStats(g.pending.Key, g.pendingStats)
	}
	g.pending.Count, g.pendingStats = 0, bucket.Stats{}
}

func (g *valueGrouper) findKeys() {
	grouping := g.counter.Grouping
	seg, _ := g.parts[g.part].(*reader)
	switch view, _ := g.parts[g.part].(*View); {
	case grouping.Kind == bucket.Property:
		g.eachBlock(g.run, grouping.By, g.labelBlock, g.labelBody)
	case grouping.Kind == bucket.Names:
		eachDoc(g.searcher, g.run, 1, func(doc uint32) { g.readBody(doc, g.nameBody) })
	case grouping.Kind == bucket.Whole:
		eachDoc(g.searcher, g.run, 1, func(doc uint32) { g.add(bucket.Key{}, doc) })
	case view != nil:
		eachDoc(g.searcher, g.run, 1, func(doc uint32) { grouping.KeysOf(view.records[doc], func(key bucket.Key) { g.add(key, doc) }) })
	case !grouping.Kind.IsTag():
		g.keyByRows(seg)
	case seg.staleTags:
		eachDoc(g.searcher, g.run, 1, func(doc uint32) {
			if r := seg.recordFor(g.searcher, doc); r != nil {
				grouping.KeysOf(r, func(key bucket.Key) { g.add(key, doc) })
			}
		})
	default:
		seg.eachTag(g.searcher, grouping.Kind, func(tag string, c *cursor) {
			for docs := range c.meeting(g.run, &g.poll) {
				for _, doc := range docs {
					g.add(bucket.Key{Text: tag}, doc)
				}
			}
		})
	}
}

// keyByRows finds periods and tiles.
func (g *valueGrouper) keyByRows(seg *reader) {
	grid, calendar := bucket.Grid{Zoom: g.counter.Grouping.Zoom}, bucket.Calendar{Kind: g.counter.Grouping.Kind}
	for _, m := range g.run {
		for rows := seg.rowsOf(m.leaf); m.mask != 0 && !g.poll.step(); m.mask &= m.mask - 1 {
			if doc := firstDoc(m.leaf, m.mask); calendar.Kind != bucket.Tile {
				g.add(bucket.Key{Number: calendar.PeriodOf(bucket.DayOf(rows.sort(doc))).First}, doc)
			} else if g.shape = rows.footprint(g.shape, doc); len(g.shape) > 0 {
				g.add(bucket.Key{Number: grid.Tile(g.shape.Centre())}, doc)
			}
		}
	}
}

func (g *valueGrouper) labelBody(doc uint32, body []byte) {
	g.counter.Grouping.Labels(&g.values, body, func(key bucket.Key) { g.add(key, doc) })
}

func (g *valueGrouper) nameBody(doc uint32, body []byte) {
	bucket.NamesIn(&g.values, body, func(key bucket.Key) { g.add(key, doc) })
}

// labelBlock agrees with Grouping.Labels.
func (g *valueGrouper) labelBlock(b *valueBlock) {
	var spelt [property.Text + 1]blockMasks
	cut := valueBlock{first: b.first}
	g.eachEntry(b, property.Text, func(v property.Value, from, to columnSpot) {
		if len(v) == cutValue {
			b.gather(from, to, &cut.open)
		} else if kind := v.Spells(); kind != 0 {
			b.gather(from, to, &spelt[kind])
		}
	})
	whole := b.open
	for leaf, mask := range &b.open {
		whole[leaf], cut.open[leaf] = mask&^cut.open[leaf], mask&cut.open[leaf]
	}
	cut.eachOpen(func(doc uint32) { g.readBody(doc, g.labelBody) })
	for kind := property.Boolean; kind <= property.Text; kind++ {
		for leaf, mask := range &whole {
			b.open[leaf] = mask &^ spelt[kind][leaf]
		}
		g.eachEntry(b, kind, func(v property.Value, from, to columnSpot) {
			label, known := "", false
			b.holders(from, to, func(doc uint32) {
				if !known {
					label, known = v.Label()
				}
				g.add(bucket.Key{Text: label}, doc)
			})
		})
	}
}
