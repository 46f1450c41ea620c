// Package answer is the owner's side of a search. It queues asks fairly, answers
// them from the node's store, and tracks which records searches still hold.
package answer

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// Config is what an Answerer works with.
type Config struct {
	Store  *store.Store
	Layers manifest.Layers
	Net    wire.Net
	Clock  clock.Clock
	// Lag returns how long messages have lately waited for this process to read them.
	Lag func() time.Duration
	// Disk, if not nil, is what asks wait for.
	Disk admission.Disk
	// Admission is told how long asks wait and what they report, and says which to turn away.
	Admission *admission.Controller
	// Current reports whether the store is known to hold every acknowledged
	// write, and those that a request names in particular.
	Current func(*ask.Request) bool
	// Disowned, if not nil, reports whether the roster has a machine under this archive, though its node does not name it.
	Disowned func(wire.MachineID) bool
	// Today, if not nil, returns the latest time of day that it can be. Otherwise that is the Clock's.
	Today func() record.Time
	// DoubtsTime, if not nil, reports whether it cannot be told which embargoes have ended.
	DoubtsTime func() bool
	// Showable, if not nil, returns the last write that a reply may show. The archive's other machine could answer a later
	// ask without any after it. A reply that shows more is parked, and WakeRelease then asks for a call of Release. Neither may block.
	Showable    func() uint64
	WakeRelease func()
	// HearsOfAllDeletes says that Deleted is called for every delete that the store applies. At a mirror it is not.
	HearsOfAllDeletes bool
	// Incarnation returns the one under which the node answers. A mirror has nil.
	Incarnation func() uint64
	// Problem, unless it is nil, says briefly why the machine is recovering.
	Problem func() string
	// Roster returns the highest roster number stored.
	Roster func() uint64
	// Cores is how many goroutines can run at once. admission.Workers says how many should call Serve.
	Cores int
	// Wake says that Serve has work. It must not block.
	Wake func()
	// Go runs a function beside the caller. It is used only if the store has shelved records, or asks wait for the disk.
	Go func(func())
	// Lasting, if not nil, is called again and again while an ask that has run for over lastingAfter goes on. It must not block.
	Lasting func()
	// Failed is told of an ask that the store could not answer.
	Failed func(error)
}

// lastingAfter is longer than a process that is merely short of CPU stands still.
const lastingAfter = 200 * time.Millisecond

// Stats counts asks by outcome.
type Stats struct {
	Answered, Cached, Parked, Shed, Yielded, Unsupported, Failed atomic.Uint64
	Recalls                                                      atomic.Uint64 // messages sent, and no outcome
}

// Answerer answers other nodes' asks. It is safe for concurrent use.
type Answerer struct {
	rate  rate
	Stats Stats

	cfg        Config
	queries    query.Decoder
	handouts   handouts
	lately     lately
	caches     [property.Audiences]cache
	unfinished unfinishedPages
	parked     parked
	scratch    sync.Pool
	help       help
	away       awayAsks
	queue      *admission.Queue[ask.Request]
}

// job is an ask in the queue.
type job = admission.Job[ask.Request]

// New returns an Answerer for a store that has just been opened.
func New(cfg Config) *Answerer {
	a := &Answerer{cfg: cfg, queue: admission.NewQueue[ask.Request](cfg.Admission.Self(), cfg.Cores)}
	if cfg.Disk != nil {
		a.queue.FollowDisk(cfg.Disk)
	}
	if cfg.HearsOfAllDeletes {
		a.lately.known = cfg.Clock().Mono
	}
	a.scratch.New = func() any {
		s := new(scratch)
		if cfg.Cores > 1 {
			s.result.Share = a.share
		}
		return s
	}
	return a
}

// Inherit says that an earlier process may have handed out records until now.
func (a *Answerer) Inherit(now clock.Instant) {
	a.handouts.mu.Lock()
	defer a.handouts.mu.Unlock()
	a.handouts.inherited = now.Mono + longestHold
}

