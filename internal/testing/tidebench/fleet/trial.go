package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/testbed"
)

// A trial is one rate, which the drivers that were there at its start share. The mark of its end adds who was lost.
type trial struct {
	Plan    driver.Plan
	Drivers []string         // by share
	Lost    map[string]int32 // as in driver.Standard
	Emptied []int            // archives whose machines were replaced between the load and the first trial
}

// A tally counts one driver's searches of a minute, for the status.
type tally struct{ Sent, Good, Late int }

// trials returns those that have a mark with this ending. One that was broken off has begun, and has made writes, but never ends.
func (m *machine) trials(ending string) (all []*trial) {
	for _, mark := range m.marks.all() {
		if mark.Trial != nil && strings.HasSuffix(mark.Name, ending) {
			all = append(all, mark.Trial)
		}
	}
	return all
}

func (t *trial) from() time.Time { return time.UnixMicro(t.Plan.From) }

func (t *trial) logOf(share int) string { return fmt.Sprintf("log-%d-%d", t.Plan.Seed, share) }

func (m *machine) trial(ctx context.Context, s Step) error {
	if m.marks.named(s.Name+begins) == nil {
		m.revive(ctx)
	}
	began, err := m.begin(ctx, s.Name, func(began *mark, all []seen) error { return m.planTrial(s, began, all) })
	if err != nil {
		return err
	}
	if err := m.noteLoaded(); err != nil {
		return err
	}
	t := began.Trial
	at := meeting{deadline: t.from().Add(t.Plan.Duration + time.Minute + m.Patience), over: func() bool { return m.driversAreAt(s.Name + ends) }, decide: func(ended *mark, all []seen) error {
		ended.Trial = &trial{t.Plan, t.Drivers, map[string]int32{}, t.Emptied}
		for i, h := range m.Hosts {
			if heard := all[i].heard; !h.Driver && !m.isSpare(i) && (slices.Contains(ended.Lost, h.Name) || all[i].fellSilent(m.Patience/2)) {
				ended.Trial.Lost[h.Name] = int32(max(heard.Sub(t.from()), 0) / time.Second)
			}
		}
		ended.Text = m.trialTable(ctx, began, ended, all)
		return nil
	}}
	if _, err = m.end(ctx, s.Name, at, func(ctx context.Context, _ func(bool)) error { return m.offer(ctx, t) }); err == nil && m.isDriver() {
		go m.copyLogs(ctx, t) // in case their drivers are lost before the check
		if share := slices.Index(t.Drivers, m.Host); share >= 0 {
			go m.copyLedger(ctx, t, (share+len(t.Drivers)-1)%len(t.Drivers))
		}
	}
	return err
}

// fellSilent reports whether a machine may have spoiled searches, though it stopped too late to count as lost.
// A driver whose command was just replaced has yet to hear some machines, which says nothing of them.
func (s seen) fellSilent(quiet time.Duration) bool {
	return !s.heard.IsZero() && time.Since(s.heard) > quiet
}

func (m *machine) planTrial(s Step, began *mark, all []seen) error {
	loaded := m.marks.latest("load", ends)
	if loaded == nil {
		return errors.New("the step load must come first")
	}
	t := &trial{Plan: m.Plan}
	for i, h := range m.Hosts {
		if h.Driver && all[i].At == began.Name && !slices.Contains(began.Lost, h.Name) {
			t.Drivers = append(t.Drivers, h.Name)
		}
	}
	if m.trials(begins) == nil {
		t.Emptied = emptied(m.cluster().Nodes, m.Hosts, all, began.Lost)
	}
	notice := max(time.Second+4*m.beat(), time.Until(loaded.At.Add(m.Settle-t.Plan.Warmup)))
	t.Plan.Seed, t.Plan.Mix, t.Plan.Rate, t.Plan.Duration = s.Seed, s.Mix, s.Rate, s.Duration
	t.Plan.Shares, t.Plan.From = len(t.Drivers), time.Now().Add(notice+t.Plan.Warmup).UnixMicro()
	began.Trial = t
	return nil
}

