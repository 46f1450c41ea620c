// Package fanout counts the requests that a mix's searches make, with no cluster and no stored records.
//
// Each archive's records go through the real summaries and publisher, and each search through the real planner and
// keepers' proofs, in virtual time. Only the archives' replies are made up, from the oracle's scan.
package fanout

import (
	"cmp"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/corpus"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/view"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

// Plan says what to count.
type Plan struct {
	Corpus   corpus.Spec
	Mix      string
	Searches int
	// The searches follow writes of Rate records a second that have gone on for Writing.
	Rate    float64
	Writing time.Duration
	// Sites puts the members at three sites that are 80 to 200 ms apart.
	Sites bool

	// Sample, if it is not 0, is how many archives to summarise. Each stands for those nearest to it in size.
	// No planner then runs, and only the contenders are counted.
	Sample int
	// Scan is the share of each archive's records in which a sample's pages are looked for. A page of
	// fewer records has a lower floor, so a share below 1 can only raise the count of contenders.
	Scan float64
	// Abridge summarises only those words of the loaded records that the searches name. See [abridged.Searched].
	Abridge bool
}

// start is when the writes begin.
var start = clock.Instant{Wall: abridged.Start, Mono: time.Hour}

// alliance is all that the searches run against.
type alliance struct {
	Plan
	corpus   *corpus.Corpus
	members  *rostertest.Alliance
	names    []string
	archives []archive
	view     *view.Table
	now      clock.Instant
	searched *abridged.Searched // if the plan abridges
}

// search is one of the mix's, with what each archive has for it and what it costs.
type search struct {
	abridged.Matches
	costs
}

// Count carries out a plan on all cores.
func Count(plan Plan) (*Result, error) {
	c, err := corpus.New(plan.Corpus)
	if err != nil {
		return nil, err
	}
	m, err := mix.New(c, cmp.Or(plan.Mix, c.Name), c.Seed)
	if err != nil {
		return nil, err
	}
	if plan.Searches < 1 || plan.Sample < 0 || plan.Sample > c.Archives || plan.Scan <= 0 || plan.Scan > 1 || plan.Scan < 1 && plan.Sample == 0 {
		return nil, errors.New("there must be a search, a sample no larger than the alliance, and a share to scan of 1, or of above 0 with a sample")
	}
	if plan.Abridge && c.Name == corpus.Measured {
		return nil, errors.New("abridged records have no readings, so the measured corpus must be whole")
	}
	a := &alliance{Plan: plan, corpus: c, members: rostertest.New(c.Archives, 1), archives: make([]archive, c.Archives), now: start.Add(plan.Writing)}
	for _, member := range a.members.Roster.Members {
		a.names = append(a.names, member.Archive)
	}
	if plan.Abridge {
		queries := make([]*mix.Query, plan.Searches)
		for i := range queries {
			queries[i] = m.Query(uint64(i))
		}
		a.searched = abridged.NewSearched(c, queries)
	}
	changes := a.drawWrites(m)
	if err := a.publish(); err != nil {
		return nil, err
	}
	var searches []search
	for _, found := range abridged.FindMatches(c, m, plan.Searches, oracle.New(c, a.names, 0, changes).Last(plan.Scan)) {
		searches = append(searches, search{Matches: found})
	}
	if err := each(len(searches), func(i int) error { return a.run(i, &searches[i]) }); err != nil {
		return nil, err
	}
	return a.report(searches), nil
}

// each calls do with 0 to n-1, on all cores.
func each(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// drawWrites gives each archive its writes, and returns those of all.
func (a *alliance) drawWrites(m *mix.Mix) (changes []oracle.Change) {
	writer := m.Writer(0, 1)
	for range int(a.Rate * a.Writing.Seconds() / m.RecordsPerWrite()) {
		at := start.Wall + int64(float64(len(changes))/a.Rate*1e6)
		if at >= a.now.Wall {
			break
		}
		w := writer.Next(at)
		for _, v := range w.Versions {
			changes = append(changes, oracle.Change{Version: v, Delete: w.Delete, Sent: v.Stamp, Acked: v.Stamp})
		}
		if to := &a.archives[w.Versions[0].Archive]; !w.Delete {
			to.writes = append(to.writes, w.Versions)
		}
	}
	return changes
}

// publish summarises the archives of the sample, the largest first, and puts their manifests in the view.
func (a *alliance) publish() error {
	bySize := abridged.BySize(a.corpus)
	sample := cmp.Or(a.Sample, len(bySize))
	a.view = view.New(a.members.Roster)
	summarising := make(chan struct{}, runtime.GOMAXPROCS(0))
	return each(sample, func(i int) error {
		number := bySize[(2*i+1)*len(bySize)/(2*sample)]
		err := a.archives[number].publish(a, number, summarising)
		if m := a.archives[number].manifest; err == nil {
			a.view.Write(func(s *view.State) { s.Set(m, a.now) })
		}
		return err
	})
}
