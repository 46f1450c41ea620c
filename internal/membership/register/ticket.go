package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/transport/wire"
)

// Ticket is one write's wait for its acknowledgement.
type Ticket struct {
	machine *Machine
	seq     uint64
	after   time.Duration // its round is the first to be committed of those that began later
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
	room := Limit - m.reign.sent.bytes
	if bytes > 0 {
		room -= deleteRoom + bytes
	}
	inReach := func(p *peer) (bool, Standing) { return m.cfg.Witnesses.Path(p.key).State != wire.Down, Voting }
	switch {
	case m.state == Behind:
		return ErrBehind
	case m.state == Stranded:
		return ErrStranded
	case m.state == Retired || m.state == Dormant && !m.first:
		return ErrRetired
	case m.state == Following && m.hearsLeader(now):
		return ErrFollowing
	case m.state != Leading || m.mandate.Want.Final:
		if m.wantedAt = now.Mono; m.state == Following {
			m.cfg.Wake(Talking)
		}
		return ErrNotLeading
	case !m.terms.Paired:
		return ErrUnpaired
	case room < 0 && m.reign.sent.bytes > 0:
		return ErrFull
	case m.cutOff(now) || !m.agree(m.inForce(), toAppend, inReach):
		return ErrCutOff
	}
	return nil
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
		if t.after, t.fence = m.stamp(now), m.reign.fence; m.state.Leads() {
			m.reign.tickets = append(m.reign.tickets, t)
		} else {
			t.done, t.err = true, ErrDeposed
		}
	})
	return t, nil
}

// Progress says how far a write has come.
type Progress uint8

// The steps of a write.
const (
	Sent     Progress = iota
	Expected          // it waits only for leases to run out, or for witnesses that have just started
	Done              // it may be acknowledged, unless there is an error. A delete must then Drain
)

// Progress returns the ticket's. Its wake is called once it is Done.
func (t *Ticket) Progress() (Progress, error) {
	t.machine.mu.Lock()
	defer t.machine.mu.Unlock()
	switch {
	case t.done:
		return Done, t.err
	case t.round != nil || t.machine.votesComing(t.machine.cfg.Clock()):
		return Expected, nil
	}
	return Sent, nil
}

// Abandon ends a wait. The entry stays in the log.
func (t *Ticket) Abandon() {
	m := t.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reign.tickets = slices.DeleteFunc(m.reign.tickets, func(other *Ticket) bool { return other == t })
}

func (t *Ticket) finish() {
	if t.done = true; t.err == nil && t.round.unwitnessed {
		t.err = ErrCutOff
	}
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

func (m *Machine) lingersTo(r *round) (until time.Duration) {
	for _, p := range m.witnesses {
		if p.owes && r.of(p) == nil && !p.former && p.heard.standing == Voting {
			until = max(until, p.overdueAt())
		}
	}
	return min(until, r.committedAt+lingerTime)
}
