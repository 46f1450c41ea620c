package main

// restart ends a process, and starts another in its folder. A sound witness restarts only if the case says so, since that
// does little but disable steps.
func (m *stepper) restart() {
	s := m.s
	for v := range m.foldersOf(s) {
		machine := v < firstWitness && (!m.leases || m.reads(s, v) || m.lateSync)
		if m.takesPart(s, v) && (machine || v >= firstWitness && m.restarts) {
			m.startAgain(m.fork(), v)
			m.emit(step{action: restarts, v: v}, 0)
		}
	}
}

func (m *stepper) startAgain(t *state, v int) {
	f := &t.folders[v]
	if v >= firstWitness {
		// It goes on listing its leases, since it lists one for anyone.
		f.abstains, f.earlier, f.polled, f.ledIn = m.fault != neverAbstains, f.replied, 0, 0
		if m.fault == startForgetsLeases {
			f.listed, f.searched = noLease, noLease
		}
		return
	}
	was := t.procs[v]
	if m.stepDown(t, v); f.old {
		f.earlier = f.replied
	}
	t.procs[v] = process{}
	if m.reads(t, v) {
		m.giveUpLease(t)
		t.search.orphaned = t.search.on
		for p := range t.procs {
			t.procs[p].reached = false
		}
	}
	if m.fault == resumesEpoch && was.role == leading && f.tail.epoch == was.epoch {
		t.procs[v], t.reigns[was.epoch].log = process{role: leading, epoch: was.epoch}, f.tail.log
	}
}

// loseDisk takes a folder back. It comes back empty; late appends can then give it any log that it has had, and a promise
// that it kept would only disable steps. Once it has healed, another may go back.
func (m *stepper) loseDisk() {
	s := m.s
	for v := range m.foldersOf(s) {
		if !m.takesPart(s, v) || v == clone || m.budget == 0 || m.soundDisks {
			continue
		}
		t := m.fork()
		f := &t.folders[v]
		f.promised, f.tail, f.floor, f.old = 0, tail{}, 0, m.counts(s, v)
		if m.faults(t) <= m.budget {
			m.startAgain(t, v)
			m.emit(step{action: losesDisk, v: v}, 0)
		}
	}
}

// hasOldReplies reports whether a reply may still count that a witness gave before it had caught up.
func (f *folder) hasOldReplies() bool {
	return f.replied&^f.voted|f.earlier|f.echoed&^f.sure != 0 || f.grant.kind != noLease && !f.grant.voted
}

// heal ends a witness's being old: it has caught up, and no longer does any reply count that it gave before.
func (m *stepper) heal() {
	for v := firstWitness; v < len(m.foldersOf(m.s)); v++ {
		if f := &m.s.folders[v]; !f.old || f.abstains || m.noTurns || m.fault == neverAbstains {
			continue
		}
		f := &m.fork().folders[v]
		for p := range firstWitness {
			if f.earlier.has(p) || !f.voted.has(p) {
				f.forgetReply(p)
			}
		}
		if f.old, f.echoed = false, f.sure; !f.grant.voted {
			f.grant = grant{}
		}
		m.emit(step{action: heals, v: v}, 0)
	}
}

// counts reports whether a folder's going back counts as a fault. That of a machine which is never the first does not,
// unless the case asks what is lost. Nor does that of a witness whose twin counts already.
func (c *config) counts(s *state, v int) bool {
	if v >= firstWitness {
		return s.folders[v].conduct != twinned
	}
	return c.everFirst(s.machine(v)) || c.bodies || c.hasUnwitnessed()
}

// faults counts the old folders, liars and clones.
func (c *config) faults(s *state) (n int) {
	for _, f := range c.foldersOf(s) {
		if f.old || f.conduct == lying || f.conduct == twinned {
			n++
		}
	}
	if s.original != clone && c.counts(s, clone) {
		n++
	}
	return n
}