// Receive queues an ask, or turns it away at once.
func (a *Answerer) Receive(now clock.Instant, sender wire.ReturnAddress, body []byte) error {
	from := sender.Machine
	req, err := ask.ParseRequest(body)
	if errors.Is(err, wire.ErrUnsupported) || err == nil && req.Op == ask.OpPlan {
		a.Stats.Unsupported.Add(1)
		a.turnAway(now.Mono, sender, req.Purpose(), ask.Reply{ID: req.ID, Status: ask.Unsupported})
		return nil
	}
	if err != nil {
		return fmt.Errorf("ask: %w", err)
	}
	if req.Op == ask.OpRecall {
		return errors.New("ask: a recall, though this machine plans no search")
	}
	if req.Op == ask.OpDate {
		a.turnAway(now.Mono, sender, req.Purpose(), ask.Reply{ID: req.ID, Status: ask.OK, Load: ask.Millis(a.Load()), Rate: a.rate.perSecond.Load()})
		return nil
	}
	if req.Op == ask.OpCancel {
		a.queue.Cancel(from, req.ID)
		if j := a.away.take(askName{from, req.ID}); j != nil {
			j.Cancel()
		}
		a.handouts.release(from, &req)
		return nil
	}
	req.Payload, req.AtHome = bytes.Clone(req.Payload), a.atHome(from, &req)
	a.rate.add(now.Mono)
	a.cfg.Admission.Heard(now.Mono, from.Member(), req.Report)
	if !a.cfg.Admission.AskTooLate(now.Mono, sender.Waited, req.Budget) &&
		a.cfg.Admission.AdmitAsk(now.Mono, a.cfg.Lag(), a.delay(now.Mono, sender), req.Bid) &&
		a.queue.Push(&job{Work: req, From: from, Exchange: sender.Exchange, ID: req.ID, Bytes: len(req.Payload), Arrived: now.Mono, Deadline: now.Mono + req.Budget}) {
		if a.cfg.Wake(); a.queue.NeedsWorker() {
			a.cfg.Go(a.serveWhileNeeded)
		}
		return nil
	}
	a.Stats.Shed.Add(1)
	a.turnAway(now.Mono, sender, req.Purpose(), ask.Reply{ID: req.ID, Status: ask.Busy, Load: 255})
	return nil
}

// delay returns what an ask would wait for. Shelves are a head's disk.
func (a *Answerer) delay(now time.Duration, sender wire.ReturnAddress) admission.Delay {
	d := a.queue.Delay(now, sender.Machine)
	if a.cfg.Store != nil {
		d.Disk = max(d.Disk, a.cfg.Store.Shelves().Backlog())
	}
	d.Unread = sender.Waited
	return d
}

func (a *Answerer) turnAway(now time.Duration, to wire.ReturnAddress, purpose wire.Purpose, reply ask.Reply) {
	reply.Report, reply.Roster, reply.Recalls, reply.Date = a.cfg.Admission.Report(now), a.cfg.Roster(), a.recalls(), a.cfg.Clock().Wall
	a.cfg.Net.Reply(to, purpose, reply.Append(nil))
}

func (a *Answerer) reply(j *job, body []byte) {
	a.cfg.Net.Reply(wire.ReturnAddress{Machine: j.From, Exchange: j.Exchange}, j.Work.Purpose(), body)
}

// recalls reports whether there is room to let records linger until a delete wants them.
func (a *Answerer) recalls() bool { return !a.handouts.lingering.crowded.Load() }

// Serve answers the next ask, if there is one, and reports whether more wait.
func (a *Answerer) Serve() (more bool) {
	start := a.cfg.Clock().Mono
	j := a.queue.Pop(start)
	if j == nil {
		return a.lendAHand()
	}
	if !j.Work.Op.ForKeeper() && a.cfg.Store != nil && len(a.cfg.Store.Shelved().Shelves) > 0 {
		more = a.serveApart(j, start)
		a.cfg.Admission.Worked(start, a.cfg.Clock().Mono)
		return more
	}
	again := a.serve(j, start, nil)
	end := a.cfg.Clock().Mono
	a.cfg.Admission.Worked(start, end)
	return a.queue.Done(end, j, again)
}

