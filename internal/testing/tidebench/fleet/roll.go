package fleet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/hosts"
)

// A roll is one machine's part in the roll call that keeps a run together. Every machine reports to every driver, about
// once a second. The driver that most of them follow is the chair. It alone makes marks, which every machine copies.
type roll struct {
	*caller
	hosts    []hosts.Host
	self     int
	patience time.Duration // after so much silence a machine is lost
	began    time.Time
	marks    *marks
	copying  sync.Mutex

	mu      sync.Mutex
	own     report
	changed chan struct{} // is closed when own changes in a way that others wait for
	links   map[int]*link // by driver
	known   int           // the most marks that any machine is known to have
	// The rest is of a driver.
	seen  []seen    // by machine
	heard time.Time // any other machine
	woke  time.Time // when it last did so after a long silence, which was then its own
}

// A report is what a machine says of itself.
type report struct {
	Host, Marks, Chair int
	Moment             time.Time
	Gauge              gauge.Reading
	Step               string
	Doing, Trouble     string    `json:",omitempty"`
	At                 string    `json:",omitempty"` // the mark that it is ready for
	Since              time.Time `json:",omitzero"`  // when it became so
	facts
}

// An answer is a driver's reply to a report.
type answer struct {
	Marks int
	From  int // a machine that has them, so that no driver must send a large one to all
	Lost  []string
}

// A link is what a machine knows of one driver.
type link struct {
	answer
	heard time.Time
	told  int // the marks that the driver knows this machine to have
}

// seen is what a driver knows of one machine.
type seen struct {
	report
	heard   time.Time
	history []moment
}

type moment struct {
	At time.Time
	gauge.Reading
}

func newRoll(c *caller, all []hosts.Host, self int, patience time.Duration, m *marks) *roll {
	r := &roll{
		caller: c, hosts: all, self: self, patience: patience, began: time.Now(), marks: m,
		own: report{Host: self}, changed: make(chan struct{}), links: map[int]*link{}, seen: make([]seen, len(all)),
	}
	for i, h := range all {
		if h.Driver {
			r.links[i] = &link{}
		}
	}
	return r
}

// beat is the time between two reports. It bounds what a driver gets in a second.
func (r *roll) beat() time.Duration {
	return max(200*time.Millisecond, time.Duration(len(r.hosts))*3*time.Millisecond)
}

