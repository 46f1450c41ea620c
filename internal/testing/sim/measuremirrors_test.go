package sim

import (
	"cmp"
	"crypto/rand"
	"flag"
	"slices"
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
)

var (
	mirroredShare = flag.Float64("mirrored", 1, "the share of the archives, from the largest down, that TestMeasureMirrors gives mirrors")
	stormCost     = flag.Duration("ask-cost", 0, "what an ask takes of a machine's one core during its storm")
)

// TestMeasureMirrors reports what mirrors gain and cost under the field mix. It takes -sites, -draws and -searches, and does not check pages.
func TestMeasureMirrors(t *testing.T) {
	l := newLoaded(t, corpus.Field, *fieldMix)
	bySize := slices.SortedFunc(slices.Values(l.Members), func(a, b corpus.Archive) int { return cmp.Compare(b.Size, a.Size) })
	count := int(*mirroredShare * float64(len(bySize)))
	l.World = NewMirrored(*firstSeed, *members, func(i int) bool { return count > 0 && l.Members[i].Size >= bySize[count-1].Size })
	if *fieldSites {
		l.Sites = ThreeSites
	}
	for _, n := range l.Nodes {
		if n.Mirror != nil {
			must(0, mirror.RunAlone(n.disk.data, rand.Reader, 0))
			n.Mirror.Start()
		}
	}
	l.start(t, func(int, *record.Record) {})
	l.Advance(time.Minute) // for the witnesses to spread over the sites

	asks, hedges := l.asksAndHedges()
	t.Logf("                     searches   asked  probes  eligible  outranked  complete%% p50 ms p99 ms")
	t.Logf("no fault            %v", l.askOver(l.mix, 10*time.Second))
	moreAsks, moreHedges := l.asksAndHedges()
	t.Logf("%d hedges for %d asks", moreHedges-hedges, moreAsks-asks)
	l.storm(t)

	for draw := range *fieldDraws {
		machines := l.Machines()
		l.rng.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
		down := machines[:int(downShare*float64(len(machines))+0.5)]
		for _, n := range down {
			[]func(){n.Kill, n.Pause}[draw%2]()
		}
		l.Advance(2 * time.Second)
		t.Logf("%d %s, 2 to 45 s  %v", len(down), []string{"killed", "paused"}[draw%2], l.askOver(l.mix, 43*time.Second))
		for _, n := range down {
			n.Start()
			n.Resume()
		}
		l.Advance(45 * time.Second)
	}
	if l.Err() != nil {
		t.Error(l.Err())
	}
}

func (l *loaded) asksAndHedges() (asks, hedges uint64) {
	for _, n := range l.Nodes {
		asks, hedges = asks+n.process.Planner.Stats.Asks.Load(), hedges+n.process.Planner.Stats.MirrorHedges.Load()
	}
	return asks, hedges
}

// askOver spreads a mix's searches over some time, and over the running nodes.
func (l *loaded) askOver(m *mix.Mix, length time.Duration) (c costs) {
	running := slices.DeleteFunc(slices.Clone(l.Nodes), func(n *Node) bool { return !n.Running() })
	var searches []*Search
	for i := range uint64(*fieldSearches) {
		q, req := m.Query(i), Ask("", nil, 0)
		req.Query, req.Page.Limit, req.Page.Count, req.Linger = must(mixquery.Translate(q)), q.PageSize(), q.Count, true
		searches = append(searches, pick(l.World, running).Search(req, nil))
		l.Advance(length / time.Duration(*fieldSearches))
	}
	l.Advance(time.Second)
	for _, s := range searches {
		c.add(s)
	}
	return c
}

// storm reports the busiest mirrored machine's share of its archive's asks, when most searches are of one coast.
func (l *loaded) storm(t *testing.T) {
	answered := func() (byArchive [][2]uint64) {
		for _, n := range l.Nodes {
			if n.Mirror != nil {
				byArchive = append(byArchive, [2]uint64{n.process.Answerer.Stats.Answered.Load(), n.Mirror.process.mirror.Answerer().Stats.Answered.Load()})
			}
		}
		return byArchive
	}
	before := answered()
	for _, n := range l.Machines() {
		if *stormCost > 0 {
			n.Machine, n.AskCost = &Machine{Cores: 1}, *stormCost
		}
	}
	t.Logf("storm               %v", l.askOver(must(mix.New(l.Corpus, "storm", *firstSeed)), 10*time.Second))
	for _, n := range l.Machines() {
		n.Machine = nil
	}
	var most, total uint64
	for i, after := range answered() {
		if node, mirror := after[0]-before[i][0], after[1]-before[i][1]; max(node, mirror) > most {
			most, total = max(node, mirror), node+mirror
		}
	}
	t.Logf("storm: the busiest machine answered %d of its archive's %d asks and probes", most, total)
}
