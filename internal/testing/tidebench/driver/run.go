package driver

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

// Plan describes one run at one rate.
type Plan struct {
	Mix              string // the corpus's own if empty
	Seed             uint64
	Rate             float64 // searches a second, of all drivers together
	Writes           float64 // records for each search
	Warmup, Duration time.Duration
	Sample           int   // about how many answers are kept for the oracle, by all drivers together
	InOrder          bool  // the timed searches are the mix's from its first on, as in a simulation, and not drawn at random
	Share, Shares    int   // this driver's number, from 0, and how many there are
	From             int64 // when the warm-up is to end, in microseconds since 1970, or 0 to begin at once
}

func (p Plan) from() time.Time {
	now := time.Now()
	if p.From == 0 {
		return now.Add(p.Warmup)
	}
	return now.Add(time.UnixMicro(p.From).Sub(now)) // with a reading of the monotonic clock
}

// A run is a Plan in progress.
type run struct {
	*Driver
	Plan
	mix   *mix.Mix
	group *errgroup.Group
	from  time.Time // the end of the warm-up
	// readers have read a page and want the next. Each takes the turn of a new reader, so that the rate stays the plan's.
	readers chan reader

	mu  sync.Mutex
	log *Log
}

// A reader is a search, and the number that stands for it.
type reader struct {
	query  *mix.Query
	number uint64
}

// mostReaders is how many can wait to turn a page. Others give up.
const mostReaders = 4096

// Run sends searches and writes at random moments that do not depend on the replies, and times each from the
// moment it was due. It returns when all have come back or timed out. If the context ends first, it returns its error, and the log so far.
func (d *Driver) Run(ctx context.Context, plan Plan) (*Log, error) {
	plan.Mix = cmp.Or(plan.Mix, d.corpus.Name)
	m, err := mix.New(d.corpus, plan.Mix, plan.Seed)
	if err != nil {
		return nil, err
	}
	// The counters are read outside the load, which reading them would disturb. Each driver reads its share.
	var before map[string]Sent
	counts := d.cluster.Engine == ""
	if counts {
		before = d.readSent(ctx, plan)
	}
	group, running := errgroup.WithContext(ctx)
	r := &run{Driver: d, Plan: plan, mix: m, group: group, from: plan.from(), log: NewLog(plan), readers: make(chan reader, mostReaders)}
	group.Go(func() error { return r.sendSearches(running) })
	group.Go(func() error { return r.sendWrites(running) })
	group.Go(func() error { return r.watchProcesses(running) })
	if err = group.Wait(); err != nil && errors.Is(err, ctx.Err()) {
		plan.Duration = min(max(time.Since(r.from), 0).Truncate(time.Second)+time.Second, plan.Duration)
		r.log.Plan, r.log.BrokenOff = plan, true
	}
	if (err == nil || r.log.BrokenOff) && counts {
		r.log.Sent = sentBetween(before, d.readSent(context.WithoutCancel(ctx), plan)).Times(plan.Duration.Seconds() / (plan.Warmup + plan.Duration).Seconds())
	}
	return r.log, err
}

func sleepUntil(ctx context.Context, moment time.Time) error {
	if wait := time.Until(moment); wait > 0 {
		clock.Sleep(ctx, wait)
	}
	return ctx.Err()
}

// arrivals calls arrive at this driver's share of a Poisson process, until the run ends.
func (r *run) arrivals(ctx context.Context, rate float64, dice *corpus.Dice, arrive func(due time.Time)) error {
	for at := -r.Warmup.Seconds(); ; {
		at -= math.Log(1-dice.Float()) / rate * float64(r.Shares)
		if !(at < r.Duration.Seconds()) { // also for a rate of zero
			return nil
		}
		due := r.from.Add(time.Duration(at * float64(time.Second)))
		if err := sleepUntil(ctx, due); err != nil {
			return err
		}
		arrive(due)
	}
}

// sendSearches draws the timed searches from a stream of their own, so that a seed repeats them after any warm-up.
func (r *run) sendSearches(ctx context.Context) error {
	dice, timed := corpus.NewDice(r.Seed, uint64(r.Share), 2), corpus.NewDice(r.Seed, uint64(r.Share), 4)
	sampleShare := float64(r.Sample) / (r.Rate * r.Duration.Seconds())
	next := uint64(r.Share)
	return r.arrivals(ctx, r.Rate, &dice, func(due time.Time) {
		number, sampled := dice.Uint64(), false
		if !due.Before(r.from) {
			number, sampled = timed.Uint64(), timed.Chance(sampleShare)
			if r.InOrder {
				number, next = next, next+uint64(r.Shares)
			}
		}
		r.group.Go(func() error {
			r.timeSearch(number, due, sampled)
			return nil
		})
	})
}

// draw returns the search to send in the turn of the mix's nth, and its number.
func (r *run) draw(n uint64, due time.Time) (*mix.Query, uint64) {
	if r.InOrder {
		return r.mix.Query(n), n
	}
	q := r.mix.QueryAt(n, due.Sub(r.from))
	if q.MorePages > 0 {
		select {
		case waiting := <-r.readers:
			return waiting.query, waiting.number
		default:
		}
	}
	return q, n
}

