package register

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
)

// Job is one kind of a Machine's work. The jobs may run at the same time, so that no lease waits for the disk.
type Job uint8

// The jobs.
const (
	Talking Job = iota // requests and their repeats
	Logging            // what is added to the log, and its syncs
	Showing            // applying entries
)

// Config is what a Machine works with.
type Config struct {
	Archive Archive
	Key     ed25519.PrivateKey
	// Process is random and odd. Each opening of the log takes another.
	Process   uint64
	Log       Log
	Link      Link
	Witnesses Witnesses
	Clock     clock.Clock
	// Holds reports whether the log has a write that was made outside any register; see Origin.
	Holds func(era, seq uint64) bool
	// Deleted notes that some records are gone since seq, and returns how long this process's searches may still return them.
	Deleted func(seq uint64, ids []string) time.Duration
	// Wake says that a job is due, Changed that the Status has changed in more than its times, and Shown that more is.
	// None may block, or call the Machine.
	Wake           func(Job)
	Changed, Shown func()
	// TakesOver, if set, is told before a reign until when another process may have taken a write that it acknowledged.
	TakesOver func(otherUntil time.Duration)
	// Failed is told of errors that no caller is waiting for.
	Failed func(error)
}

// Mandate is what the roster and the member's pledge allow a machine. The second machine has only the first two fields.
type Mandate struct {
	// IsMember reports whether a witness is still in the roster.
	IsMember func(Key) bool
	// LeastNumber is as in a Footing.
	LeastNumber uint64

	// Governs says that the pledge pairs the machines, or that the log has a register which may still be open.
	Governs bool
	// Shown is an entry of the log that an earlier process is known to have shown, or zero.
	Shown uint64
	// Spent is an epoch below which every register is known to be closed, and LeastEpoch the lowest that may be claimed.
	Spent, LeastEpoch uint64
	// MayLead says that this is the only process of the first machine, and that its roster is current.
	MayLead bool
	// Want is the setup that the leader is to bring about. MayBegin says that every later start will know that the pledge pairs the machines.
	Want     Setup
	MayBegin bool
	// Pledged has the witnesses of the committed pledge, and of any pending one. They are asked while the log has no setups.
	Pledged []*Setup
	// LeastSeq is an entry that this machine has acknowledged. A log that ends before it is an old copy.
	LeastSeq uint64
	// Fresh says that this process paired the machines, so its store is current until the register begins.
	// Unasked adds that no search can have asked the mirror before.
	Fresh, Unasked bool
	// Holder names this process's claim on the node's key, as in a Rider.
	Holder uint64
	// SawEnd says that the process which last ran in this folder is known to have ended.
	SawEnd bool
	// GivesUp, unless it is zero, says that the operator has accepted a loss, and is the last epoch that the machine knew of by then.
	// GivenUp is the last entry that the machine had reported as lacking by then. No later one may be lost.
	GivesUp uint64
	GivenUp Point
	// GivesUpSecond adds whatever only the second machine has, though nobody has reported that.
	GivesUpSecond bool
}

// Machine is one machine's part in its archive's register. It is safe for concurrent use, but for two runs of one job.
type Machine struct {
	cfg    Config
	self   Key
	first  bool
	status atomic.Pointer[Status]
	counts counters

	// adding is shared by the writers that propose an entry. Logging takes it to change the log in any other way. It comes before mu.
	adding sync.RWMutex
	// These belong to Logging.
	coming coming
	opener sealer

	mu      sync.Mutex // guards all below, and is never held over the disk
	state   State
	since   time.Duration // when it was entered
	mandate Mandate
	sole    Sole
	pace    pace
	spacing func(now time.Duration) time.Duration // see SpaceRounds
	book
	// best is the highest tail that a witness has shown, and highest the highest epoch that anyone is known to have claimed.
	best    *Tail
	highest uint64

	witnesses []*peer
	other     peer
	sent      time.Duration // of the last request
	due       time.Duration // when the next step is, as far as this one has found
	wakesAt   time.Duration // when Talking next runs unless it is woken
	// timekeeper is a ticket whose writer next takes a step at keptAt, or nil. Talking is not woken while there is one.
	timekeeper *Ticket
	keptAt     time.Duration

	lessee
	follower
	health  health
	fitness fitness
	line    line
	reign   reign
	drains  drains
}

// Open reads the log's mark. Nothing happens until there is a Mandate.
func Open(cfg Config) (*Machine, error) {
	m := &Machine{cfg: cfg, self: KeyOf(cfg.Key.Public().(ed25519.PublicKey)), state: Dormant, best: &noTail, wakesAt: never}
	m.first, m.opener = m.self == cfg.Archive.First, sealer{archive: &m.cfg.Archive, key: cfg.Key}
	m.follower, m.lessee, m.health = newFollower(), newLessee(), health{backAt: longAgo}
	m.fitness.offeredAt = longAgo
	if err := m.openBook(); err != nil {
		return nil, fmt.Errorf("reading the log's mark: %w", err)
	}
	m.status.Store(&Status{Stance: Stance{State: Dormant}})
	m.publish(cfg.Clock())
	return m, nil
}

// Process returns the Config's.
func (m *Machine) Process() uint64 { return m.cfg.Process }

