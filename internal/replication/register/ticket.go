package register

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
)

// Ticket is one write's wait for its acknowledgement.
type Ticket struct {
	machine *Machine
	seq     uint64
	after   time.Duration // its round is the first to be committed of those that began later
	paced   time.Duration // see Paced
	round   *round
	fence   *round
	wake    func()
	done    bool
	err     error
	drain
}

// Admit returns an error unless a write of so many bytes of records may be proposed now. That is zero for deletes.
// At a second machine it is a reason to take over.
func (m *Machine) Admit(bytes int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.admit(m.cfg.Clock(), bytes)
}

func (m *Machine) admit(now clock.Instant, bytes int) error {
	room := m.limit() - m.reign.sent.bytes
	if bytes > 0 {
		room -= deleteRoom + bytes
	} else { // other archives may have taken the deleteRoom meanwhile
		room = min(room+Overrun*3/4, Limit-m.reign.sent.bytes)
	}
	switch {
	case m.state == Behind:
		return ErrBehind
	case m.state == Stranded:
		return ErrStranded
	case m.state == Retired || m.state == Dormant && !m.first:
		return ErrRetired
	case m.state == Following && m.hearsLeader(now):
		return ErrFollowing
	case m.state != Leading || m.mandate.Want.Final || m.first && m.terms.newest().base != nil:
		if m.wantedAt = now.Mono; m.state == Following {
			m.cfg.Wake(Talking)
		}
		return ErrNotLeading
	case !m.terms.Paired:
		return ErrUnpaired
	case room < 0 && m.reign.sent.bytes > 0 && m.cfg.Link.Up():
		return ErrLagging
	case room < 0 && m.reign.sent.bytes > 0:
		return ErrFull
	case m.cutOff(now) || !m.inReach():
		return ErrCutOff
	}
	return nil
}

// limit returns how many bytes of entries a quorum of the witnesses will hold.
func (m *Machine) limit() int {
	most := 0
	for _, p := range m.witnesses {
		room := cmp.Or(p.room, Limit)
		if room > most && m.agree(m.inForce(), toAppend, func(q *peer) (bool, Standing) { return cmp.Or(q.room, Limit) >= room, Voting }) {
			most = room
		}
	}
	return cmp.Or(most, Limit)
}

func (m *Machine) inReach() bool {
	return m.agree(m.inForce(), toAppend, func(p *peer) (bool, Standing) { return m.cfg.Witnesses.Path(p.key).State != wire.Down, Voting })
}

// Propose calls add, if Admit would allow it. Add appends an entry to the log, in memory, and returns its sequence. Or it
// refuses the write, and returns the sequence on which the refusal rests, which must be shown just the same.
func (m *Machine) Propose(bytes int, wake func(), add func(epoch, process uint64) (seq uint64, err error)) (*Ticket, error) {
	m.adding.RLock()
	defer m.adding.RUnlock()
	m.mu.Lock()
	epoch, err := m.reign.epoch, m.admit(m.cfg.Clock(), bytes)
	m.mu.Unlock()
	if err != nil {
		return nil, err
	}
	t := &Ticket{machine: m, wake: wake}
	if t.seq, err = add(epoch, m.cfg.Process); err != nil {
		return nil, err
	}
	m.update(func(now clock.Instant) {
		if t.seq > m.last {
			m.last = t.seq
			m.needSync(now)
		}
		m.enqueue(now, t, m.state.Leads())
	})
	return t, nil
}

// enqueue has a ticket wait for the next round, if its reign goes on. Its writer is about to call Step.
func (m *Machine) enqueue(now clock.Instant, t *Ticket, reigns bool) {
	if !reigns {
		t.done, t.err = true, ErrDeposed
		return
	}
	t.after, t.fence, m.reign.tickets = m.stamp(now), m.reign.fence, append(m.reign.tickets, t)
	if t.paced = max(m.pacedTo()-now.Mono, 0); m.timekeeper == nil {
		m.timekeeper, m.keptAt = t, longAgo
	}
}

// Progress says how far a write has come.
type Progress uint8