// update changes this machine's report. A slice in it must be replaced, and not changed.
func (r *roll) update(change func(*report)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.own
	if change(&r.own); r.own.At != before.At {
		r.own.Since = time.Now()
	}
	if r.own.At != before.At || r.own.Marks != before.Marks {
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

// isSilent says whether a machine that was last heard at some time is lost. One that was never heard may be starting late.
func (r *roll) isSilent(host int, heard time.Time) bool {
	if heard.IsZero() {
		return time.Since(r.began) > 3*r.patience || slices.Contains(r.marks.last().Lost, r.hosts[host].Name)
	}
	return time.Since(heard) > r.patience
}

// chair returns the driver that this machine follows, or -1. It is the maker of the last mark, or else the next that answers.
func (r *roll) chair() int {
	first := r.marks.last().By
	for i := range r.hosts {
		driver := (first + i) % len(r.hosts)
		if l := r.links[driver]; l != nil && !r.isSilent(driver, l.heard) {
			return driver
		}
	}
	return -1
}

// Lost lists the machines that the chair no longer hears.
func (r *roll) Lost() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if chair := r.chair(); chair >= 0 && !r.links[chair].heard.IsZero() {
		return r.links[chair].Lost
	}
	return r.marks.last().Lost
}

// isLost is a driver's own opinion. One that has been cut off, or has stood still, first gives all machines time to report.
func (r *roll) isLost(host int) bool {
	if r.isSpare(host) {
		return true
	}
	if time.Since(r.woke) < r.patience/2 && !slices.Contains(r.marks.last().Lost, r.hosts[host].Name) {
		return false
	}
	return r.isSilent(host, r.seen[host].heard)
}

// isSpare reports whether the deal has left a machine out. Nobody waits for it, or misses it.
func (r *roll) isSpare(host int) bool {
	_, spare := slices.BinarySearch(r.marks.spares(), r.hosts[host].Name)
	return spare
}

func (r *roll) unheard() (lost []string) {
	for i := range r.seen {
		if r.isLost(i) && !r.isSpare(i) {
			lost = append(lost, r.hosts[i].Name)
		}
	}
	return lost
}

// reportTo keeps one driver informed.
func (r *roll) reportTo(ctx context.Context, driver int) {
	for ctx.Err() == nil {
		r.mu.Lock()
		own, changed := r.own, r.changed
		own.Marks, own.Chair = r.marks.count(), r.chair()
		r.mu.Unlock()
		var a answer
		if r.exchange(ctx, r.patience/3, r.hosts[driver].Name, "/report", own, &a) == nil {
			r.mu.Lock()
			*r.links[driver], r.known = link{a, time.Now(), own.Marks}, max(r.known, a.Marks)
			r.mu.Unlock()
			go r.copyMarks(ctx, a.Marks, a.From, driver)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(r.beat()/2 + rand.N(r.beat())):
		}
	}
}

// hear is a driver's side of reportTo.
func (r *roll) hear(ctx context.Context, rep report) answer {
	go r.copyMarks(ctx, rep.Marks, rep.Host)
	r.mu.Lock()
	defer r.mu.Unlock()
	if rep.Host != r.self {
		if !r.heard.IsZero() && time.Since(r.heard) > r.patience/2 {
			r.woke = time.Now()
		}
		r.heard = time.Now()
	}
	s := &r.seen[rep.Host]
	s.report, s.heard, r.known = rep, time.Now(), max(r.known, rep.Marks)
	if n := len(s.history); n == 0 || rep.Moment.After(s.history[n-1].At) {
		s.history = append(s.history, moment{rep.Moment, rep.Gauge})
	}
	a := answer{r.marks.count(), r.self, r.unheard()}
	for i, have := 0, 0; rep.Marks < a.Marks && i < len(r.seen); i++ {
		if other := &r.seen[i]; other.Marks >= a.Marks && time.Since(other.heard) < 2*r.beat() {
			if have++; rand.N(have) == 0 {
				a.From = i
			}
		}
	}
	return a
}

// copyMarks gets marks until there are so many, from the first of some machines that gives them.
func (r *roll) copyMarks(ctx context.Context, count int, sources ...int) {
	if r.marks.count() >= count || !r.copying.TryLock() {
		return
	}
	defer r.copying.Unlock()
	for next := r.marks.count(); next < count && len(sources) > 0; next = r.marks.count() {
		data, err := r.get(ctx, r.patience/2, r.hosts[sources[0]].Name, "/files/"+markFile(next))
		if err != nil || r.keep(next, data) != nil {
			sources = sources[1:]
		}
	}
}

func (r *roll) keep(number int, data []byte) error {
	err := r.marks.add(number, data)
	r.update(func(own *report) { own.Marks = r.marks.count() })
	return err
}

// A meeting is the wait for one mark. The chair makes it once every machine is ready for it or lost, or at the deadline.
type meeting struct {
	name     string
	deadline time.Time
	// over, if it is set, says in place of the machines whether it is time.
	over func() bool
	// decide, if it is set, fills the mark in. Its error ends the run.
	decide func(m *mark, all []seen) error
}

// await returns a meeting's mark, and makes it if this machine is the chair.
func (r *roll) await(ctx context.Context, at meeting) (*mark, error) {
	for orphaned := time.Now(); clock.Sleep(ctx, r.beat()/10); {
		r.mu.Lock()
		count, chair := r.marks.count(), r.chair()
		m, current := r.marks.named(at.name), count >= r.known
		all, lost := r.due(at)
		r.mu.Unlock()
		switch {
		case !current && chair >= 0:
		case m != nil:
			return m, m.failure()
		case chair < 0 && time.Since(orphaned) > 3*r.patience:
			return nil, errNoDriver
		case all != nil:
			m = &mark{Name: at.name, By: r.self, At: time.Now(), Lost: lost, Spares: r.marks.spares()}
			if at.decide != nil {
				if err := at.decide(m, all); err != nil {
					m.Failed = err.Error()
				}
			}
			if err := r.keep(count, encode(m)); err != nil {
				return nil, err
			}
		}
		if chair >= 0 {
			orphaned = time.Now()
		}
	}
	return nil, cmp.Or(ctx.Err(), context.Canceled)
}

// due returns what it knows of all machines, if this one is the chair and a meeting's time has come.
func (r *roll) due(at meeting) (all []seen, lost []string) {
	if !r.hosts[r.self].Driver {
		return nil, nil
	}
	followers, ready := 0, true
	for i := range r.seen {
		if s := &r.seen[i]; !r.isLost(i) {
			if ready = ready && s.At == at.name; s.Chair == r.self && time.Since(s.heard) < r.patience/2 {
				followers++
			}
		}
	}
	if at.over != nil {
		ready = at.over()
	}
	if 2*followers <= len(r.hosts)-len(r.marks.spares()) || !ready && time.Now().Before(at.deadline) {
		return nil, nil
	}
	return slices.Clone(r.seen), r.unheard()
}

// driversAreAt reports whether all that are not lost are ready for a mark. It is for meeting.over.
func (r *roll) driversAreAt(name string) bool {
	for driver := range r.links {
		if !r.isLost(driver) && r.seen[driver].At != name {
			return false
		}
	}
	return true
}

// leave waits until no machine needs this one for the last mark.
func (r *roll) leave(ctx context.Context) {
	for began := time.Now(); time.Since(began) < r.patience && clock.Sleep(ctx, r.beat()/10); {
		r.mu.Lock()
		count, needed := r.marks.count(), false
		for driver, l := range r.links {
			needed = needed || l.told < count && !r.isSilent(driver, l.heard) && time.Since(began) < 10*r.beat()
		}
		for i := range r.seen {
			needed = needed || r.hosts[r.self].Driver && r.seen[i].Marks < count && !r.isLost(i)
		}
		r.mu.Unlock()
		if !needed {
			return
		}
	}
}
