// Package shelver decides where an archive's segments are. At the machine that leads, it hands the head's older records
// to shelves, replaces lost copies, evens the shelves out, has them merge, and lets them drop what is no longer needed.
//
// Each such job first makes its files durable on the shelves, and then logs one layout.Change. A job that is cut short
// leaves only unused files. So the shelver stores nothing of its own: once a second it compares the log's table with
// what the shelves say that they have, and starts the jobs that are due.
package shelver

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
)

// Config is what a Shelver works with.
type Config struct {
	Store *store.Store
	// Host is nil for a process that cannot have shelves.
	Host shelf.Host
	// Home is the folder with SettingsFile.
	Home vfs.FS
	// Authority says whether this machine leads the archive, in which epoch, and up to which sequence the log is final at both machines.
	Authority func() (leads bool, epoch, floor uint64)
	// WantLead gives this machine a reason to take over if the other is gone, as a write does.
	WantLead func()
	// Heads are the keys of the archive's machines.
	Heads []layout.Key
	// Write returns the sequence of an op once it is acknowledged, as any write is. It waits only through Host, and gives up once stop says so.
	Write func(op store.Op, stop func() bool) (seq uint64, err error)
	// Widen makes the archive's summary cover records that enter by no write.
	Widen func(*summary.Summary) (done func())
	Log   *slog.Logger
}

const (
	roundEvery = time.Second
	never      = time.Duration(1 << 62)
	// A job that has failed is tried again after firstRetry, and then ever later, up to lastRetry.
	firstRetry, lastRetry = time.Second, 5 * time.Minute
)

// Shelver looks after one machine's view of the shelves. It is safe for concurrent use. A nil one does nothing.
type Shelver struct {
	cfg     Config
	started atomic.Bool
	closed  atomic.Bool
	wake    shelf.Signal
	readAt  time.Duration // when round next reads the settings
	began   time.Duration
	dayOver sync.Once

	mu          sync.Mutex
	settings    *Settings // nil if there are none
	settingsErr error
	requests    map[store.Wish]store.Request
	losingSince time.Duration // when the request to lose segments was first read
	raised      raised
	watches     map[layout.Key]*watch
	jobs        []*job
	setbacks    map[string]setback // by the name of the job
	logAt       time.Duration      // when the next job may log its change
	// swept is when the purge that began at sweptPurge was found to have replaced all segments.
	swept      time.Duration
	sweptPurge uint64
	narrowing  narrowing
	renewAt    time.Duration     // when renewOutline may next ask the shelves
	uncut      *layout.Placement // the last in which no cut was due
	// balanced is the last in which no copy was worth moving, as of balancedAt.
	balanced   *layout.Placement
	balancedAt time.Duration
	evening    bool // the shelves have been found so uneven that copies move for that alone
	// loadingUntil is when the next piece of a load should have come. Merges and moves wait, since it may undo their reasons.
	loadingUntil time.Duration
	// made is the files that this process's jobs last put on shelves. It explains those that a failed job has left.
	made []layout.Name
}

// New returns a shelver that does nothing until Start finds shelves.
func New(cfg Config) *Shelver {
	s := &Shelver{cfg: cfg, wake: shelf.Isolated().NewSignal(), watches: map[layout.Key]*watch{}, setbacks: map[string]setback{}}
	if cfg.Host != nil {
		s.wake, s.began = cfg.Host.NewSignal(), cfg.Host.Now()
	}
	return s
}

// Start begins the shelver's work if the archive has shelves, or is to have some. It should be called every few seconds.
func (s *Shelver) Start() {
	if s == nil || s.cfg.Host == nil || s.started.Load() {
		return
	}
	if _, err := LoadSettings(s.cfg.Home); errors.Is(err, fs.ErrNotExist) && len(s.table().Shelves) == 0 {
		s.endKeepingWithNoShelves()
		return
	}
	if s.started.Swap(true) {
		return
	}
	s.cfg.Host.Go(func() {
		for ; !s.closed.Load(); s.wake.Wait(s.readAt - s.cfg.Host.Now()) {
			s.round()
		}
	})
}

// Close has all work end soon.
func (s *Shelver) Close() {
	if s != nil {
		s.closed.Store(true)
		s.wake.Notify()
	}
}

func (s *Shelver) table() *layout.Table { return s.cfg.Store.Shelved() }