// The steps of a write.
const (
	Sent     Progress = iota
	Expected          // it waits only for leases to run out, or for witnesses that have just started
	Done              // it may be acknowledged, unless there is an error. A delete must then Drain
)

// Step does what is due, and says how far the write has come. Until that is Done, it must be called again after wait, or as
// soon as the ticket's wake is called.
func (t *Ticket) Step() (_ Progress, wait time.Duration, _ error) {
	m := t.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	if t.done {
		return Done, 0, t.err
	}
	if m.timekeeper == nil || m.timekeeper == t {
		m.timekeeper, m.keptAt = t, longAgo
	}
	now, wait := m.cfg.Clock(), renewEvery
	if m.step(now); m.timekeeper == t {
		if m.due < m.wakesAt {
			wait = min(wait, max(m.due-now.Mono, time.Microsecond))
		}
		m.keptAt = now.Mono + wait
	}
	switch {
	case t.done:
		return Done, 0, t.err
	case t.round != nil || m.votesComing(now):
		return Expected, wait, nil
	}
	return Sent, wait, nil
}

// Abandon ends a wait. The entry stays in the log.
func (t *Ticket) Abandon() {
	m := t.machine
	m.update(func(clock.Instant) {
		m.reign.tickets = slices.DeleteFunc(m.reign.tickets, func(other *Ticket) bool { return other == t })
		t.stopKeepingTime()
	})
}

func (t *Ticket) stopKeepingTime() {
	if t.machine.timekeeper == t {
		t.machine.timekeeper = nil
	}
}

// LastLease returns when the receipts of a write that is Done last list a lease, apart from those of one process. That may be long ago.
func (t *Ticket) LastLease(except uint64) time.Duration {
	t.machine.mu.Lock()
	defer t.machine.mu.Unlock()
	return t.machine.over(t.round, func(l Lease, at time.Duration) time.Duration {
		if l.Process == except {
			return longAgo
		}
		return at
	})
}

// failTickets ends every wait. A write that is shown by then is still acknowledged.
func (m *Machine) failTickets(err error) {
	for _, t := range m.reign.tickets {
		if t.round == nil || !t.round.free || m.shown < t.seq {
			t.err = err
		}
		t.finish()
	}
	m.reign.tickets = nil
}

func (t *Ticket) finish() {
	if t.done = true; t.err == nil && t.round.unwitnessed {
		t.err = ErrCutOff
	}
	t.stopKeepingTime()
	t.wake()
}

// endTickets ends the waits of the writes that are shown. Each lingers for the witnesses that are answering, so that it rests
// on a bare quorum only while the others really are off.
func (m *Machine) endTickets(now clock.Instant) {
	g := &m.reign
	rounds, waiting := g.rounds, g.tickets[:0]
	var passed *round
	for i, t := range g.tickets {
		for t.round == nil && len(rounds) > 0 {
			if r := rounds[0]; r.committed && r.beganAt > t.after {
				t.round = r
			} else {
				rounds = rounds[1:]
			}
		}
		if t.round == nil {
			waiting = append(waiting, g.tickets[i:]...)
			break
		}
		if t.round.free && m.shown >= t.seq && (t.round == passed || m.reached(now, m.lingersTo(t.round))) {
			passed = t.round
			t.finish()
		} else {
			waiting = append(waiting, t)
		}
	}
	clear(g.tickets[len(waiting):])
	g.tickets = waiting
}

// lingersTo returns when the last of those is overdue. A pair waits for none beyond a quorum of six, which bears a liar by
// itself, if both machines have the write: either would bring it to the rest.
func (m *Machine) lingersTo(r *round) (until time.Duration) {
	if r.reached != 0 && !slices.ContainsFunc(r.setups, func(s *Setup) bool { return len(s.Witnesses) < pledge.MaxWitnesses }) {
		return longAgo
	}
	for _, p := range m.witnesses {
		if p.owes && r.of(p) == nil && !p.former && p.heard.standing == Voting {
			until = max(until, p.overdueAt())
		}
	}
	return min(until, r.committedAt+lingerTime)
}
