package driver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

// FreshPlan describes a measurement of how soon a new word is found.
type FreshPlan struct {
	Seed     uint64
	Words    int           // each goes to another live archive, as far as they reach
	Planners int           // asked for each word, drawn at random
	Poll     time.Duration // between one planner's searches
	Gap      time.Duration // between words
	Busy     time.Duration // how long each archive has been taking new words when its own is written
	After    bool          // searches carry the write's token
	First    bool          // searches ask for the latest records in place of the word, and its record is the latest
	Among    []string      // the archives that may get a word; all if empty
}

// headStart is how far ahead a record that must come first is dated, so that other writes do not pass it within a lease.
const headStart = oracle.Lease + 5e6

// Freshness is the time from the acknowledgement of a write to the first answer that has it.
type Freshness struct {
	Words   int    `json:"words"`
	Refused int    `json:"refused"` // words whose write was not acknowledged, and which were not timed
	Waits   int    `json:"waits"`
	AtOnce  int    `json:"at_once"` // waits that the first search ended
	Never   int    `json:"never"`   // waits that outlasted the lease, which breaks a promise
	Each    Spread `json:"each_planner"`
	Slowest Spread `json:"slowest_planner"`
}

func (f *Freshness) String() string {
	return fmt.Sprintf("%d new words, %d refused, %d waits: %d found at once, %d not within 30 s\neach planner: %v\nslowest planner of a word: %v\n",
		f.Words, f.Refused, f.Waits, f.AtOnce, f.Never, f.Each, f.Slowest)
}

type freshRun struct {
	*Driver
	FreshPlan

	mu            sync.Mutex
	stamp         int64
	result        Freshness
	each, slowest []time.Duration
}

// Fresh writes records with words that no archive holds, and searches for each until the planners find it.
func (d *Driver) Fresh(ctx context.Context, plan FreshPlan) (*Freshness, error) {
	dice := corpus.NewDice(plan.Seed)
	rng := rand.New(&dice)
	shuffled := func() []int {
		nodes := slices.Clone(d.usable)
		rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		return nodes
	}
	live := slices.DeleteFunc(shuffled(), func(archive int) bool {
		member, named := &d.corpus.Members[archive], len(plan.Among) == 0 || slices.Contains(plan.Among, d.cluster.Nodes[archive].Archive)
		return !member.Live || !named || plan.First && member.DatesOnly()
	})
	if len(live) == 0 {
		return nil, errors.New("none of the archives takes such writes")
	}
	r := &freshRun{Driver: d, FreshPlan: plan, result: Freshness{Words: min(plan.Words, len(live))}}
	group, ctx := errgroup.WithContext(ctx)
	for i, archive := range live[:r.result.Words] {
		start, planners := time.Now().Add(time.Duration(i)*plan.Gap), shuffled()[:min(plan.Planners, len(d.usable))]
		group.Go(func() error { return r.trial(ctx, start, archive, planners) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.result.Waits, r.result.Each, r.result.Slowest = len(r.each), spread(r.each), spread(r.slowest)
	return &r.result, nil
}

func (r *freshRun) trial(ctx context.Context, start time.Time, archive int, planners []int) error {
	group, ctx := errgroup.WithContext(ctx)
	found := make(chan struct{})
	if r.Busy > 0 {
		group.Go(func() error { return r.keepBusy(ctx, start, archive, found) })
	}
	group.Go(func() error {
		defer close(found)
		if err := sleepUntil(ctx, start.Add(r.Busy)); err != nil {
			return err
		}
		return r.timeWord(ctx, archive, planners)
	})
	return group.Wait()
}

// keepBusy writes ten new words a second until stop is closed.
func (r *freshRun) keepBusy(ctx context.Context, next time.Time, archive int, stop <-chan struct{}) error {
	for ; ; next = next.Add(100 * time.Millisecond) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-stop:
			return nil
		case <-time.After(time.Until(next)):
		}
		record := r.newRecord(archive, 0)
		if _, err := r.write(mix.Write{Versions: []corpus.Version{record.Version}}); err != nil {
			return err
		}
	}
}

// newRecord returns a record that has a label. With some microseconds ahead, it is dated that much later than now.
func (r *freshRun) newRecord(archive int, ahead int64) *corpus.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	var record corpus.Record
	for {
		r.stamp = max(r.stamp+1, time.Now().UnixMicro())
		r.corpus.Fill(&record, corpus.Version{Key: corpus.Key{Archive: archive, Index: uint64(r.stamp + ahead)}, Stamp: r.stamp})
		if slices.Max(record.Words).IsLabel() && (ahead == 0 || record.Start == (r.stamp+ahead)/1e6) {
			return &record
		}
	}
}

// target returns a new record, and a search that has it on its page.
func (r *freshRun) target(archive int) (*corpus.Record, *mix.Query) {
	if r.First {
		record := r.newRecord(archive, headStart)
		return record, &mix.Query{From: mix.Dawn, To: record.Start, Limit: 10}
	}
	record := r.newRecord(archive, 0)
	return record, &mix.Query{Words: []corpus.Word{slices.Max(record.Words)}, From: mix.Dawn, To: mix.Dusk}
}

func (r *freshRun) timeWord(ctx context.Context, archive int, planners []int) error {
	record, q := r.target(archive)
	receipt, err := r.write(mix.Write{Versions: []corpus.Version{record.Version}})
	if err != nil {
		return err
	}
	if receipt.trouble != "" {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.Refused++
		return nil
	}
	acked, options := time.Now(), `,"min_coverage":0`
	if r.After {
		options += fmt.Sprintf(`,"after":[%q]`, receipt.token)
	}
	api, err := engine.For(r.cluster, r.corpus, options)
	if err != nil {
		return err
	}
	id := r.corpus.Members[archive].ID(record.Index)
	waits := make([]time.Duration, len(planners))
	var polling sync.WaitGroup
	for i, planner := range planners {
		polling.Go(func() { waits[i] = r.poll(ctx, api, planner, q, id, acked) })
	}
	polling.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.each, r.slowest = append(r.each, waits...), append(r.slowest, slices.Max(waits))
	return ctx.Err()
}

// poll returns how long after the acknowledgement the planner found the record of that id.
func (r *freshRun) poll(ctx context.Context, api engine.Engine, planner int, q *mix.Query, id string, acked time.Time) time.Duration {
	var x exchange
	for try := 0; ; try++ {
		began, found := time.Now(), false
		if r.searches.clients[planner].do(&x, api.Search(x.body, q), searchTimeout) == nil {
			answer, err := api.Read(x.response.Body(), began.UnixMicro())
			found = err == nil && slices.ContainsFunc(answer.Items, func(item oracle.Item) bool { return item.ID == id })
		}
		if found || began.Sub(acked).Microseconds() > oracle.Lease || sleepUntil(ctx, began.Add(r.Poll)) != nil {
			r.mu.Lock()
			if !found {
				r.result.Never++
			} else if try == 0 {
				r.result.AtOnce++
			}
			r.mu.Unlock()
			return time.Since(acked)
		}
	}
}
