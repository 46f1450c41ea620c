package register

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/rules"
	"tidewater/internal/storage/entry"
)

// follower is a machine's state while it does not lead.
type follower struct {
	inbox []arrival // for Logging
	// leaderHeard is when the other machine last spoke as a sound leader, and yieldedAt when it last gave way.
	leaderHeard, yieldedAt time.Duration
	leaderFlags            Flags // as of leaderHeard
	// watched is an entry that has been in the log since watchedAt. Once it is shown, the last takes its place.
	watched   uint64
	watchedAt time.Duration
	// levelAt is when the log last had all that the machine knew of.
	levelAt time.Duration
	// tried is the last best tail that Logging was given. wanted is the first entry that it lacks for that, or zero.
	tried   *Tail
	wanted  uint64
	fetchAt time.Duration // when to ask another witness for it
	fetches int
	// wantedAt is when a write last found no leader, and ableSince since when a first machine could have claimed, or never.
	wantedAt, ableSince time.Duration
	standInAt           time.Duration // see StandIn
	claimAfter          time.Duration
	refillAfter         time.Duration
}

func newFollower() follower {
	return follower{leaderHeard: longAgo, yieldedAt: longAgo, levelAt: longAgo, wantedAt: longAgo, standInAt: longAgo, ableSince: never}
}

// arrival is a request of the other machine's, or a Report with a tail.
type arrival struct {
	*Message
	sealed bool // its entries are from a witness
	lacks  uint64
}

// coming is the entries so far of a higher tail. The log takes them only once it can take all, so that it never goes down.
type coming struct {
	after   uint64
	entries []entry.Entry
}

func (m *Machine) post(in arrival) {
	m.inbox = append(m.inbox, in)
	m.cfg.Wake(Logging)
}

// hearsLeader reports whether the other machine leads, and is in touch.
func (m *Machine) hearsLeader(now clock.Instant) bool {
	return now.Mono < m.leaderHeard+quietTime && m.cfg.Link.Up()
}

// leaderGone reports whether neither this machine nor a quorum of the witnesses have lately heard a leader (rule 21),
// but for one that this machine outranks.
// A leader may ask other witnesses at each renewal, so their quiet times must share a whole interval between two.
func (m *Machine) leaderGone(now clock.Instant, why purpose) bool {
	return !m.defers(now) && m.agree(m.judged(), why, func(p *peer) (bool, Standing) {
		return p.heard.age(now) < quietTime-renewEvery+p.usual && (p.quiet >= quietTime || m.outranks(now, p.flags)), p.heard.standing
	})
}

// startedAlone reports whether the process has yet to get a lease, and neither it nor a quorum of the witnesses have heard a leader
// lately, or since just after it began to follow.
func (m *Machine) startedAlone(now clock.Instant) bool {
	return !m.wasLeased && !m.cfg.Link.Up() && m.agree(m.judged(), toRead, func(p *peer) (bool, Standing) {
		return p.heard.age(now) < retryLeast+p.usual && p.quiet >= max(p.heard.asked.Mono-m.since-retryLeast, retryLeast), p.heard.standing
	})
}

// follow is a step of a machine that does not lead.
func (m *Machine) follow(now clock.Instant) {
	if m.hearsLeader(now) && (m.first || m.wantsLead(now)) {
		m.dueBy(m.leaderHeard + quietTime)
	}
	if !m.own().before(m.best.Position) {
		if m.levelAt = now.Mono; m.wentBack() && m.state == Following && m.reached(now, m.since+rules.ReplyTime) {
			m.enter(now, Behind)
		}
	}
	// A second machine that fetched beside a leader would get a lease again, for which each write must then wait.
	if m.own().older(m.best.Position) && (m.state == Claiming || m.first && !m.hearsLeader(now) && !m.aside || m.leaderGone(now, toRead) || m.startedAlone(now)) {
		m.fetch(now)
	}
	source := m.hearsLeader(now) || m.other.heard.fresh(now) && m.other.holds.Seq >= max(m.best.Floor, m.shown, 1)
	same := !m.hearsLeader(now) && m.other.holds.Epoch == m.epoch && m.other.holds.Seq == m.last // a copy of this very log would not help
	if m.state == Behind && source && !same && m.reached(now, m.refillAfter) {
		m.refillAfter = now.Mono + refreshEvery
		m.cfg.Link.Refill()
	}
	if m.state == Claiming {
		m.canvass(now)
	} else {
		m.considerClaim(now)
	}
}