// round starts the surveys and the jobs that are due.
func (s *Shelver) round() {
	if now := s.cfg.Host.Now(); now >= s.readAt {
		s.readAt = now + roundEvery
		s.readSettings()
	}
	leads, epoch, _ := s.cfg.Authority()
	s.mu.Lock()
	p := s.newPlan()
	if leads {
		p.epoch = max(epoch, 1)
		p.outrank()
		p.keepFiles()
		p.setUp()
		p.repair()
		p.rescue()
		p.adopt()
		p.handOver()
		p.purge()
		p.narrow()
		if p.now >= p.loadingUntil {
			p.merge()
			p.balance()
		}
		p.passOnKept()
		p.forget()
	} else if p.dismissMootLoss(); p.needsLeader() {
		p.due = append(p.due, s.cfg.WantLead)
	}
	p.survey()
	p.sketch()
	s.mu.Unlock()
	for _, run := range p.due {
		s.cfg.Host.Go(run)
	}
}

func (s *Shelver) readSettings() {
	settings, err := LoadSettings(s.cfg.Home)
	requests := s.cfg.Store.Requests()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !requests[store.LoseSegments].Equal(s.requests[store.LoseSegments]) {
		s.losingSince = s.cfg.Host.Now()
	}
	if s.requests = requests; errors.Is(err, fs.ErrNotExist) {
		s.settings, err = nil, nil
	} else if err == nil {
		s.settings = &settings
	} else if s.settingsErr == nil {
		s.cfg.Log.Error("cannot read the settings of the shelves, so they stay as they were", "error", err)
	}
	s.settingsErr = err
}

// plan is one look at the archive, under the shelver's lock.
type plan struct {
	*Shelver
	*layout.Table
	now   time.Duration
	epoch uint64   // zero unless this machine leads
	rank  uint64   // the epoch that shelves are told; see outrank
	seen  []*watch // by shelf
	loads []int64  // by shelf: the bytes that it has or is being given
	due   []func() // to run once the lock is released
}

func (s *Shelver) newPlan() *plan {
	p := &plan{Shelver: s, Table: s.table(), now: s.cfg.Host.Now()}
	p.loads = make([]int64, len(p.Shelves))
	for _, known := range p.Shelves {
		if s.watches[known.Key] == nil {
			s.watches[known.Key] = &watch{heardAt: p.now, files: map[layout.Name]shelf.Held{}, kept: map[layout.Name]time.Duration{}}
		}
		p.seen = append(p.seen, s.watches[known.Key])
	}
	for _, seg := range p.Segments {
		for _, at := range seg.Copies {
			p.loads[at] += seg.Size
		}
	}
	for _, j := range s.jobs {
		for at, bytes := range j.writes {
			p.loads[at] += bytes
		}
	}
	return p
}

// needsLeader reports whether a command or a missing copy is waiting.
func (p *plan) needsLeader() bool {
	_, losing := p.requests[store.LoseSegments]
	return losing || p.settings != nil && p.settings.Edition > p.Edition || slices.ContainsFunc(p.Segments, func(seg layout.Segment) bool {
		return slices.ContainsFunc(seg.Copies, func(at int) bool {
			return p.lost(at) || p.seen[at].state == up && !p.seen[at].hasSound(seg.Digest.Name())
		})
	})
}

// job is some work that ends in an entry of the log. Shelver.mu guards its fields.
type job struct {
	*Shelver
	// name says what it does, for people. Two jobs of one name do not run at once.
	name        string
	base        *layout.Table // the table that it was planned on
	epoch, rank uint64
	began       time.Duration
	claims      []layout.Name // segments that no other job may take
	writes      map[int]int64 // the shelves that it puts files on, with about how many bytes
	adopts      bool          // a piece of a load
}

// setback is the last failure of a job.
type setback struct {
	err           error
	wait, retryAt time.Duration
}

// may reports whether a job of this name may start.
func (p *plan) may(name string) bool {
	return p.now >= p.setbacks[name].retryAt && !p.running(func(j *job) bool { return j.name == name })
}

func (s *Shelver) running(match func(*job) bool) bool { return slices.ContainsFunc(s.jobs, match) }

func (p *plan) claimed(segment int) bool {
	return p.running(func(j *job) bool { return slices.Contains(j.claims, p.Segments[segment].Digest.Name()) })
}

func (p *plan) busy(at int) bool {
	return p.running(func(j *job) bool { _, writes := j.writes[at]; return writes })
}

// start has a job run, if it may. Otherwise it returns nil.
func (p *plan) start(name string, segments []int, run func(*job) error) *job {
	if !p.may(name) {
		return nil
	}
	j := &job{Shelver: p.Shelver, name: name, base: p.Table, epoch: p.epoch, rank: p.rank, began: p.now, writes: map[int]int64{}}
	for _, segment := range segments {
		j.claims = append(j.claims, p.Segments[segment].Digest.Name())
	}
	p.jobs, p.due = append(p.jobs, j), append(p.due, func() { j.end(run(j)) })
	return j
}

