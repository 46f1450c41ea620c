package main

// claim begins rule 2.
func (m *stepper) claim(p int) {
	s := m.s
	for e := s.folders[p].promised + 1; e <= m.epochs; e++ {
		// Where epochs are contested several processes may try one, to show that one wins at most. The other cases leave out the losers.
		if m.contested && e > 1 && !s.claimed.has(int(e-1)) || !m.contested && s.claimed.has(int(e)) {
			continue
		}
		t := m.fork()
		m.stepDown(t, p)
		q, f := &t.procs[p], &t.folders[p]
		q.role, q.epoch, q.best = claiming, e, f.tail
		for _, later := range s.reigns[e:] {
			q.late = q.late || later.won && m.contested
		}
		f.promised = e
		t.claimed.add(int(e))
		m.emit(step{action: claims, p: p, n: int(e)}, 0)
	}
}

// canvass collects promises, until they are a quorum in the setups of the best log that they have shown. A witness that
// has stored the change-over refuses a claim of 0.3.0, but that only has the process repeat it in the register's form.
func (m *stepper) canvass(p int) {
	s, q := m.s, &m.s.procs[p]
	own := s.folders[p].tail.log
	judged, released := q.best.log, m.released(s, own)
	if m.fault == claimsInOwnSetup {
		judged = own
	}
	if m.quorum(s, judged, ballot{toClaim, p, released, func(f *folder) voice { return voiceOf(f.replied.has(p), f.voted.has(p)) }}) {
		m.win(p)
		return
	}
	asked := m.named(s, q.best.log)
	for v, f := range m.foldersOf(s) {
		unwitnessed := v < clone && v != s.machine(p) && m.hasUnwitnessed()
		if !m.takesPart(s, v) || f.namedBy&asked == 0 && !unwitnessed || f.replied.has(p) {
			continue
		}
		if q.epoch > f.promised || q.epoch == f.promised && m.fault == promisesTwice {
			m.promise(m.fork(), p, v)
			m.emit(step{action: promises, p: p, v: v, n: int(q.epoch)}, 0)
		}
	}
	if m.liar {
		m.eachAppend(func(sent tail) {
			if q.best.before(sent) && sent.epoch < q.epoch {
				m.fork().procs[p].best = sent
				m.emit(step{action: misleads, p: p, n: int(sent.log.len()), e: sent.epoch}, 0)
			}
		})
	}
}

// promise is rule 2 at a folder, and the choice of rule 3 at the process.
func (m *stepper) promise(t *state, p, v int) {
	q, f := &t.procs[p], &t.folders[v]
	if v < firstWitness {
		m.stepDown(t, v)
	}
	f.promised = q.epoch
	if f.replied.add(p); !f.abstains {
		f.voted.add(p)
	}
	m.listInPromise(t, p, f)
	better := q.best.before(f.tail)
	switch m.fault {
	case adoptsOwnLog:
		better = false
	case adoptsLongest:
		better = f.tail.log.len() > q.best.log.len()
	}
	if better {
		q.best, q.bestFloor = f.tail, f.floor
	} else if q.best == f.tail {
		q.bestFloor = max(q.bestFloor, f.floor)
	}
}

// win is rule 3.
func (m *stepper) win(p int) {
	s, q := m.s, &m.s.procs[p]
	t := m.fork()
	if q.late || s.reigns[q.epoch].won {
		m.emit(step{action: winsAgain, p: p, n: int(q.epoch)}, forwardOnly)
		return
	}
	if !m.fetchable(s, q.best.log, func(v int) bool { return s.folders[v].conduct != off }) {
		return
	}
	m.clearRound(t, p)
	t.reigns[q.epoch] = reign{won: true, log: q.best.log, base: q.best.log.len(), floor: q.bestFloor}
	t.procs[p] = process{role: leading, epoch: q.epoch, shown: q.shown}
	if m.leases {
		t.procs[p].source = q.best.epoch
	}
	m.store(t, p, t.held(p))
	var broke promise
	if m.fault == showsAdoptedAtOnce {
		broke = m.reveal(t, p)
	}
	m.emit(step{action: wins, p: p, n: int(q.best.log.len())}, broke)
}

// clearRound forgets the replies to a process's claim or append.
func (m *stepper) clearRound(t *state, p int) {
	for v := range m.foldersOf(t) {
		t.folders[v].forgetReply(p)
	}
	t.procs[p].reached, t.procs[p].source = false, 0
}

func (f *folder) forgetReply(p int) {
	for _, of := range []*set{&f.replied, &f.voted, &f.earlier, &f.waits, &f.waitsYoung, &f.drains} {
		of.remove(p)
	}
}

// stepDown makes a process a follower.
func (m *stepper) stepDown(t *state, p int) {
	was := t.held(p).log
	m.clearRound(t, p)
	m.clearPoll(t, p)
	t.procs[p] = process{shown: t.procs[p].shown}
	if !m.reads(t, p) {
		t.procs[p].shown = 0
	}
	for v := range m.foldersOf(t) {
		f := &t.folders[v]
		f.fences.remove(p)
		f.fenceDrains.remove(p)
		f.spared.remove(p)
		if m.reads(t, p) {
			f.young, f.waitsYoung = false, 0
		}
		if m.reads(t, p) && f.grant.kind == holderLease {
			f.grant.kind = plainLease
		}
	}
	m.afterStoring(t, p, was)
}
