package main

import "slices"

func (c *config) reads(s *state, p int) bool { return c.leases && p == int(s.reader) }

// askForLease is rule 5 at a witness. A wrong answer rests on one quorum of grants, so the reader takes no more than that.
func (m *stepper) askForLease() {
	s, p := m.s, int(m.s.reader)
	q, held := &s.procs[p], s.held(p)
	released := m.released(s, held.log)
	enough := len(m.setups) == 1 && m.quorumIn(s, 0, ballot{toRead, p, released, func(f *folder) voice { return voiceOf(f.grant.kind != noLease, f.grant.voted) }})
	for v := firstWitness; v < len(m.foldersOf(s)); v++ {
		f := &s.folders[v]
		if !m.takesPart(s, v) || !m.runs(s, p) || enough && f.grant.kind == noLease || m.refuses(s, v, released) {
			continue
		}
		g := grant{kind: plainLease, voted: !f.abstains, owed: f.tail}
		if q.role == leading && (f.promised <= q.epoch || m.fault == holdsDespitePromise) && (m.everFirst(s.machine(p)) || m.fault == secondHolds) {
			g.kind = holderLease
		}
		young := m.asBuilt && q.role == leading && (f.promised <= q.epoch || m.fault == youngDespitePromise)
		if f.grant.kind >= g.kind && (f.grant.voted || !g.voted) && (f.young || !young) {
			continue // a renewal that counts for no more
		}
		if m.fault == leasesToAnyone {
			g.owed = tail{}
		}
		l := &m.fork().folders[v].lease
		l.grant, l.listed, l.ledIn, l.young = g, g.kind, 0, young
		if q.role == leading && m.parks(s, held.log) {
			l.ledIn = q.epoch
		}
		m.emit(step{action: leases, p: p, v: v}, 0)
	}
}

// countGrants counts each grant of which the reader holds the tail.
func (m *stepper) countGrants(t *state) {
	held := t.held(int(t.reader))
	for v := firstWitness; v < len(m.foldersOf(t)); v++ {
		if g := &t.folders[v].grant; g.kind != noLease && !held.before(g.owed) {
			g.counted, g.owed = true, tail{}
		}
	}
}

// leased is rule 5 at the reader.
func (c *config) leased(s *state) bool {
	p := int(s.reader)
	l, leads := s.held(p).log, s.procs[p].role == leading
	grants := func(r round, least leaseKind) ballot {
		return ballot{r, p, c.released(s, l), func(f *folder) voice { return voiceOf(f.grant.counted && f.grant.kind >= least, f.grant.voted) }}
	}
	in := func(i int) bool {
		u := &c.setups[i]
		if leads && (c.quorumIn(s, i, grants(toHold, holderLease)) || u.rank(s.machine(p)) == 0 && c.quorumIn(s, i, grants(toRead, holderLease))) {
			return true
		}
		onlyHolder := len(u.machines) == 1 && c.fault != singleTakesPlainLease || u.size() == 0 || u.released && u.rank(s.machine(p)) == 0
		return !onlyHolder && c.quorumIn(s, i, grants(toRead, plainLease))
	}
	older, newer := c.inForce(s, l)
	if c.fault == leaseInOldSetup {
		older, newer = 0, 0
	}
	return in(older) && (newer == older || in(newer))
}

// leasedYoung reports whether the reader has a young lease, which it asked for as the leader.
func (c *config) leasedYoung(s *state) bool {
	p := int(s.reader)
	young := func(f *folder) voice { return voiceOf(f.grant.counted && f.young, f.grant.voted) }
	in := func(i int) bool {
		return c.quorumIn(s, i, ballot{toHold, p, false, young}) || c.quorumIn(s, i, ballot{toRead, p, false, young})
	}
	older, newer := c.inForce(s, s.held(p).log)
	return c.asBuilt && s.procs[p].role == leading && in(older) && in(newer)
}