// Run does one step of a job, and returns how long until its next is due.
func (m *Machine) Run(job Job) time.Duration {
	switch job {
	case Logging:
		return m.keepLog()
	case Showing:
		return m.show()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.cfg.Clock()
	m.wakesAt = longAgo
	m.step(now)
	m.wakesAt = m.due
	return max(m.due-now.Mono, 0)
}

// update changes the machine under its lock, and then does whatever has become due.
func (m *Machine) update(change func(now clock.Instant)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.cfg.Clock()
	change(now)
	m.step(now)
}

// SetMandate replaces the last one.
func (m *Machine) SetMandate(mandate Mandate) {
	m.update(func(clock.Instant) {
		m.mandate = mandate
		m.meet()
	})
}

// Close ends the machine's part. Its writes fail, it answers no more, and it adds no entry to the log.
func (m *Machine) Close() {
	m.adding.Lock()
	defer m.adding.Unlock()
	m.update(func(now clock.Instant) {
		if m.mandate.IsMember != nil {
			m.enter(now, Dormant)
			m.publish(now)
		}
		m.mandate = Mandate{}
	})
}

// step does all that is due and needs no disk.
func (m *Machine) step(now clock.Instant) {
	m.due = never
	if m.mandate.IsMember == nil {
		return
	}
	m.review(now)
	switch {
	case m.state == Dormant || m.state == Retired:
	case m.state == Serving:
		m.serve(now)
	case m.state.Leads():
		m.checkHealth(now)
		m.lead(now)
		m.talk(now)
	default:
		m.checkHealth(now)
		m.follow(now)
		m.talk(now)
	}
	m.publish(now)
	switch {
	case m.due >= m.wakesAt:
	case m.timekeeper == nil:
		m.wakesAt = longAgo
		m.cfg.Wake(Talking)
	case m.due < m.keptAt:
		m.keptAt = longAgo
		m.timekeeper.wake()
	}
}

// review makes the changes of state that others force on the machine.
func (m *Machine) review(now clock.Instant) {
	if m.best.Epoch != 0 && m.best.Epoch < m.spent() {
		m.best = &noTail
		m.meet()
	}
	if m.mandate.Shown > m.showable {
		m.reveal(m.mandate.Shown)
	}
	switch newest := m.terms.newest(); {
	case m.first && (!m.mandate.Governs || m.closed && (m.state.Leads() || newest.Number >= m.mandate.Want.Number)), !m.first && newest == &noSetup:
		next := Dormant
		if m.sole.Epoch != 0 && !m.mandate.Governs {
			next = Serving
		}
		if m.enter(now, next); m.outlived() {
			m.reveal(m.synced.Seq)
			m.cfg.Wake(Logging)
		}
	case !m.first && (newest.Final || newest.Number < m.mandate.LeastNumber):
		m.enter(now, Retired)
	case m.state.unpaired() || m.state == Retired:
		m.enter(now, Following)
	case m.state >= Claiming && m.highest > m.reign.epoch:
		if m.first && m.state.Leads() && !m.health.onProbation(now) {
			m.health.note(now.Mono, false)
		}
		m.standDown(now, retryLeast)
	}
}

func (m *Machine) enter(now clock.Instant, next State) {
	if m.state == next {
		return
	}
	if m.state.appends() && !next.Leads() {
		m.resign()
	}
	if m.state == Serving || next == Serving { // the replies to one kind of Append say nothing of the other
		m.witnesses, m.reign = nil, reign{epoch: m.sole.Epoch, beganAt: longAgo, waitingAt: never, refreshAt: never}
	}
	if m.state.unpaired() { // in which it takes no tail, so the best is yet to be tried
		m.tried = nil
	}
	m.state, m.since, m.eagerSince, m.regrant = next, now.Mono, never, true
	m.meet()
}

// standDown ends a claim or a reign. The next claim waits a while.
func (m *Machine) standDown(now clock.Instant, wait time.Duration) {
	m.enter(now, Following)
	m.claimAfter, m.tried = max(m.claimAfter, now.Mono+wait), nil
}

func (m *Machine) dueBy(at time.Duration) { m.due = min(m.due, at) }

// reached reports whether a time has come, and otherwise has a step taken then.
func (m *Machine) reached(now clock.Instant, at time.Duration) bool {
	if now.Mono < at {
		m.dueBy(at)
	}
	return now.Mono >= at
}

// inForce returns the setups of the machine's own log. Until it has any, the witnesses of the pledge stand in.
func (m *Machine) inForce() []*Setup {
	if m.state == Serving {
		return m.sole.Setups
	}
	if !m.open() {
		return m.mandate.Pledged
	}
	return m.terms.at(m.showable).Setups
}

// judged returns the setups of the highest log that the machine knows of, by which a claim goes (rule 15).
func (m *Machine) judged() []*Setup {
	if m.own().before(m.best.Position) {
		return m.best.Setups
	}
	return m.inForce()
}

// meet keeps a peer for each witness that is or may soon be needed. A leader keeps a former one a little longer, to tell it so.
func (m *Machine) meet() {
	for _, p := range m.witnesses {
		p.former = true
	}
	for _, s := range slices.Concat(m.inForce(), m.judged(), []*Setup{m.want(), {Witnesses: m.sole.Witnesses}}) {
		for _, key := range s.Witnesses {
			if p := m.witness(key); p != nil {
				p.former = false
			} else {
				m.witnesses = append(m.witnesses, &peer{key: key})
			}
		}
	}
	m.witnesses = slices.DeleteFunc(m.witnesses, func(p *peer) bool { return p.former && !m.state.Leads() || !m.mandate.IsMember(p.key) })
	m.regrant = true
}

// witness returns nil for one that was removed.
func (m *Machine) witness(key Key) *peer {
	for _, p := range m.witnesses {
		if p.key == key {
			return p
		}
	}
	return nil
}

// partner returns the key of the other machine of a register.
func (m *Machine) partner(o Origin) Key {
	if m.first {
		return o.Second
	}
	return m.cfg.Archive.First
}
