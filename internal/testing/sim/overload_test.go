package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/view"
	"tidewater/internal/testing/cost"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/mixquery"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

var (
	large = flag.Bool("large", false, "let TestOverload run all its alliances; each of 1,000 takes minutes and 15 GB")
)

const (
	recordsASearch = 5
	// recordCost is what a record takes at its owner, and witnessCost what a write takes at each witness.
	recordCost, witnessCost, witnesses = 300 * time.Microsecond, 500 * time.Microsecond, 6
	passShare                          = 0.99
)

// plant is an alliance on machines, and the traffic that it gets.
type plant struct {
	name    string
	members int
	mix     string
	// machine returns the number of a member's machine, and its cores.
	machine func(member int) (number, cores int)
	fair    bool // as in Machine
	// askCost is what an ask takes at the largest archive. It falls with the size of the archive.
	askCost time.Duration
	sites   [][]time.Duration
	// The load climbs from a rate that must pass, and the overloads are multiples of passing. Goodput must then stay near
	// peak. These rates are fixed, so that a system which gets slower does not get an easier test.
	from, passing, peak float64
	// seed, if set, replaces the first seed.
	seed uint64
	// knownBug says that the plant is expected to fail, as docs/known-issues.md says. Its answers must still be right,
	// its goodput must hold, and no overload may have more late replies than mostLate, which is about twice today's.
	knownBug bool
	mostLate int
	// mayServeFewer says that its bug is also that too few searches or writes pass.
	mayServeFewer bool
	// quick says that it is tested without -large.
	quick bool
}

func shared(cores int) func(int) (int, int) { return func(int) (int, int) { return 0, cores } }

func apart(member int) (int, int) { return member, 1 }

// fewSlow deals members to 16 machines with cores to spare, but for two.
func fewSlow(slow, fast int) func(int) (int, int) {
	return func(member int) (int, int) {
		if member%16 < 2 {
			return member % 16, slow
		}
		return member % 16, fast
	}
}

var plants = []plant{
	{name: "8", members: 8, machine: shared(1), askCost: time.Millisecond, from: 120, passing: 216, peak: 247, quick: true},
	{name: "64", members: 64, machine: shared(2), askCost: time.Millisecond, from: 200, passing: 405, peak: 450},
	{name: "65", members: 65, machine: shared(2), askCost: time.Millisecond, from: 200, passing: 405, peak: 457, quick: true},
	{name: "storm", members: 65, mix: "storm", machine: apart, askCost: 12 * time.Millisecond, from: 200, passing: 731, peak: 839},
	{name: "storm 5", seed: 5, members: 65, mix: "storm", machine: apart, askCost: 12 * time.Millisecond, from: 200, passing: 200, peak: 181, knownBug: true, mayServeFewer: true},
	{name: "one hot", members: 16, machine: apart, askCost: 10 * time.Millisecond, sites: ThreeSites, from: 200, passing: 456, peak: 521, quick: true},
	{name: "few slow", members: 192, machine: fewSlow(1, 8), askCost: 4 * time.Millisecond, sites: ThreeSites, from: 400, passing: 2081, peak: 2081},
	{name: "few slow, less", members: 192, machine: fewSlow(1, 8), askCost: 4 * time.Millisecond, sites: ThreeSites, from: 400, passing: 1299, peak: 1447},
	{name: "few slow 3", seed: 3, members: 192, machine: fewSlow(1, 8), askCost: 4 * time.Millisecond, sites: ThreeSites, from: 400, passing: 2081, peak: 2081},
	// Each planner of a crowd starts only a few searches a second, and its busiest members starve first.
	{name: "small crowd", members: 200, machine: shared(3), fair: true, askCost: 1200 * time.Microsecond, from: 380, passing: 541, peak: 598},
	{name: "crowd", members: 400, machine: shared(6), fair: true, askCost: 1200 * time.Microsecond, from: 600, passing: 961, peak: 1009},
	{name: "1000", members: 1000, machine: shared(30), askCost: 600 * time.Microsecond, from: 2600, passing: 4685, peak: 5060},
	{name: "1000 storm", members: 1000, mix: "storm", machine: shared(30), askCost: 600 * time.Microsecond, from: 1800, passing: 2563, peak: 2869},
	{name: "1000 few slow", members: 1000, machine: fewSlow(2, 8), askCost: 2 * time.Millisecond, sites: ThreeSites, from: 300, passing: 4004, peak: 4315, knownBug: true, mostLate: 100},
}