// fetch brings the log up to the best tail (rule 3).
func (m *Machine) fetch(now clock.Instant) {
	if m.tried != m.best {
		m.tried = m.best
		m.post(arrival{Message: &Message{Kind: Report, Tail: m.best}})
	}
	if m.wanted == 0 || !m.reached(now, m.fetchAt) {
		return
	}
	sources := slices.DeleteFunc(append(slices.Clone(m.witnesses), &m.other), func(p *peer) bool { return p.holds.before(m.best.Position) || !p.heard.fresh(now) })
	if len(sources) == 0 { // any quorum will do without it
		m.best, m.wanted = &noTail, 0
		m.meet()
		m.dueBy(now.Mono + retryLeast)
		return
	}
	p := sources[m.fetches%len(sources)]
	m.fetches, m.fetchAt = m.fetches+1, now.Mono+renewEvery+2*p.usual
	m.dueBy(m.fetchAt)
	m.send(now, p, &Message{Kind: Ask, From: m.wanted})
}

// take adds to the log what has arrived (rule 4). It returns the first entry that is lacking for that, or zero.
func (m *Machine) take(in *arrival) (lacks uint64, err error) {
	t := in.Tail
	if t == nil {
		return 0, nil
	}
	m.adding.Lock()
	defer m.adding.Unlock()
	keep, fits, wanted := m.fit(in)
	if !wanted {
		return 0, nil
	}
	var next note
	if fits {
		if lacks = m.gather(in, keep); lacks > 0 {
			m.update(func(clock.Instant) {
				if in.Kind == Report && m.wanted != lacks {
					m.wanted, m.fetchAt = lacks, 0
				}
				t = m.partOf(in, keep, lacks-1)
			})
			if t == nil {
				return lacks, nil
			}
		}
		m.update(func(clock.Instant) {
			if next = (note{m.claim, t.Terms}); keep < m.last {
				m.giveUpGrants()
			}
		})
		err, m.coming = m.cfg.Log.Add(keep, m.coming.entries, entry.Mark{Epoch: t.Epoch, Note: next.encode()}), coming{}
	}
	m.update(func(now clock.Instant) {
		switch m.dropping, m.wanted = false, 0; {
		case !fits || errors.Is(err, ErrUnfit):
			if lacks, err = 0, nil; m.state == Following || m.state == Stranded || m.state == Claiming && !m.reign.unfit {
				m.enter(now, Behind)
			} else if !m.first && in.Kind == Append && m.state != Behind {
				m.cfg.Link.Refill()
			}
		case err == nil:
			m.took(now, t, keep)
			fallthrough
		default:
			m.tried = nil
		}
	})
	return lacks, err
}

// partOf returns the tail of an Append up to an entry, if the log can take that much by itself, and otherwise nil. It can if it
// only grows within the leader's epoch and setups. So a machine that is far behind lets the floor rise with each batch.
func (m *Machine) partOf(in *arrival, keep, upTo uint64) *Tail {
	t := *in.Tail
	if in.Kind != Append || t.Epoch != m.own().Epoch || keep != m.last || upTo == keep || max(t.Changed, t.Ended) > upTo {
		return nil
	}
	t.Position = Position{t.Epoch, upTo, min(t.Floor, upTo), min(t.Shown, upTo)}
	return &t
}

// fit reports whether a tail is to be taken. If it fits, the two logs are the same up to keep, and the rest can be fetched.
func (m *Machine) fit(in *arrival) (keep uint64, fits, wanted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recount()
	t, o := in.Tail, in.Tail.origin()
	switch {
	case in.Kind == Append && t.Epoch < m.promised(), m.state.Leads(), !m.own().older(t.Position), t.Epoch < m.spent():
		return 0, false, false
	case m.mandate.IsMember == nil, m.first && m.state.unpaired(), !m.first && o.Second != m.self:
		return 0, false, false
	}
	if keep, fits = t.shared(0, m.last, m.cfg.Log.RunOf); !fits && t.Floor == o.Seq && m.shown >= o.Seq {
		keep, fits = o.Seq, o.Seq == 0 || o == m.terms.origin() || m.cfg.Holds(o.Era, o.Seq)
	}
	return keep, fits && keep >= m.showable, true
}