// turnPage has the reader of a reply wait to ask for its next page, if there is one.
func (r *run) turnPage(q *mix.Query, number uint64, reply []byte) {
	if next := engine.NextPage(q, reply); next != nil {
		select {
		case r.readers <- reader{next, number + 1}:
		default:
		}
	}
}

func (r *run) timeSearch(number uint64, due time.Time, sampled bool) {
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	q, number := r.draw(number, due)
	began := time.Now()
	q.Explain = sampled
	glance, planner, again := r.search(x, q, corpus.NewDice(number))
	ended := time.Now()
	if q.MorePages > 0 && glance.Status != "" {
		r.turnPage(q, number, x.response.Body())
	}
	if due.Before(r.from) {
		return
	}
	outcome := Outcome{
		Second: int32(due.Sub(r.from) / time.Second), Delay: began.Sub(due), Latency: ended.Sub(due), Held: x.held(), Again: again,
		Eligible: int32(glance.Eligible), Asked: int32(glance.Asked),
		Outranked: int32(glance.Outranked), Probes: int32(glance.Probes), Count: q.Count, Explain: q.Explain, Planner: uint16(planner),
	}
	for _, archive := range glance.Missing[:min(len(glance.Missing), mostMissing)] {
		outcome.Missing = append(outcome.Missing, uint16(r.numbers[archive]))
	}
	for _, reason := range glance.Reasons[:min(len(glance.Reasons), FewMissing)] {
		outcome.Reasons = append(outcome.Reasons, unique.Make(reason).Value())
	}
	if r.Watch != nil {
		r.Watch(glance.Status == oracle.Complete, outcome.Latency)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if glance.Status != oracle.Complete {
		r.log.Spoiled.note(r.cluster.Nodes[planner].Archive, glance.Missing)
	}
	if r.log.AddSearch(q.Kind, outcome, glance.Status, glance.Reason); sampled && slices.Contains(statuses, glance.Status) {
		r.log.Samples = append(r.log.Samples, Sample{q, number, outcome.Second, began.UnixMicro(), ended.UnixMicro(), slices.Clone(x.response.Body())})
	}
}

// drawWrites calls send with each write when it is due. Given Plan.From, they follow from the plan alone.
func (r *run) drawWrites(ctx context.Context, send func(w mix.Write, due time.Time)) error {
	dice, writer := corpus.NewDice(r.Seed, uint64(r.Share), 3), r.mix.Writer(r.Share, r.Shares)
	return r.arrivals(ctx, r.Rate*r.Writes/r.mix.RecordsPerWrite(), &dice, func(due time.Time) { send(writer.Next(due.UnixMicro()), due) })
}

// Replay makes the ledger of a driver that was lost. It lists every write of its plan as sent when due, and never acknowledged.
func Replay(ctx context.Context, cluster *testbed.Cluster, plan Plan) error {
	c, _, err := cluster.Corpus()
	if err != nil {
		return err
	}
	m, err := mix.New(c, cmp.Or(plan.Mix, c.Name), plan.Seed)
	if err != nil {
		return err
	}
	ledger, err := cluster.NewLedger()
	if err != nil {
		return err
	}
	failed := ledger.Rename(cluster.Path(testbed.LedgerOf(plan.Seed, plan.Share)))
	err = (&run{Plan: plan, mix: m, from: plan.from()}).drawWrites(ctx, func(w mix.Write, due time.Time) {
		failed = cmp.Or(failed, ledger.Sending(w, due.UnixMicro()))
	})
	return errors.Join(err, failed, ledger.Close())
}

func (r *run) sendWrites(ctx context.Context) error {
	return r.drawWrites(ctx, func(w mix.Write, due time.Time) {
		if _, usable := slices.BinarySearch(r.usable, w.Versions[0].Archive); usable {
			r.group.Go(func() error { return r.timeWrite(w, due) })
		}
	})
}

func (r *run) timeWrite(w mix.Write, due time.Time) error {
	receipt, err := r.write(w)
	if err != nil || due.Before(r.from) {
		return err
	}
	outcome := WriteOutcome{
		Archive: w.Versions[0].Archive, Records: len(w.Versions), Delete: w.Delete,
		Acked: receipt.trouble == "", Replied: receipt.replied, Latency: time.Since(due), Ended: time.Now().UnixMicro(),
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.AddWrite(outcome, receipt.trouble)
	return nil
}

// watchProcesses reads the nodes of this machine, and the driver, as the timed part starts and ends.
func (r *run) watchProcesses(ctx context.Context) error {
	if err := sleepUntil(ctx, r.from); err != nil {
		return err
	}
	before := r.cluster.Processes()
	ownBefore, _ := testbed.ReadUsage("self")
	if err := sleepUntil(ctx, r.from.Add(r.Duration)); err != nil {
		return err
	}
	after := r.cluster.Processes()
	own, _ := testbed.ReadUsage("self")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.log.NodeCPU, r.log.DriverCPU = after.CPUSince(before), own.CPUSeconds-ownBefore.CPUSeconds
	for _, usage := range after {
		r.log.AnonMiB = append(r.log.AnonMiB, usage.AnonMiB)
	}
	return nil
}