func (p plant) start(t *testing.T) (*loaded, holdings) {
	seed := cmp.Or(p.seed, *firstSeed)
	c := must(corpus.New(corpus.Spec{Name: corpus.Field, Seed: seed, Archives: p.members, Records: int64(p.members) * 500}))
	l := &loaded{World: New(seed, p.members), Corpus: c, mix: must(mix.New(c, cmp.Or(p.mix, corpus.Field), seed))}
	l.Unjudged, l.Sites, l.Weather = true, p.sites, Weather{Delay: 50 * time.Microsecond}
	var largest int64
	held := holdings{}
	for a, n := range l.Nodes {
		l.fill(a, func(_ int, r *record.Record) { held[n.Archive] = append(held[n.Archive], r) })
		l.after(l.upTo(time.Second), nil, n.Start)
		largest = max(largest, c.Members[a].Size)
	}
	if !l.AwaitReady(time.Minute) {
		t.Fatal(l.unready(), l.Err())
	}
	l.Advance(15 * time.Second)
	machines := map[int]*Machine{}
	for a, n := range l.Nodes {
		number, cores := p.machine(a)
		machines[number] = cmp.Or(machines[number], &Machine{Cores: cores, Fair: p.fair})
		n.Machine = machines[number]
		n.AskCost = time.Duration(float64(p.askCost) * math.Pow(float64(c.Members[a].Size)/float64(largest), 0.7))
	}
	return l, held
}

// trial is what became of the traffic of some seconds.
type trial struct {
	rate          float64
	length        time.Duration
	searches      []*Search
	kinds         []string
	writes, acked int
	lapsed        bool
}

// offer sends searches and writes at random moments. The trial is complete once the last has had its deadline.
func (l *loaded) offer(rate float64, length time.Duration) *trial {
	tr := &trial{rate: rate, length: length}
	writer, writeShare := l.mix.Writer(0, 1), recordsASearch/l.mix.RecordsPerWrite()
	for end := l.now + length; l.now < end && l.Err() == nil; {
		l.Advance(time.Duration(l.rng.ExpFloat64() / rate / (1 + writeShare) * float64(time.Second)))
		if l.chance(writeShare / (1 + writeShare)) {
			l.imitate(writer.Next(epoch), tr)
			continue
		}
		q, req := l.mix.Query(l.rng.Uint64()), Ask("", nil, 0)
		req.Query, req.Page.Limit, req.Page.Count, req.MinCoverage = must(mixquery.Translate(q)), q.PageSize(), q.Count, 1
		tr.searches, tr.kinds = append(tr.searches, pick(l.World, l.Nodes).Search(req, nil)), append(tr.kinds, q.Kind)
	}
	for _, n := range l.Nodes {
		n.process.View.Read(func(v *view.State) {
			for id := range v.Entries {
				tr.lapsed = tr.lapsed || id != int(n.ID) && !v.Entries[id].Fresh(n.process.clock())
			}
		})
	}
	return tr
}

// imitate passes a write through admission, and takes its CPU at the owner and some witnesses. Nothing is stored.
func (l *loaded) imitate(w mix.Write, tr *trial) {
	const recordBytes = 400
	p := l.Nodes[w.Versions[0].Archive].process
	tr.writes++
	arrived := p.clock().Mono
	write := admission.NewWrite(arrived, int64(len(w.Versions))*recordBytes, l.rng.Float64())
	var try func()
	try = func() {
		switch p.Admission.Try(p.clock().Mono, write) {
		case admission.Refused:
			return
		case admission.Held:
			l.after(admission.RetryAfter, p, func() { p.giveWay(try) })
			return
		case admission.Admitted:
		}
		tr.acked++
		p.spend(time.Duration(len(w.Versions)) * recordCost)
		for range witnesses {
			witness := pick(l.World, l.Nodes).process
			witness.run(func() { witness.giveWay(func() { witness.spend(witnessCost) }) })
		}
	}
	p.run(func() {
		p.Admission.WriteWaited(p.clock().Mono, p.clock().Mono-arrived)
		p.spend(cost.Request / 4) // its head is read before it is known to be a write
		p.giveWay(func() {
			p.spend(cost.Request / 4)
			try()
		})
	})
}

func good(s *Search) bool {
	return s.Done && s.Coverage.Status == coverage.Complete && s.Took <= ask.DefaultDeadline
}

func late(s *Search) bool { return !s.Done || s.Took > ask.DefaultDeadline+100*time.Millisecond }

// wasted reports whether a search failed after it had asked somebody.
func wasted(s *Search) bool { return !good(s) && s.Coverage.Asked > 0 }

func (tr *trial) count(which func(*Search) bool) (n int) {
	for _, s := range tr.searches {
		if which(s) {
			n++
		}
	}
	return n
}

func (tr *trial) goodput() float64 { return float64(tr.count(good)) / tr.length.Seconds() }

func (tr *trial) passes() bool {
	return float64(tr.count(good)) >= passShare*float64(len(tr.searches)) && float64(tr.acked) >= passShare*float64(tr.writes)
}