// assign notes that a job, which may be nil, will put so many bytes on a shelf. It must come before the job calls that shelf.
func (p *plan) assign(j *job, at int, bytes int64) {
	if j != nil {
		j.writes[at], p.loads[at] = j.writes[at]+bytes, p.loads[at]+bytes
	}
}

func (j *job) end(err error) {
	defer j.wake.Notify()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.jobs = slices.DeleteFunc(j.jobs, func(other *job) bool { return other == j })
	now, last := j.cfg.Host.Now(), j.setbacks[j.name]
	for name, s := range j.setbacks {
		if name == j.name || now > s.retryAt+lastRetry {
			delete(j.setbacks, name)
		}
	}
	switch {
	case err == nil:
	case passing(err):
		j.setbacks[j.name] = setback{err, 0, now + firstRetry}
	default:
		if blamed, ok := errors.AsType[shelf.Blamed](err); ok {
			j.watches[blamed.Key].balksUntil = now + balkTime
		}
		wait := min(max(2*last.wait, firstRetry), lastRetry, 10*max(now-j.began, firstRetry))
		j.setbacks[j.name] = setback{err, wait, now + wait}
		j.cfg.Log.Warn("work on the shelves failed, and will be tried again", "work", j.name, "error", err)
	}
}

// passing reports whether an error only tells of a shelf that is down, or of an archive that has moved on.
func passing(err error) bool {
	return errors.Is(err, index.ErrStopped) || errors.Is(err, shelf.ErrUnreachable) || errors.Is(err, store.ErrMovedOn)
}

// stopped reports whether the job's machine no longer leads in its epoch.
func (j *job) stopped() bool {
	leads, epoch, _ := j.cfg.Authority()
	return j.closed.Load() || !leads || max(epoch, 1) != j.epoch
}

// await returns once done says so, which it polls.
func (j *job) await(done func() bool) error {
	const poll = 50 * time.Millisecond
	for pause := j.cfg.Host.NewSignal(); !done(); pause.Wait(poll) {
		if j.stopped() {
			return index.ErrStopped
		}
	}
	return nil
}

// log appends the change that decide makes of the archive's latest state, and returns its sequence. Jobs take turns. After a
// step that holds writes up, those get twice as long to themselves.
func (j *job) log(step layout.Step, decide func(*store.Snapshot) (*layout.Change, error)) (seq uint64, err error) {
	err = j.await(func() bool {
		j.mu.Lock()
		defer j.mu.Unlock()
		free := j.cfg.Host.Now() >= j.logAt
		if free {
			j.logAt = never
		}
		return free
	})
	if err != nil {
		return 0, err
	}
	began := j.cfg.Host.Now()
	defer func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		if j.logAt = j.cfg.Host.Now(); step == layout.HandOver || step == layout.Merge {
			j.logAt += 2 * min(j.logAt-began, time.Second)
		}
	}()
	if j.stopped() {
		return 0, index.ErrStopped
	}
	if seq, err = j.cfg.Write(store.ShelvingOp(step, decide), j.stopped); err != nil {
		return 0, fmt.Errorf("logging it: %w", err)
	}
	return seq, nil
}

// logAsIs appends a change that depends on no write.
func (j *job) logAsIs(c layout.Change) error {
	_, err := j.log(c.Step, func(*store.Snapshot) (*layout.Change, error) { return &c, nil })
	return err
}

// setUp logs the operator's settings, and the end of each retirement.
func (p *plan) setUp() {
	next, differs := p.Setup, false
	if next.Shelves = slices.Clone(next.Shelves); p.settings != nil {
		next, differs = p.settings.Over(p.Setup)
	}
	for at, known := range p.Shelves {
		if w := p.seen[at]; known.Service == layout.Retiring && p.loads[at] == 0 && !p.busy(at) && (p.lost(at) || w.state == up && len(w.files) == 0) {
			next.Shelves[at].Service, differs = layout.Retired, true
		}
	}
	if differs && len(next.Shelves) > 0 {
		p.start("logging the list of shelves", nil, func(j *job) error { return j.logAsIs(layout.Change{Step: layout.SetUp, Setup: next}) })
	}
}

// dismiss removes a request that has been met.
func (p *plan) dismiss(wish store.Wish) {
	request := p.requests[wish]
	p.start("removing "+string(wish), nil, func(j *job) error {
		err := j.cfg.Store.Dismiss(wish, request)
		j.mu.Lock()
		defer j.mu.Unlock()
		delete(j.requests, wish)
		return err
	})
}