// serveWhileNeeded stands in for the workers that wait for the disk.
func (a *Answerer) serveWhileNeeded() {
	for a.queue.NeedsWorker() {
		a.Serve()
	}
}

// serve replies to an ask, or reports that it is to be run again.
func (a *Answerer) serve(j *job, start time.Duration, t *trip) (again bool) {
	s := a.scratch.Get().(*scratch)
	reply := ask.Reply{ID: j.ID, Load: ask.Millis(start - j.Arrived), Report: a.cfg.Admission.Report(start)}
	s.readAt, s.trip = 0, t
	reply.Status, reply.Payload = a.answer(j, start, s)
	again = reply.Status == ask.Busy && j.Yields()
	if !again {
		reply.Roster, reply.Rate, reply.Recalls = a.cfg.Roster(), a.rate.perSecond.Load(), a.recalls()
		reply.Date = a.cfg.Clock().Wall // after the work, since a planner takes the time from here on for the way, and for its own backlog
		if reply.Status != ask.OK || !a.park(j, &reply, s.readAt) {
			s.frame = reply.AppendFor(s.frame[:0], &j.Work)
			a.reply(j, s.frame)
		}
	}
	if cap(s.frame) <= maxScratch {
		a.scratch.Put(s)
	}
	return again
}

// stops reports whether an ask must stop. A long one lets other goroutines run first.
func (a *Answerer) stops(j *job, start time.Duration) bool {
	if j.Long() {
		runtime.Gosched()
	}
	now := a.cfg.Clock().Mono
	if now-start > lastingAfter && a.cfg.Lasting != nil {
		a.cfg.Lasting()
	}
	return a.queue.Stops(now, j)
}

// Load estimates how long a new ask would wait.
func (a *Answerer) Load() time.Duration { return a.queue.Wait() }

func (a *Answerer) answer(j *job, now time.Duration, s *scratch) (ask.Status, []byte) {
	payload, err := a.perform(j, now, s)
	switch {
	case err == nil:
		a.Stats.Answered.Add(1)
		return ask.OK, payload
	case errors.Is(err, errNotCurrent):
		return ask.Recovering, nil
	case errors.Is(err, store.ErrStopped) && j.Yields():
		a.Stats.Yielded.Add(1)
		return ask.Busy, nil
	case errors.Is(err, store.ErrStopped), errors.Is(err, shelf.ErrBusy):
		a.Stats.Shed.Add(1)
		return ask.Busy, nil
	case errors.Is(err, wire.ErrUnsupported):
		a.Stats.Unsupported.Add(1)
		return ask.Unsupported, nil
	}
	a.Stats.Failed.Add(1)
	a.cfg.Failed(fmt.Errorf("answering member %d: %w", j.From.Member(), err))
	return ask.Failed, nil
}

var errNotCurrent = errors.New("the store may lack acknowledged writes")

// perform does what an ask wants. That only reads what others share, so a panic costs this ask alone.
func (a *Answerer) perform(j *job, now time.Duration, s *scratch) (payload []byte, err error) {
	defer bug.Contain(&err)
	switch {
	case a.queue.Stops(now, j):
		return nil, store.ErrStopped
	case j.Work.Op.ForKeeper():
		// A proof is checked against what its owner signed, so even a recovering keeper may give one.
		s.payload, err = manifest.ProveWithin(s.payload[:0], j.Work.Payload, a.cfg.Layers, a.roomForProofs(), func() bool { return a.stops(j, now) })
		if err == nil && j.Yields() {
			err = store.ErrStopped
		}
		return s.payload, err
	case j.Work.Token && a.cfg.Disowned != nil && a.cfg.Disowned(j.From): // an answer without the own records would pass for complete
		return nil, errNotCurrent
	case !a.cfg.Current(&j.Work) || a.Overdue(a.readerOf(j)):
		return nil, errNotCurrent
	case j.Work.Op == ask.OpSearch:
		return a.search(j, now, s)
	case j.Work.Op == ask.OpSuggest:
		return a.suggest(j, now, s)
	case j.Work.Op == ask.OpStats:
		return a.wordStats(j, s)
	}
	return nil, wire.ErrMalformed
}
