package register

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
)

// A machine whose log cannot be synced counts as away: it takes no entry, makes no claim, and asks for no lease beside a sound leader.
// A first machine that cannot store new records offers the lead. It goes on leading, but no longer says that it is sound, so the
// second takes over at its next write. The first then leaves it the lead, as on probation. No promise rests on any of this.

const (
	// An offer lasts for offerTime. If it is not taken, the next may begin offerEvery after it.
	offerTime, offerEvery = 6 * time.Second, 15 * time.Second
)

// fitness is what a machine knows of its disk.
type fitness struct {
	failing   bool // the last sync of the log failed
	unfit     bool // from Offer or Unfit to Fit
	offeredAt time.Duration
}

// Handover says what a machine's disk has it do with a client's write.
type Handover uint8

// The things that it can do.
const (
	NoHandover Handover = iota
	Offering            // it holds the write, until the other machine may take over
	PassingOn           // it forwards the write, even if the other machine does not lead yet
)

// Offer says that the first machine cannot store records, and the second could. It reports whether the lead is on offer.
func (m *Machine) Offer() (offered bool) {
	m.update(func(now clock.Instant) {
		f := &m.fitness
		if m.first && m.state == Leading && m.inStep(now) && m.secondCouldLead(now) && !m.mandate.Want.Final && now.Mono >= f.offeredAt+offerEvery {
			f.unfit, f.offeredAt = true, now.Mono
		}
		offered = m.offers(now)
	})
	return offered
}

// Unfit has the first machine take no lead from a sound second one.
func (m *Machine) Unfit() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fitness.unfit = true
}

// Fit ends what Offer or Unfit has begun.
func (m *Machine) Fit() {
	m.update(func(clock.Instant) { m.fitness.unfit, m.fitness.offeredAt = false, longAgo })
}

func (m *Machine) secondCouldLead(now clock.Instant) bool {
	return !slices.ContainsFunc(m.inForce(), func(s *Setup) bool {
		need, _ := quorum(false, toAppend, len(s.Witnesses))
		for _, key := range s.Witnesses {
			if p := m.witness(key); p != nil && p.heard.standing == Voting && p.heard.age(now) < sweepEvery+rules.ReplyTime {
				need--
			}
		}
		return need > 0
	})
}

func (m *Machine) offers(now clock.Instant) bool {
	return m.state.Leads() && m.fitness.offeredAt > m.reign.wonAt && !m.reached(now, m.fitness.offeredAt+offerTime)
}

func (m *Machine) handover(now clock.Instant) Handover {
	switch {
	case !m.cfg.Link.Up():
	case m.offers(now) && !m.reached(now, m.fitness.offeredAt+quietTime):
		return Offering
	case m.offers(now), m.fitness.failing && m.state == Following:
		return PassingOn
	}
	return NoHandover
}

// noteSync takes the outcome of a sync of the log.
func (m *Machine) noteSync(now clock.Instant, err error) {
	if m.fitness.failing && err == nil { // what came meanwhile was dropped
		m.tried = nil
	}
	if m.fitness.failing = err != nil; m.fitness.failing && m.state == Claiming {
		m.standDown(now, failedWait)
	}
}

// heeds reports whether the machine takes the leader of an epoch for the present one. Nobody knows of a claim that could not be synced.
func (m *Machine) heeds(epoch uint64) bool {
	return epoch >= m.promised() || m.fitness.failing && epoch >= max(m.epoch, m.syncedPromise)
}
