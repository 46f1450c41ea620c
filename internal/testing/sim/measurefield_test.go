package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/tidebench/mixquery"
)

var (
	fieldMix      = flag.String("mix", corpus.Field, "the searches of TestMeasureField")
	fieldSearches = flag.Int("searches", 2000, "how many of them")
	fieldSoak     = flag.Duration("soak", 0, "further virtual time with writes before them")
	fieldSites    = flag.Bool("sites", false, "repeat them with the members in three sites, 80 to 200 ms apart")
	fieldDraws    = flag.Int("draws", 0, "times to repeat them with another 2% of the members killed past the lease")
)

// costs sums up the coverage of searches.
type costs struct {
	searches, asked, probes, eligible, outranked, complete int
	took                                                   []time.Duration
}

func (c *costs) add(s *Search) {
	report := s.Coverage
	c.searches, c.took = c.searches+1, append(c.took, s.Took)
	c.asked += report.Asked
	c.probes += report.Probes
	c.eligible += report.Eligible
	c.outranked += report.Outranked
	if report.Status == coverage.Complete {
		c.complete++
	}
}

func (c costs) String() string {
	n := float64(max(1, c.searches))
	took := append(slices.Sorted(slices.Values(c.took)), 0)
	return fmt.Sprintf("%8d %7.1f %7.1f %9.1f %10.1f %10.1f %6d %6d", c.searches,
		float64(c.asked)/n, float64(c.probes)/n, float64(c.eligible)/n, float64(c.outranked)/n, 100*float64(c.complete)/n,
		took[c.searches/2].Milliseconds(), took[c.searches*99/100].Milliseconds())
}

// costsByKind holds the costs of the searches with no count, and of those with one.
type costsByKind map[string][2]costs

func (k costsByKind) add(kind string, s *Search) {
	both, counted := k[kind], 0
	if s.request.Page.Count {
		counted = 1
	}
	both[counted].add(s)
	k[kind] = both
}

func (k costsByKind) String() string {
	const columns = "   asked  probes  eligible  outranked  complete% p50 ms p99 ms"
	lines := []string{"", "kind     no count" + columns + "    count" + columns}
	for _, kind := range slices.Sorted(maps.Keys(k)) {
		lines = append(lines, fmt.Sprintf("%-8s %v %v", kind, k[kind][0], k[kind][1]))
	}
	return strings.Join(lines, "\n")
}

func (l *loaded) refetches() (n uint64) {
	for _, node := range l.Nodes {
		if node.Running() {
			n += node.process.Planner.Stats.Refetches.Load()
		}
	}
	return n
}

// askField spreads the mix's searches over two seconds, and over the running nodes.
func (l *loaded) askField(t *testing.T, into costsByKind) {
	running := slices.DeleteFunc(slices.Clone(l.Nodes), func(n *Node) bool { return !n.Running() })
	searches, before := map[string][]*Search{}, l.refetches()
	for i := range uint64(*fieldSearches) {
		q, req := l.mix.Query(i), Ask("", nil, 0)
		req.Query, req.Page.Limit, req.Page.Count, req.Linger = must(mixquery.Translate(q)), q.PageSize(), q.Count, true
		searches[q.Kind] = append(searches[q.Kind], pick(l.World, running).Search(req, nil))
		l.Advance(2 * time.Second / time.Duration(*fieldSearches))
	}
	l.Advance(time.Second)
	t.Logf("%.2f members are asked again, for each search", float64(l.refetches()-before)/float64(*fieldSearches))
	for kind, all := range searches {
		for _, s := range all {
			if !s.Done {
				t.Fatalf("a search of kind %s did not end: %v", kind, l.Err())
			}
			into.add(kind, s)
			into.add("(all)", s)
		}
	}
}

// TestMeasureField counts what the searches of the field mix cost. It does not check their pages.
func TestMeasureField(t *testing.T) {
	l := newLoaded(t, corpus.Field, *fieldMix)
	l.start(t, func(int, *record.Record) {})
	l.Advance(*fieldSoak)
	up, down := costsByKind{}, costsByKind{}
	l.askField(t, up)
	t.Log("all up:", up)
	if *fieldSites {
		apart := costsByKind{}
		l.Sites = ThreeSites
		l.askField(t, apart)
		t.Log("three sites:", apart)
	}
	for range *fieldDraws {
		killed := l.killSome()
		l.askField(t, down)
		l.restart(killed)
	}
	if *fieldDraws > 0 {
		t.Log("2% down:", down)
	}
	if l.Err() != nil {
		t.Error(l.Err())
	}
}
