package simulation

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/testing/links"
	"tidewater/internal/testing/lockstep"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/driver"
)

// Plan describes one run at one rate.
type Plan struct {
	Rate   float64 // searches a second
	Writes float64 // records for each search
	// BusyPlanners sends most of each region's searches to its first few nodes.
	BusyPlanners bool
	// The writes go on by themselves for Lead. Then the searches join them, for Warmup and for the Duration that is timed.
	Lead, Warmup, Duration time.Duration
}

const (
	// patience is how long the replies to the timed requests are waited for.
	patience = 15 * time.Second
	// publishing is a time in which every busy node publishes a version.
	publishing = 9 * time.Second
)

// run is a Plan in progress.
type run struct {
	*Alliance
	planners           []*machine
	regions            map[int][]*machine // of the planners, if some are to be busy
	searching, writing arrivals
	searches           []*search // since the warm-up began, or ended. They are the corpus's in order, over and over
}

// arrivals is a Poisson process.
type arrivals struct {
	rate float64
	next time.Duration
}

// each calls arrive for those before a time.
func (r *run) each(p *arrivals, until time.Duration, arrive func(at time.Duration)) {
	for p.next = max(p.next, r.engine.Now()); p.rate > 0 && p.next < until; p.next += time.Duration(r.rand.ExpFloat64() / p.rate * float64(time.Second)) {
		arrive(p.next)
	}
}

// send hands the machines the requests that are due before a time. None is sent to one that was stopped.
func (r *run) send(until time.Duration) {
	r.each(&r.searching, until, func(at time.Duration) {
		m := r.planners[r.rand.IntN(len(r.planners))]
		if near := r.regions[r.world.Machines[m.number].Region]; near != nil {
			m = near[driver.Zipf(r.rand.Float64(), len(near))]
		}
		s := &search{request: request{sent: at}, planner: m.number, query: r.corpus.Mix.Query(uint64(len(r.searches) % r.corpus.Searches))}
		r.searches = append(r.searches, s)
		m.At(at, lockstep.Func(func() { m.search(s) }))
	})
	r.each(&r.writing, until, func(at time.Duration) {
		w := &write{request: request{sent: at}, Write: r.writer.Next(wall(at))}
		if m := r.machines[w.Versions[0].Archive]; !m.ended {
			r.writes = append(r.writes, w)
			m.At(at, lockstep.Func(func() { m.write(w) }))
		}
	})
}

// wall returns a time in microseconds since 1970.
func wall(at time.Duration) int64 { return abridged.Start + at.Microseconds() }

// Run offers searches to the running nodes, but for those on geostationary lines, and writes to all. It checks every timed answer.
func (a *Alliance) Run(ctx context.Context, plan Plan) (*Result, error) {
	r := &run{Alliance: a, writing: arrivals{rate: plan.Rate * plan.Writes / a.corpus.Mix.RecordsPerWrite()}}
	r.planners = slices.DeleteFunc(a.running(), func(m *machine) bool {
		return m.member == nil || a.world.Machines[m.number].Class == links.Geostationary
	})
	if r.regions = map[int][]*machine{}; plan.BusyPlanners {
		for _, m := range r.planners {
			region := a.world.Machines[m.number].Region
			r.regions[region] = append(r.regions[region], m)
		}
	}
	result := new(Result)
	background := min(plan.Lead, publishing)
	err := a.advance(ctx, plan.Lead-background, r.send)
	if err == nil {
		result.Background, err = a.measure(ctx, background, r.send)
	}
	if r.searching.rate, result.Readiness = plan.Rate, a.Readiness(); err == nil {
		err = a.advance(ctx, plan.Warmup, r.send)
	}
	from, firstWrite := a.engine.Now(), len(a.writes)
	if r.searches = nil; err == nil {
		result.Timed, err = a.measure(ctx, plan.Duration, r.send)
	}
	// The load goes on for as long as a timed search can, so that the last of them have it no easier.
	searches, writes := r.searches, a.writes[firstWrite:]
	if err == nil {
		err = a.advance(ctx, time.Second, r.send)
	}
	for end := a.engine.Now() + patience; err == nil && a.engine.Now() < end && !allEnded(searches, writes); {
		err = a.advance(ctx, step, nil)
	}
	if err != nil {
		return nil, err
	}
	log := driver.NewLog(driver.Plan{Mix: a.corpus.MixName, Seed: a.seed, Rate: plan.Rate, Writes: plan.Writes, Duration: plan.Duration})
	log.Sent = result.Timed.Sent
	result.Report, result.Causes = a.assess(log, from, searches, writes), a.causes(searches)
	result.alliance, result.searches = a, searches
	return result, nil
}

func allEnded(searches []*search, writes []*write) bool {
	return !slices.ContainsFunc(searches, func(s *search) bool { return s.ended == 0 }) && !slices.ContainsFunc(writes, func(w *write) bool { return w.ended == 0 })
}

// Idle runs the alliance with no request, and returns what it sends.
func (a *Alliance) Idle(ctx context.Context, d time.Duration) (Idling, error) {
	traffic, err := a.measure(ctx, d, nil)
	return Idling{traffic, len(a.corpus.Archives)}, err
}
