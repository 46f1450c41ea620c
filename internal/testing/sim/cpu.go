package sim

import (
	"slices"
	"time"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/node/core"
	"tidewater/internal/testing/cost"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

const (
	// timeSlice is how long the kernel lets a process run while others wait, and goTurn how long Go lets a goroutine.
	timeSlice, goTurn = 3 * time.Millisecond, 10 * time.Millisecond
	// fairSlice is what a thread earns in each round of a Fair machine.
	fairSlice = 500 * time.Microsecond
)

// Machine is some cores, which the processes of its nodes take in turn. Each process
// does its work in order of arrival, but for what gives way as in a real node. A node with no Machine does everything at once.
type Machine struct {
	Cores int
	// Fair makes a process that overruns its turn sit out the next ones, so that every thread gets the same share.
	// As among a thousand processes under Linux, the busiest then starve while most still wait little.
	Fair bool
	// Used is the CPU time so far.
	Used time.Duration

	busy     int
	runnable []*process
}

// workload is a process's work on its Machine.
type workload struct {
	work      []func()
	behind    []func()      // what has given way to that
	scheduled int           // how many of its threads are running or runnable
	overrun   time.Duration // of its past turns on a Fair machine
	spent     time.Duration // by the piece of work in hand
	used      time.Duration // by all its work
	share     cpu.Share
}

// run does a piece of a process's work, once it has a core.
func (p *process) run(do func()) {
	m := p.node.Machine
	if m == nil {
		do()
		return
	}
	if p.work = append(p.work, do); p.scheduled < p.threads() {
		p.scheduled, m.runnable = p.scheduled+1, append(m.runnable, p)
		m.dispatch()
	}
}

// giveWay does a piece of work that is no client's request, when Node.giveWay would let it go on.
func (p *process) giveWay(do func()) {
	if len(p.behind) == 0 && !p.mustGiveWay() {
		do()
	} else if p.behind = append(p.behind, do); len(p.behind) == 1 {
		p.resumeBehind()
	}
}

func (p *process) mustGiveWay() bool {
	return p.node.Machine != nil && p.Member != nil && p.Admission.MustGiveWay(p.clock().Mono, p.lag.At(p.node.world.now), p.cores)
}

// cores is as a node measures its share.
func (p *process) cores(now time.Duration) float64 {
	if p.share.Used == nil {
		p.share.Used = func() time.Duration { return p.used }
	}
	return p.share.At(now)
}

// resumeBehind lines up the first of the work that has given way.
func (p *process) resumeBehind() {
	first := func() {
		p.behind[0]()
		if p.behind = p.behind[1:]; len(p.behind) > 0 {
			p.resumeBehind()
		}
	}
	if !p.mustGiveWay() {
		p.work = slices.Insert(p.work, 0, first)
		return
	}
	from := p.clock().Mono
	p.run(func() {
		p.Admission.GaveWay(from, p.clock().Mono)
		first()
	})
}

// spend charges the piece of work in hand. The process's clock, and all that it sends from now on, are later by as much.
func (p *process) spend(d time.Duration) {
	if p.node.Machine != nil {
		p.spent, p.used = p.spent+d, p.used+d
	}
}

func (m *Machine) dispatch() {
	for m.busy < m.Cores && len(m.runnable) > 0 {
		p := m.runnable[0]
		left := timeSlice
		if m.runnable = m.runnable[1:]; m.Fair {
			left = fairSlice - p.overrun
		}
		if left <= 0 {
			p.overrun, m.runnable = -left, append(m.runnable, p)
			continue
		}
		m.busy, p.overrun = m.busy+1, 0
		p.node.world.after(0, nil, func() { m.hold(p, left) })
	}
}

// hold does a process's next piece of work, or takes its core away.
func (m *Machine) hold(p *process, left time.Duration) {
	if len(p.work) > 0 && !p.dead && left > 0 {
		do := p.work[0]
		p.work = p.work[1:]
		do()
		spent := p.spent
		p.spent, m.Used = 0, m.Used+spent
		p.node.world.after(spent, nil, func() { m.hold(p, left-spent) })
		return
	}
	if p.overrun += max(-left, 0); len(p.work) > 0 && !p.dead && p.scheduled <= p.threads() {
		m.runnable = append(m.runnable, p)
	} else {
		p.scheduled--
	}
	m.busy--
	m.dispatch()
}

// runTask runs a step of a task. On a Machine, a worker goes on answering for as long as Go would let it,
// or until it must give way.
func (p *process) runTask(task core.Task) (next time.Duration) {
	if task == core.Lapsing {
		defer p.noteLapse(p.logEnd())
	}
	for {
		p.spend(cost.Task)
		if next = p.role.Run(task); next > 0 || task != core.Answering || p.node.Machine == nil || p.spent >= goTurn || p.mustGiveWay() {
			return next
		}
	}
}

// spendOnSending charges a message, and the search that an answer took.
func (p *process) spendOnSending(kind wire.Kind, body []byte) {
	if p.spend(cost.Send); kind == wire.Answer && p.node.Machine != nil {
		if reply, _ := ask.ParseReply(body); reply.Status == ask.OK {
			p.spend(p.node.AskCost)
		}
	}
}

// read takes a message out of its socket, once the process has a core.
func (p *process) read(handle func()) {
	w := p.node.world
	arrived := w.now
	p.run(func() {
		p.lag.Add(w.now, min(w.now-arrived, maxLag))
		take := func() {
			p.spend(cost.Receive)
			handle()
		}
		if p.Member != nil && p.Admission.DeadlinesAtStake(p.clock().Mono, p.lag.At(w.now)) {
			p.giveWay(take)
		} else {
			take()
		}
	})
}

// The lag of messages is averaged and capped as a mesh does.
const lagMemory, maxLag = 100 * time.Millisecond, 400 * time.Millisecond

// threads is one, and more while a real node would borrow them.
func (p *process) threads() int {
	if p.Member != nil && p.Admission.Starved(p.clock().Mono) {
		return 1 + admission.Loan
	}
	return 1
}