// near returns the servers to which a driver sends searches: those of its site, and of any that has no driver.
func (m *machine) near(drivers []string) (servers []string) {
	driven := map[string]bool{}
	for _, h := range m.Hosts {
		driven[h.Site] = driven[h.Site] || slices.Contains(drivers, h.Name)
	}
	for _, h := range m.Hosts {
		if h.Site == m.Hosts[m.self].Site || !driven[h.Site] {
			servers = append(servers, h.Name)
		}
	}
	return servers
}

// offer is a driver's part of a trial. A server only notes how its shelves stand before it.
func (m *machine) offer(ctx context.Context, t *trial) (err error) {
	m.offering.Lock()
	defer m.offering.Unlock()
	plan, c := t.Plan, m.cluster()
	if plan.Share = slices.Index(t.Drivers, m.Host); plan.Share < 0 {
		return m.noteMissed(ctx, t)
	}
	if _, err := os.Stat(c.Path(t.logOf(plan.Share))); err == nil { // an earlier command's
		return nil
	}
	if time.Now().After(t.from().Add(time.Second)) {
		return errors.New("this driver came too late for its share")
	}
	d, err := driver.Open(c, "", nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if err := d.KeepLedgerAs(plan); err != nil {
		return err
	}
	if err := d.AskOnly(m.near(t.Drivers)); err != nil {
		m.note(fmt.Errorf("searches go to every site: %w", err))
	}
	if m.Alliance.BusyPlanners {
		d.FavourFirstNodes()
	}
	var counting sync.Mutex
	minutes := make([]tally, (plan.Duration+time.Minute-1)/time.Minute)
	d.Watch = func(complete bool, latency time.Duration) {
		counting.Lock()
		defer counting.Unlock()
		n := &minutes[min(int(time.Since(t.from())/time.Minute), len(minutes)-1)]
		if n.Sent++; complete && latency <= m.Standard.Limit {
			n.Good++
		} else if m.Standard.IsLate(latency) {
			n.Late++
		}
	}
	offering, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for going := true; going; going = clock.Sleep(offering, m.beat()) {
			d.Shun(m.Lost())
			counting.Lock()
			m.update(func(own *report) { own.Minutes = slices.Clone(minutes) })
			counting.Unlock()
		}
	}()
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	log, err := d.Run(ctx, plan)
	if log == nil || err != nil && !log.BrokenOff {
		return err
	}
	defer clock.Sleep(ctx, m.beat()) // for the servers' last readings
	return log.Save(c.Path(t.logOf(plan.Share)))
}

// fetch copies a file of the run from the first of some machines that has it, unless this one does.
func (m *machine) fetch(ctx context.Context, name string, from ...string) (err error) {
	const limit = 2 * time.Minute
	if _, err = os.Stat(m.cluster().Path(name)); err == nil {
		return nil
	}
	for try := range 2 * len(from) {
		if host := from[try%len(from)]; host != m.Host && !slices.Contains(m.Lost(), host) {
			var data []byte
			if data, err = m.getUnlessLost(ctx, limit, host, "/files/"+name); err == nil {
				m.saving.Lock()
				defer m.saving.Unlock()
				return vfs.WriteFile(vfs.OS(m.cluster().Path("")), name, data)
			}
		}
	}
	return err
}

func (m *machine) getUnlessLost(ctx context.Context, limit time.Duration, host, path string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, m.beat()) && !slices.Contains(m.Lost(), host) {
			continue
		}
		cancel()
	}()
	return m.get(ctx, limit, host, path)
}

