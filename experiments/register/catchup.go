package main

import "slices"

// Rule 13: a witness that has started abstains until a leader, or its fellows, have caught it up.

func (f *folder) mayCatchUp() bool { return f.abstains && f.conduct != off && f.conduct != unsure }

// missesAStart reports whether a witness abstains that a leader's poll cannot catch up.
func (m *stepper) missesAStart(p int) bool {
	return !m.onlyMerges && slices.ContainsFunc(m.witnessesOf(m.s), func(f folder) bool { return f.mayCatchUp() && !f.polled.has(p) })
}

// noteStarts is for the beginning of a poll. With two machines, that comes after the replies of earlier processes have lapsed.
func (m *stepper) noteStarts(t *state, p int) {
	for v := firstWitness; v < len(m.foldersOf(t)); v++ {
		if f := &t.folders[v]; f.mayCatchUp() {
			if f.polled.add(p); !m.single(t, t.held(p).log) {
				m.lapse(f)
			}
		}
	}
}

// lapse is the passing of the time for which a reply counts, since a witness's start.
func (m *stepper) lapse(f *folder) {
	for p := range firstWitness {
		if f.earlier.has(p) && m.fault != catchesUpAtOnce {
			f.forgetReply(p)
		}
	}
}

// confirm has a leader send its whole log to a witness, which then stops abstaining.
func (m *stepper) confirm(p int, onlyPolled bool) {
	s, held := m.s, m.s.held(p)
	for v := firstWitness; v < len(m.foldersOf(s)); v++ {
		f := &s.folders[v]
		if f.mayCatchUp() && f.promised <= held.epoch && (f.polled.has(p) || !onlyPolled) && !m.refuses(s, v, m.released(s, held.log)) {
			t := m.fork()
			m.caughtUp(t, v)
			m.store(t, v, held)
			m.emit(step{action: confirms, p: p, v: v}, 0)
		}
	}
}

func (m *stepper) caughtUp(t *state, v int) {
	f := &t.folders[v]
	f.abstains, f.polled = false, 0
	f.old = f.old && (m.noTurns || f.hasOldReplies())
	for p, q := range t.procs {
		useful := q.pollReads || slices.ContainsFunc(m.witnessesOf(t), func(f folder) bool { return f.polled.has(p) })
		if !useful && m.fault != confirmsByOldPoll {
			m.clearPoll(t, p)
		}
	}
}

// merge has a witness take the highest promise and tail of a read quorum of the others, abstaining or not. The first machine may
// stand in for one. It reads them at one moment. Reading some of them later could only show it more of what it had stored,
// since no quorum counts its earlier replies.
func (m *stepper) merge() {
	s := m.s
	for v, f := range m.foldersOf(s) {
		if !f.mayCatchUp() {
			continue
		}
		var able folderSet
		for o := range m.foldersOf(s) {
			if o != v && m.takesPart(s, o) && (o >= firstWitness || m.standsIn(s.machine(o))) {
				able |= 1 << o
			}
		}
		for others := able; others != 0; others = (others - 1) & able {
			m.mergeFrom(v, others)
		}
	}
}

func (c *config) standsIn(machine int) bool {
	return c.everFirst(machine) && c.fault != mergesWithoutMachine && !c.asBuilt || c.fault == secondStandsIn
}

func (m *stepper) mergeFrom(v int, others folderSet) {
	s, merged := m.s, m.s.folders[v]
	for o := range m.foldersOf(s) {
		g := &s.folders[o]
		if others.has(o) && m.fault != mergesNoPromise {
			merged.promised = max(merged.promised, g.promised)
		}
		if others.has(o) && merged.tail.before(g.tail) {
			merged.tail, merged.floor = g.tail, g.floor
		}
	}
	if older, newer := m.inForce(s, merged.tail.log); !m.heardEnough(v, others, older) || !m.heardEnough(v, others, newer) {
		return
	}
	t := m.fork()
	t.folders[v] = merged
	m.lapse(&t.folders[v])
	m.caughtUp(t, v)
	m.emit(step{action: merges, v: v, others: others}, 0)
}

// heardEnough reports whether some others are enough for a witness's merge, in one setup. Liars and twins always answer.
func (m *stepper) heardEnough(v int, others folderSet, setup int) bool {
	s, u := m.s, &m.setups[setup]
	witnesses, machines := 0, 0
	for o := range m.foldersOf(s) {
		switch g := &s.folders[o]; {
		case o < firstWitness:
			if others.has(o) && (u.rank(s.machine(o)) == 0 || m.fault == secondStandsIn) {
				machines = 1
			}
		case !g.namedBy.has(setup) || o == v && m.fault != mergeCountsItself:
		case o == v || others.has(o) || g.conduct == lying || g.conduct == twinned:
			witnesses++
		}
	}
	if !s.folders[v].namedBy.has(setup) && u.size() > 0 {
		machines = 0 // the witnesses that are read, with this one, must still be a read quorum
	}
	return witnesses+machines >= max(readQuorum[u.size()], 1)
}