// listInReceipt has a leader wait for the lease that a receipt lists (rules 7 and 10).
func (m *stepper) listInReceipt(t *state, p int, f *folder) {
	q, other := &t.procs[p], p != int(t.reader)
	single := m.single(t, t.held(p).log) // then only holders have leases, and promises list those
	holdsLog := q.reached || q.source != 0 && (f.ledIn == q.source || m.fault == sparesEveryLease)
	if f.listed != noLease && other && !single && !holdsLog {
		f.waits.add(p)
	} else if f.young && other && !single && !q.reached && m.fault != ignoresYoungLease {
		f.waitsYoung.add(p)
	}
	if m.searches && (!single && m.listsSearch(t, p, f, plainLease) || f.searched == anyLease) {
		f.drains.add(p)
	}
}

// listInPromise has a first machine wait for another holder's lease, which its own appends may not meet (rules 7 and 10).
func (m *stepper) listInPromise(t *state, p int, f *folder) {
	if !m.everFirst(t.machine(p)) {
		return
	}
	if f.listed == holderLease && p != int(t.reader) && m.fault != claimIgnoresHolder {
		if f.fences.add(p); m.asBuilt && f.ledIn != 0 {
			f.spared.add(p)
		}
	}
	if m.searches && m.listsSearch(t, p, f, holderLease) && m.fault != deleteIgnoresHolder {
		f.fenceDrains.add(p)
	}
}

// fenced reports whether a lease that a promise listed has yet to run out.
func (m *stepper) fenced(p int) bool {
	return slices.ContainsFunc(m.witnessesOf(m.s), func(f folder) bool {
		adopts := f.spared.has(p) && f.ledIn != 0 && f.ledIn == m.s.procs[p].source
		return f.fences.has(p) && (!adopts || f.young && m.fault != ignoresYoungLease)
	})
}

// spareReader ends a leader's waits, once the reader's process has given a receipt.
func (m *stepper) spareReader(t *state, p int) {
	t.procs[p].reached = true
	for v := range m.foldersOf(t) {
		t.folders[v].waits.remove(p)
		t.folders[v].waitsYoung.remove(p)
		t.folders[v].fences.remove(p)
	}
}

// afterStoring is rule 6: a process that has let go of an entry gives up its grants.
func (m *stepper) afterStoring(t *state, p int, was log) {
	if m.reads(t, p) && !t.held(p).log.holds(was) && m.fault != keepsLeaseAfterDrop {
		m.giveUpLease(t)
	}
}

// giveUpLease is as if every lease ran out at once, which is the worst case.
func (m *stepper) giveUpLease(t *state) {
	for v := range m.foldersOf(t) {
		t.folders[v].end()
	}
}

func (l *lease) end() {
	l.grant, l.listed, l.ledIn, l.waits, l.fences = grant{}, noLease, 0, 0, 0
	l.young, l.waitsYoung, l.spared = false, 0, 0
}

// expire is the passing of time. A lease ends at its holder no later than at the witness or at a leader that waits for it,
// which takes only the clocks' rates. Here they end at the same moment, which is the worst case.
func (m *stepper) expire() {
	s := m.s
	for v := firstWitness; v < len(m.foldersOf(s)); v++ {
		f := &s.folders[v]
		if f.waits|f.fences != 0 || f.searched != noLease && f.listed != noLease {
			g := &m.fork().folders[v]
			if g.end(); m.fault == timedFromGrant {
				g.grant = f.grant
			}
			m.emit(step{action: expires, v: v}, 0)
		}
		if f.young && f.waitsYoung|f.spared != 0 {
			g := &m.fork().folders[v]
			g.young, g.waitsYoung = false, 0
			m.emit(step{action: ages, v: v}, 0)
		}
		if f.drains|f.fenceDrains != 0 {
			t := m.fork()
			g := &t.folders[v]
			g.end()
			if g.drains, g.fenceDrains = 0, 0; f.searched != noLease {
				m.endSearch(t)
			}
			m.emit(step{action: drains, v: v}, 0)
		}
	}
	if s.search.on {
		m.endSearch(m.fork())
		m.emit(step{action: delivers}, 0)
	}
}