// copyLogs returns the paths of those logs of a trial that any driver still has.
func (m *machine) copyLogs(ctx context.Context, t *trial) []string {
	paths := make([]string, len(t.Drivers))
	var copying sync.WaitGroup
	for share, host := range t.Drivers {
		copying.Go(func() {
			if m.fetch(ctx, t.logOf(share), append([]string{host}, t.Drivers...)...) == nil {
				paths[share] = m.cluster().Path(t.logOf(share))
			}
		})
	}
	copying.Wait()
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

// copyLedger gets one driver's writes, if any driver has them. Those of one that saved no log may lack their end, after a loss of power.
func (m *machine) copyLedger(ctx context.Context, t *trial, share int) (ok bool) {
	from := slices.Concat(t.Drivers[share:], t.Drivers[:share])
	return m.fetch(ctx, t.logOf(share), from...) == nil && m.fetch(ctx, testbed.LedgerOf(t.Plan.Seed, share), from...) == nil
}

// readLogs merges them. Whole says that none is lost.
func (m *machine) readLogs(ctx context.Context, t *trial) (_ *driver.Log, whole bool, _ error) {
	paths := m.copyLogs(ctx, t)
	if len(paths) == 0 {
		return nil, false, errors.New("no driver has a log of it")
	}
	log, err := driver.MergeSomeLogs(paths)
	return log, len(paths) == len(t.Drivers), err
}

// assess sums a trial up. One that has lost a driver was not offered its rate, and so does not pass.
func (m *machine) assess(t *trial, log *driver.Log, whole bool, judged []driver.Judged) (*driver.Report, error) {
	standard := m.Standard
	standard.Lost = t.Lost
	r, err := driver.AssessJudged(m.cluster(), log, judged, standard)
	if err == nil && (!whole || log.BrokenOff) {
		r.Passed = false
	}
	return r, err
}

func (m *machine) trialTable(ctx context.Context, began, ended *mark, all []seen) string {
	trial, t := ended.Trial, m.timesOf(began, ended, all)
	log, whole, err := m.readLogs(ctx, trial)
	var r *driver.Report
	if err == nil {
		r, err = m.assess(trial, log, whole, nil)
	}
	if err != nil {
		return t.heading(err.Error())
	}
	from, to := trial.from(), trial.from().Add(log.Plan.Duration)
	used, searches := t.between(from, to), float64(max(r.All.Sent, 1))
	var text strings.Builder
	text.WriteString(t.heading(fmt.Sprintf("%s at %.0f a second: %.2f%% good, %d late, p50 %.0f, p99 %.0f ms",
		r.Mix, r.Rate, 100*r.All.Good, r.All.Late, r.All.Latency.P50, r.All.Latency.P99)))
	if !whole {
		text.WriteString("A DRIVER WAS LOST. Its searches are not counted, and from then on they were not sent\n")
	}
	if trial.Emptied != nil {
		fmt.Fprintf(&text, "EMPTY SINCE THE LOAD: %s. Checked answers that need their records are not good\n", some(m.namesOf(trial.Emptied)))
	}
	if log.BrokenOff {
		text.WriteString("IT WAS BROKEN OFF, by each driver as it got its next command\n")
	}
	text.WriteString(m.causes(ctx, trial, log, all, from, to))
	minutes := m.Standard.ByMinute(log)
	text.WriteString(t.byMinute(from, to, "good%\tlate\tp50\tp99\tms/ask\treads/ask\t", func(minute int, used gauge.Reading) string {
		s := minutes[minute]
		asks := max(s.Asked*float64(s.Sent)*(1-s.Failed), 1)
		return fmt.Sprintf("%.2f\t%d\t%.0f\t%.0f\t%.2f\t%.1f\t", 100*s.Good, s.Late, s.Latency.P50, s.Latency.P99, 1e3*used[gauge.Served]/asks, used[gauge.Reads]/asks)
	}))
	fmt.Fprintf(&text, "A search with its writes took %.1f ms of CPU and %.0f reads, so the limit of these cores is %.0f a second\n",
		1e3*used.Busy()/searches, used[gauge.Reads]/searches, searches/r.Duration*(used.Seconds()-used[gauge.Stolen])/used.Busy())
	text.WriteString(r.Brief() + m.headsTable(all))
	return text.String()
}
