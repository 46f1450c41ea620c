package planner

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

const (
	// A deputy runs at most mostOrders at once, whose replies share ordersMemory.
	mostOrders, ordersMemory = 256, 64 << 20
	// Two mirrors connect only for a message, which would then be too late. So a deputy greets the others, greetAtOnce every greetEvery.
	greetAtOnce, greetEvery = 64, 100 * time.Millisecond
)

// Deputy runs the searches that a mirror's node hands over (handover.go). It is safe for concurrent use, but only one Tick may run at a time.
type Deputy struct {
	planner *Planner
	ready   func() bool
	wake    func()
	memory  *memory.Budget

	mu    sync.Mutex
	inbox []*commission

	running   []*commission
	held      []*commission // have been answered, and wait to be released; the oldest first
	ungreeted []roster.Member
	greeted   *roster.Roster
	greetAt   time.Duration
}

// commission is a message of the node's, and the search that it has started.
type commission struct {
	from    wire.ReturnAddress
	request ask.Request
	arrived time.Duration

	search  *Search
	account *memory.Account
	due     time.Duration
	woken   atomic.Bool
	release func()
}

// NewDeputy returns that of a mirror's planner. Ready reports whether its view is current. Wake asks for a Tick, and must not block.
func NewDeputy(p *Planner, ready func() bool, wake func()) *Deputy {
	return &Deputy{planner: p, ready: ready, wake: wake, memory: memory.NewBudget(ordersMemory)}
}

// Receive sees each message of kind Ask, and reports whether it is for the deputy alone.
func (d *Deputy) Receive(now clock.Instant, from wire.ReturnAddress, body []byte) (taken bool) {
	if from.Machine != leaderOf(d.planner.cfg.Self.Member()) {
		return false
	}
	req, err := ask.ParseRequest(body)
	if err != nil || req.Op != ask.OpPlan && req.Op != ask.OpCancel {
		return false
	}
	req.Payload = bytes.Clone(req.Payload)
	switch e := (&commission{from: from, request: req, arrived: now.Mono}); {
	case req.Op == ask.OpCancel:
		d.post(e)
	case !d.ready():
		d.reply(e, ask.Recovering, nil)
	case len(req.Payload) == 0:
		d.reply(e, ask.OK, nil)
	case !d.post(e):
		d.reply(e, ask.Busy, nil)
	}
	return req.Op == ask.OpPlan
}

func (d *Deputy) post(e *commission) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.inbox) == mostOrders {
		return false
	}
	d.inbox = append(d.inbox, e)
	d.wake()
	return true
}

func (d *Deputy) reply(e *commission, status ask.Status, payload []byte) {
	if len(payload) > ask.MaxHits {
		status, payload = ask.Failed, nil
	}
	cfg := &d.planner.cfg
	reply := ask.Reply{ID: e.request.ID, Status: status, Payload: payload, Report: cfg.Admission.Report(cfg.Clock().Mono), Date: cfg.Clock().Wall}
	cfg.Net.Reply(e.from, wire.ForPlan, reply.AppendFor(nil, &e.request))
}

// Tick does what is due, and returns how long it is until more will be.
func (d *Deputy) Tick() time.Duration {
	d.mu.Lock()
	inbox := d.inbox
	d.inbox = nil
	d.mu.Unlock()
	for _, e := range inbox {
		if e.request.Op == ask.OpCancel {
			d.cancel(e.request.ID)
		} else {
			d.start(e)
		}
	}
	d.running = slices.DeleteFunc(d.running, d.step)
	now := d.planner.cfg.Clock().Mono
	for len(d.held) > 0 && now-d.held[0].arrived > longestLinger { // its release was lost
		d.held = slices.Delete(d.held, 0, 1)
	}
	next := d.greet(now)
	for _, e := range d.running {
		next = min(next, e.due)
	}
	return next - now
}

func (d *Deputy) start(e *commission) {
	var current *roster.Roster
	d.planner.cfg.View.Read(func(s *view.State) { current = s.Roster })
	if current != d.greeted {
		d.greeted, d.ungreeted = current, current.Members
	}
	switch o, err := parseOrder(e.request.Payload); {
	case err != nil:
		d.reply(e, ask.Unsupported, nil)
	case o.Roster != current.Version():
		d.reply(e, ask.Recovering, nil)
	case len(d.running) == mostOrders:
		d.reply(e, ask.Busy, nil)
	default:
		now, req := d.planner.cfg.Clock(), o.Request
		left := max(e.arrived+e.request.Budget-now.Mono, 0)
		e.account, req.early = d.memory.Open(), min(max(o.Early, 0), left)
		req.Deadline, req.Waited, req.Memory = left-req.early, now.Mono-e.arrived, e.account
		e.search = d.planner.Start(now, req, func() { e.woken.Store(true); d.wake() })
		d.running = append(d.running, e)
	}
}

// step reports whether the search is done, and has been answered.
func (d *Deputy) step(e *commission) bool {
	now := d.planner.cfg.Clock()
	if !e.woken.Swap(false) && now.Mono < e.due {
		return false
	}
	wait, done := e.search.Step(now)
	if e.due = now.Mono + wait; !done {
		return false
	}
	defer e.account.Release()
	result := e.search.Finish(d.planner.cfg.Clock())
	if result.lackedRoom { // the node may have more
		d.reply(e, ask.Busy, nil)
	} else {
		d.reply(e, ask.OK, encodeResult(&result))
	}
	if e.search, e.release = nil, result.Release; e.release != nil {
		d.held = append(d.held, e)
	}
	return true
}

// cancel ends a search whose records the node's client has, or will not get.
func (d *Deputy) cancel(id uint64) {
	named := func(e *commission) bool { return e.request.ID == id }
	if i := slices.IndexFunc(d.running, named); i >= 0 {
		if result := d.running[i].search.Finish(d.planner.cfg.Clock()); result.Release != nil {
			result.Release()
		}
		d.running[i].account.Release()
		d.running = slices.Delete(d.running, i, i+1)
	} else if i := slices.IndexFunc(d.held, named); i >= 0 {
		d.held[i].release()
		d.held = slices.Delete(d.held, i, i+1)
	}
}

// greet sends the next mirrors a cancellation of nothing, and returns when to go on.
func (d *Deputy) greet(now time.Duration) time.Duration {
	if len(d.ungreeted) == 0 {
		return never
	}
	if now >= d.greetAt {
		n := min(len(d.ungreeted), greetAtOnce)
		for _, member := range d.ungreeted[:n] {
			for _, m := range member.Machines[1:] {
				if net := d.planner.cfg.Net; net.Path(m.ID).State == wire.Cold {
					net.Send(m.ID, wire.ForRelease, (&ask.Request{Op: ask.OpCancel}).Append(nil))
				}
			}
		}
		d.ungreeted, d.greetAt = d.ungreeted[n:], now+greetEvery
	}
	return d.greetAt
}