// gather adds to m.coming the entries that come next, and returns the first that is still lacking, or zero.
func (m *Machine) gather(in *arrival, keep uint64) (lacks uint64) {
	t, c := in.Tail, &m.coming
	if n := len(c.entries); c.after != keep || n > 0 && (c.entries[n-1].Seq > t.Seq || !t.runOf(c.entries[n-1].Seq).Made(c.entries[n-1])) {
		*c = coming{after: keep}
	}
	lacks = keep + uint64(len(c.entries)) + 1
	for i, b := range in.Entries {
		if in.From+uint64(i) != lacks || lacks > t.Seq {
			continue
		}
		e, err := parsePlain(t.runOf(lacks), lacks, b)
		if in.sealed {
			e, err = m.opener.open(m.partner(t.origin()), t.runOf(lacks), lacks, b)
		}
		if err != nil {
			break // another witness is asked
		}
		c.entries, lacks = append(c.entries, e), lacks+1
	}
	if lacks > t.Seq {
		return 0
	}
	return lacks
}

// took notes that the log is now that of a tail.
func (m *Machine) took(now clock.Instant, t *Tail, keep uint64) {
	if m.own().before(t.Position) {
		m.needSync(now)
	} else if t.Floor > m.floor { // the store keeps its logs until its mark has the floor
		m.untidy(now)
	}
	if m.terms.Changed != t.Changed {
		m.health.excusedTo = now.Mono + rules.ReplyTime
	}
	changed := !m.open() || m.terms.Changed != t.Changed || len(m.terms.Setups) != len(t.Setups) || m.epoch != t.Epoch
	m.epoch, m.last, m.terms, m.floor, m.synced.Seq = t.Epoch, t.Seq, t.Terms, max(m.floor, t.Floor), min(m.synced.Seq, keep)
	m.closed, m.levelAt, m.regrant = m.closed && t.newest().Final, now.Mono, true
	if m.reveal(t.Shown); changed {
		m.meet()
	}
	if m.countGrants(); m.state == Behind {
		m.enter(now, Following)
	}
}

// answer reports to the other machine, after a sync.
func (m *Machine) answer(in *arrival) {
	reply := &Message{Kind: Report, Archive: m.cfg.Archive.First, Process: m.cfg.Process, Nonce: in.Process, Sent: in.Sent, Standing: Abstaining, Lacks: in.lacks}
	if m.wasLeased {
		reply.Standing = Voting
	}
	if reply.Position, reply.Promised = m.own(), m.promised(); m.claim.Epoch == m.syncedPromise && m.claim.Epoch > m.epoch {
		reply.PromisedTo = m.claim.Process
	}
	reply.set(eager, m.ableSince != never && m.state == Following)
	if in.Kind != Append && !in.has(leads) && m.open() && (in.From > 0 || in.before(reply.Position)) {
		reply.Tail = m.describe(m.last, m.terms).unsigned()
		if in.From > 0 {
			reply.From = max(in.From, reply.Tail.Floor+1)
			reply.Entries = m.plainBatch(reply.From, m.last)
		}
	}
	m.cfg.Link.Send(reply.Encode())
}

// plainBatch returns entries of the log for the other machine, from a sequence on.
func (m *Machine) plainBatch(from, upTo uint64) (batch [][]byte) {
	if from > upTo {
		return nil
	}
	entries, _ := m.cfg.Log.Entries(from - 1) // the other machine finds by itself that it is below the floor
	size := 0
	for _, e := range entries {
		if e.Seq > upTo || size >= batchSize {
			break
		}
		batch, size = append(batch, appendPlain(nil, e)), size+len(e.Body)
	}
	return batch
}