// byKind returns how many searches of each kind were good, and how many were sent.
func (tr *trial) byKind() map[string][2]int {
	tallies := map[string][2]int{}
	for i, s := range tr.searches {
		tally := tallies[tr.kinds[i]]
		if tally[1]++; good(s) {
			tally[0]++
		}
		tallies[tr.kinds[i]] = tally
	}
	return tallies
}

func (tr *trial) String() string {
	took, kinds, tallies := []time.Duration{0}, "", tr.byKind()
	for _, s := range tr.searches {
		if good(s) {
			took = append(took, s.Took)
		}
	}
	slices.Sort(took)
	for _, kind := range slices.Sorted(maps.Keys(tallies)) {
		kinds += fmt.Sprintf(" %s %d%%", kind, 100*tallies[kind][0]/tallies[kind][1])
	}
	percent := func(n int) float64 { return 100 * float64(n) / float64(len(tr.searches)) }
	return fmt.Sprintf("%5.0f a second: %5.0f good (%.1f%%), %.1f%% wasted, %d late, p50 %d ms, p99 %d; writes %.1f%%;%s",
		tr.rate, tr.goodput(), percent(tr.count(good)), percent(tr.count(wasted)), tr.count(late),
		took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds(), 100*float64(tr.acked)/float64(tr.writes), kinds)
}

// overloadRun is one plant under test.
type overloadRun struct {
	*loaded
	from, passing float64
	mayServeFewer bool
	mostLate      int
	t             *testing.T
	held          holdings
	// faults lists the ways in which the plant was late or served too few.
	faults []string
}

// fault notes a failure to serve, which only a plant that is known for that may have.
func (r *overloadRun) fault(format string, args ...any) {
	if !r.mayServeFewer {
		r.t.Errorf(format, args...)
	}
	r.faults = append(r.faults, fmt.Sprintf(format, args...))
}

// climb raises the rate by an eighth at a time, to one step past the passing rate. It returns the best goodput.
func (r *overloadRun) climb() (peak float64) {
	for rate := r.from; rate < 1.2*r.passing; rate *= 1.125 {
		tr := r.offer(rate, 5*time.Second)
		r.Advance(time.Second)
		if peak = max(peak, tr.goodput()); !tr.passes() {
			r.t.Log("fails", tr)
			if rate == r.from {
				r.fault("the lowest rate does not pass")
			}
		}
	}
	r.Advance(5 * time.Second)
	return peak
}

// overload jumps from no load to some times the passing rate, and goes back to a little under it.
func (r *overloadRun) overload(times, peak float64) {
	onset, over := r.offer(times*r.passing, 3*time.Second), r.offer(times*r.passing, 8*time.Second)
	easing := r.offer(0.8*r.passing, 5*time.Second)
	after := r.offer(0.8*r.passing, 4*time.Second)
	r.Advance(3 * time.Second)
	r.t.Logf("%v times\nonset %v\nover  %v\neases %v\nafter %v", times, onset, over, easing, after)
	if min(onset.goodput(), over.goodput()) < 0.9*peak {
		r.t.Errorf("at %v times, goodput fell", times)
	}
	if n := onset.count(late) + over.count(late) + easing.count(late) + after.count(late); n > r.mostLate {
		r.t.Errorf("at %v times, %d replies were late", times, n)
	} else if n > 0 {
		r.faults = append(r.faults, fmt.Sprintf("at %v times, %d replies were late", times, n))
	}
	if times == 2 && over.count(func(s *Search) bool { return good(s) && s.Coverage.Eligible > len(r.Nodes)/2 }) == 0 {
		r.fault("broad searches starved")
	}
	if over.lapsed || !after.passes() {
		r.fault("at %v times, a lease lapsed (%v) or the overload outlasted its cause", times, over.lapsed)
	}
	for _, tr := range []*trial{onset, over, easing} {
		r.held.judge(r.t, tr.searches)
	}
}

func TestOverload(t *testing.T) {
	t.Parallel()
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			if !*large && (!p.quick || p.members > 16 && testing.Short()) {
				t.Skip("takes long")
			}
			t.Parallel()
			r := &overloadRun{from: p.from, passing: p.passing, mostLate: p.mostLate, mayServeFewer: p.mayServeFewer, t: t}
			r.loaded, r.held = p.start(t)
			peak := max(r.climb(), p.peak)
			for _, times := range []float64{2, 4} {
				r.overload(times, peak)
			}
			switch {
			case r.Err() != nil:
				t.Error(r.Err())
			case p.knownBug && len(r.faults) == 0:
				t.Error("this plant now passes: clear its knownBug, and correct docs/known-issues.md")
			case p.knownBug:
				t.Logf("fails as expected: %q", r.faults)
			case len(r.faults) > 0:
				t.Errorf("%q", r.faults)
			}
		})
	}
}
