package sim

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/geo"
	"tidewater/internal/kit/corpus"
	"tidewater/internal/kit/mix"
	"tidewater/internal/planner"
	"tidewater/internal/query"
	"tidewater/internal/record"
	"tidewater/internal/store"
	"tidewater/internal/vfs"
	"tidewater/internal/view"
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

// survey is the benchmark's corpus with its bay queries, and who holds any record in each bay.
type survey struct {
	*corpus.Corpus
	mix     *mix.Mix
	queries []*query.Query
	holders [][]int
}

func newSurvey(t *testing.T, each func(archive int, r *record.Record)) *survey {
	if *records == 0 {
		t.Skip("needs -records and -members")
	}
	s := &survey{Corpus: must(corpus.New(corpus.Spec{Seed: *firstSeed, Archives: *members, Records: *records}))}
	s.mix, s.holders = must(mix.New(s.Corpus, "bay", *firstSeed)), make([][]int, bayQueries)
	var bounds []geo.Box
	for i := range uint64(bayQueries) {
		q := s.mix.Query(i)
		region := must(geo.NewRegion(must(geo.ParseGeoJSON(q.AppendArea(nil)))))
		span := record.Span{Start: record.Time(q.From * 1e6), End: record.AllTime.End}
		s.queries = append(s.queries, query.All(must(query.ParseText(q.Text())), query.Intersecting(region), query.Overlapping(span)))
		bounds = append(bounds, region.Bounds())
	}
	for a, archive := range s.Members {
		var holds [bayQueries]bool
		for i := range uint64(archive.Size) {
			r := s.record(corpus.Version{Key: corpus.Key{Archive: a, Index: i}})
			each(a, r)
			box := r.Shape.Bounds()
			for i, q := range s.queries {
				if !holds[i] && bounds[i].Intersects(box) && q.Split().Intersects.Intersects(r.Shape) {
					holds[i], s.holders[i] = true, append(s.holders[i], a)
				}
			}
		}
	}
	return s
}

func (s *survey) record(v corpus.Version) *record.Record {
	var r corpus.Record
	s.Fill(&r, v)
	return must(record.Parse(s.AppendJSON(nil, &r)))
}

// loaded is a running alliance that holds a survey, and is being written to.
type loaded struct {
	*World
	*survey
	writes []*Write
}

func load(t *testing.T) *loaded {
	l := &loaded{World: New(*firstSeed, max(*members, 1))}
	l.Unjudged = true
	var batch []store.Op
	l.survey = newSurvey(t, func(_ int, r *record.Record) { batch = append(batch, store.Op{ID: r.ID, Record: r}) })
	for a, n := range l.Nodes {
		size := l.Members[a].Size
		st := must(store.Open(store.Config{FS: vfs.Sub(n.disk.data, "store"), Archive: n.Archive}))
		must(st.Apply(batch[:size]))
		must(0, st.Close())
		batch = batch[size:]
		l.after(l.upTo(time.Second), nil, n.Start)
	}
	if !l.AwaitReady(time.Minute) {
		t.Fatal(l.unready(), l.Err())
	}
	l.Advance(5 * time.Second)
	l.keepWriting(l.mix.Writer(0, 1))
	l.Advance(15 * time.Second)
	return l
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
		req.Query = q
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
	l := load(t)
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

func TestMeasureNodesDown(t *testing.T) {
	l := load(t)
	var complete, ideal int
	for range 3 {
		down := l.rng.Perm(len(l.Nodes))[:int(math.Ceil(downShare*float64(len(l.Nodes))))]
		for _, a := range down {
			l.Nodes[a].Kill()
		}
		l.Advance(31 * time.Second)
		for i, s := range l.ask() {
			if s.Coverage.Status == planner.Complete {
				complete++
			}
			if !slices.ContainsFunc(l.holders[i], func(a int) bool { return slices.Contains(down, a) }) {
				ideal++
			}
		}
		t.Logf("so far %d complete against %d", complete, ideal)
		for _, a := range down {
			l.Nodes[a].Start()
		}
		l.Advance(2 * time.Second)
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
