package sim

import (
	"flag"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/view"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

var (
	records   = flag.Int64("records", 0, "measure with a corpus of this many records, over -members archives")
	writeRate = flag.Float64("writes", 10, "records written a second for each member, while measuring")
	hopDelay  = flag.Duration("hop", 2*time.Second, "the delay on each hop of slowed gossip")
)

const (
	downShare  = 0.02
	bayQueries = 400
)

// loaded is a running alliance that holds one of the benchmark's corpora, and is being written to.
type loaded struct {
	*World
	*corpus.Corpus
	mix    *mix.Mix
	writes []*Write

	// Of loadBays alone: its queries, and the archives that hold any record in the bay of each.
	queries []*query.Query
	holders [][]int
}

func newLoaded(t *testing.T, name, recipe string) *loaded {
	if *records == 0 {
		t.Skip("needs -records and -members")
	}
	c := must(corpus.New(corpus.Spec{Name: name, Seed: *firstSeed, Archives: *members, Records: *records}))
	return &loaded{World: New(*firstSeed, *members), Corpus: c, mix: must(mix.New(c, recipe, *firstSeed))}
}

func loadBays(t *testing.T) *loaded {
	l := newLoaded(t, corpus.Standard, "bay")
	var bays []*geo.Region
	for i := range uint64(bayQueries) {
		q := must(mixquery.Translate(l.mix.Query(i)))
		l.queries, bays = append(l.queries, q), append(bays, q.Split().Intersects)
	}
	holds := make([][bayQueries]bool, len(l.Nodes))
	l.start(t, func(a int, r *record.Record) {
		box := r.Shape.Bounds()
		for i, bay := range bays {
			holds[a][i] = holds[a][i] || bay.Bounds().Intersects(box) && bay.Intersects(r.Shape)
		}
	})
	l.holders = make([][]int, bayQueries)
	for a := range holds {
		for i, held := range holds[a] {
			if held {
				l.holders[i] = append(l.holders[i], a)
			}
		}
	}
	return l
}

func (l *loaded) record(v corpus.Version) *record.Record {
	var r corpus.Record
	l.Fill(&r, v)
	return must(record.Parse(l.AppendJSON(nil, &r)))
}

// fill writes an archive's records straight into its store, and shows each to visit.
func (l *loaded) fill(a int, visit func(archive int, r *record.Record)) {
	const batchSize = 50_000
	n, size := l.Nodes[a], uint64(l.Members[a].Size)
	st := must(store.Open(store.Config{FS: vfs.Sub(n.disk.data, "store"), Archive: n.Archive}))
	var batch []store.Op
	for i := range size {
		r := l.record(corpus.Version{Key: corpus.Key{Archive: a, Index: i}})
		visit(a, r)
		if batch = append(batch, store.Op{ID: r.ID, Record: r}); len(batch) == batchSize || i == size-1 {
			must(st.Apply(batch))
			batch = nil
		}
	}
	must(0, st.Close())
}

// start fills the archives on all cores, runs their nodes, and begins the writes.
func (l *loaded) start(t *testing.T, visit func(archive int, r *record.Record)) {
	l.Unjudged = true
	var filling errgroup.Group
	filling.SetLimit(runtime.GOMAXPROCS(0))
	for a, n := range l.Nodes {
		filling.Go(func() error {
			l.fill(a, visit)
			return nil
		})
		l.after(l.upTo(time.Second), nil, n.Start)
	}
	must(0, filling.Wait())
	if !l.AwaitReady(time.Minute) {
		t.Fatal(l.unready(), l.Err())
	}
	l.Advance(5 * time.Second)
	l.keepWriting(l.mix.Writer(0, 1))
	l.Advance(15 * time.Second)
}

func (l *loaded) keepWriting(writer *mix.Writer) {
	w := writer.Next(epoch + l.now.Microseconds())
	var ops []store.Op
	for _, v := range w.Versions {
		if w.Delete {
			ops = append(ops, store.Op{Kind: store.Delete, ID: l.Members[v.Archive].ID(v.Index)})
		} else {
			r := l.record(v)
			ops = append(ops, store.Op{ID: r.ID, Record: r})
		}
	}
	if n := l.Nodes[w.Versions[0].Archive]; n.Running() {
		write := n.Write(ops...)
		l.writes = append(l.writes, write)
	}
	gap := l.mix.RecordsPerWrite() / (*writeRate * float64(len(l.Nodes)))
	l.after(time.Duration(gap*float64(time.Second)), nil, func() { l.keepWriting(writer) })
}

// ask spreads the bay queries over ten seconds, and over the running nodes.
func (l *loaded) ask() (searches []*Search) {
	running := slices.DeleteFunc(slices.Clone(l.Nodes), func(n *Node) bool { return !n.Running() })
	for _, q := range l.queries {
		req := Ask("", nil, 0)
		req.Query, req.Linger = q, true
		searches = append(searches, pick(l.World, running).Search(req, nil))
		l.Advance(10 * time.Second / bayQueries)
	}
	l.Advance(time.Second)
	return searches
}

func (l *loaded) fanOut() (asked float64) {
	for _, s := range l.ask() {
		asked += float64(s.Coverage.Asked) / bayQueries
	}
	return asked
}

// spread returns how long the versions that some nodes have signed by now take to reach 99% of all members.
func (l *loaded) spread() time.Duration {
	origins := l.Nodes[:min(len(l.Nodes), 20)]
	var seqs []uint64
	for _, n := range origins {
		n.Write(Put("spread", "spread"+l.now.String(), nil, 0))
	}
	for _, n := range origins {
		seqs = append(seqs, n.process.Store.Seq())
	}
	signed, have := make([]time.Duration, len(origins)), 0
	var times []time.Duration
	arrived := make([]bool, len(origins)*len(l.Nodes))
	for end := l.now + 2*time.Minute; have < len(arrived)*99/100 && l.now < end; l.Advance(250 * time.Millisecond) {
		for i, origin := range origins {
			for _, n := range append([]*Node{origin}, l.Nodes...) {
				n.process.View.Read(func(v *view.State) {
					if at := &arrived[i*len(l.Nodes)+int(n.ID)]; !*at && v.Entries[origin.ID].Seq >= seqs[i] {
						if signed[i] == 0 {
							signed[i] = l.now
						}
						*at, have, times = true, have+1, append(times, l.now-signed[i])
					}
				})
			}
		}
	}
	return slices.Max(times)
}

func TestMeasureSlowGossip(t *testing.T) {
	l := loadBays(t)
	before := l.fanOut()
	l.Weather.GossipDelay = *hopDelay
	l.Advance(20 * time.Second)
	spread := l.spread()
	after := l.fanOut()
	t.Logf("%v a hop spreads in %v; bay queries ask %.1f nodes against %.1f, ratio %.2f", *hopDelay, spread, after, before, after/before)
	if l.Err() != nil || after > 2*before {
		t.Errorf("fan-out more than doubled, or %v", l.Err())
	}
}

// killSome kills a random downShare of the members, and waits out their lease.
func (l *loaded) killSome() []int {
	down := l.rng.Perm(len(l.Nodes))[:int(math.Ceil(downShare*float64(len(l.Nodes))))]
	for _, a := range down {
		l.Nodes[a].Kill()
	}
	l.Advance(31 * time.Second)
	return down
}

func (l *loaded) restart(down []int) {
	for _, a := range down {
		l.Nodes[a].Start()
	}
	l.Advance(2 * time.Second)
}

func TestMeasureNodesDown(t *testing.T) {
	l := loadBays(t)
	var complete, ideal int
	for range 3 {
		down := l.killSome()
		for i, s := range l.ask() {
			if s.Coverage.Status == coverage.Complete {
				complete++
			}
			if !slices.ContainsFunc(l.holders[i], func(a int) bool { return slices.Contains(down, a) }) {
				ideal++
			}
		}
		t.Logf("so far %d complete against %d", complete, ideal)
		l.restart(down)
	}
	refused := 0
	for _, w := range l.writes {
		if w.Done && w.acked == never {
			refused++
		}
	}
	t.Logf("complete %d against %d, ratio %.2f; %d of %d writes refused", complete, ideal, float64(complete)/float64(ideal), refused, len(l.writes))
	if l.Err() != nil || float64(complete) < 0.8*float64(ideal) || refused*1000 > len(l.writes) {
		t.Errorf("a target is missed, or %v", l.Err())
	}
}
