package main

import "slices"

// propose has a leader send its next entry: a write (rule 4), a change (rule 15) or the end of one (rule 16).
func (m *stepper) propose(p int) {
	s := m.s
	if s.made == m.entries {
		return
	}
	l := s.held(p).log
	older, newer := m.inForce(s, l)
	m.send(p, write, step{action: sends, p: p})
	for i, u := range m.setups {
		if i > 0 && u.follows == newer && u.rank(s.machine(p)) >= 0 && (older == newer || m.fault == changesOverlap) {
			m.send(p, entry(i), step{action: changes, p: p, n: i})
		}
	}
	if older != newer && m.endsChanges() && s.entries[l.at(l.len()-1)] != endChange && (s.done(p) || m.fault == endsBeforeShown) {
		m.send(p, endChange, step{action: ends, p: p})
	}
}

func (m *stepper) send(p int, e entry, how step) {
	t := m.fork()
	r := &t.reigns[t.procs[p].epoch]
	t.made++
	t.entries[t.made], r.log = e, r.log.with(t.made)
	m.clearRound(t, p)
	// Witnesses get no bodies from an archive with one machine, or before the change-over. Its own sync then comes first.
	bodiless := m.single(t, r.log) || m.released(t, r.log)
	if bodiless && m.bodies {
		r.floor = r.log.len()
	}
	if !m.lateSync || bodiless {
		m.store(t, p, t.held(p))
	}
	m.emit(how, 0)
}

// eachAppend calls do with the tail of every append that was ever sent.
func (m *stepper) eachAppend(do func(sent tail)) { m.config.eachAppend(m.s, do) }

func (c *config) eachAppend(s *state, do func(sent tail)) {
	for e := uint8(1); e <= c.epochs; e++ {
		r := &s.reigns[e]
		from := r.base
		if c.fault == takesPartOfAdoptedLog {
			from = 0
		}
		for n := from; r.won && n <= r.log.len(); n++ {
			do(tail{e, r.log.upTo(n)})
		}
	}
}

// deliver has any append arrive at any folder. It is also how a machine is filled, and rejoins.
func (m *stepper) deliver() {
	s := m.s
	m.eachAppend(func(sent tail) {
		setups, released := m.named(s, sent.log), m.released(s, sent.log)
		for v := range m.foldersOf(s) {
			f := &s.folders[v]
			if !m.takesPart(s, v) || v >= firstWitness && f.namedBy&setups == 0 || m.refuses(s, v, released) {
				continue
			}
			if sent.epoch >= f.promised || m.fault == takesLowerEpoch {
				m.store(m.fork(), v, sent)
				m.emit(step{action: stores, v: v, n: int(sent.log.len()), e: sent.epoch}, 0)
			}
		}
	})
}

// store is rule 4 at a folder.
func (m *stepper) store(t *state, v int, sent tail) {
	f, r, machine := &t.folders[v], &t.reigns[sent.epoch], v < firstWitness
	if machine && t.procs[v].role != following && (t.procs[v].epoch != sent.epoch || t.procs[v].role == claiming) {
		m.stepDown(t, v)
	}
	f.promised = max(f.promised, sent.epoch)
	if was := f.tail.log; f.tail.before(sent) || m.fault == takesShorterLog {
		if f.tail, f.floor = sent, 0; machine {
			m.afterStoring(t, v, was)
		}
	}
	if f.tail == sent && !machine {
		if f.floor = min(r.floor, sent.log.len()); m.fault == noBodies {
			f.floor = sent.log.len()
		}
	}
	if machine && f.old && !m.noTurns && t.isNewest(sent) && f.earlier == 0 {
		f.old = false
	}
	if f.abstains && m.fault != abstainerGivesReceipts || sent.before(f.tail) && m.fault != takesLowerEpoch {
		return
	}
	for p := range t.procs {
		if t.procs[p].role == leading && t.held(p) == sent {
			m.receipt(t, p, v)
		}
	}
}

// receipt notes a folder's receipt for a leader's whole log.
func (m *stepper) receipt(t *state, p, v int) {
	f, reader := &t.folders[v], int(t.reader)
	if t.done(p) && !m.needsLateReceipts() {
		return
	}
	if v < firstWitness && v != p {
		if m.leases && (v == reader || m.fault == leasesByKey && t.machine(v) == t.machine(reader)) {
			m.spareReader(t, p)
		}
		if !m.bodies && len(m.setups) == 1 && !m.hasUnwitnessed() {
			return // nothing else rests on another machine's receipt
		}
	}
	if !f.replied.has(p) {
		f.replied.add(p)
		f.voted.add(p)
		m.listInReceipt(t, p, f)
	}
}

func (c *config) needsLateReceipts() bool { return c.searches || c.bodies }

// stored reports whether a leader and a quorum have its whole log, counting only the receipts that are free.
func (m *stepper) stored(p int, free func(*folder) bool) bool {
	s, l := m.s, m.s.held(p).log
	own := s.folders[p].replied.has(p) || m.fault == showsBeforeOwnSync
	return own && m.quorum(s, l, ballot{toAppend, p, m.released(s, l), func(f *folder) voice {
		return voiceOf(f.replied.has(p) && free(f), true)
	}})
}

// received reports whether a leader has a receipt from a process of a machine.
func (m *stepper) received(p, machine int) bool {
	for v := range m.s.procs {
		if m.s.machine(v) == machine && m.s.folders[v].replied.has(p) {
			return true
		}
	}
	return false
}

// show is rule 7.
func (m *stepper) show(p int) {
	s := m.s
	if s.done(p) || m.fenced(p) || !m.stored(p, func(f *folder) bool { return !(f.waits | f.waitsYoung).has(p) || m.fault == ignoresLeases }) {
		return
	}
	// Rule 17, and the mirror's receipt in 0.3.0.
	older, newer := m.inForce(s, s.held(p).log)
	admits := false
	for _, machine := range m.setups[newer].machines {
		if m.setups[older].rank(machine) >= 0 && !m.setups[older].released {
			continue
		}
		if admits = older != newer; !m.received(p, machine) && m.fault != addsEmptyMachine {
			return
		}
	}
	t := m.fork()
	for w := range m.witnessesOf(t) {
		if admits && m.fault != admitsAtOnce {
			m.lapse(&t.folders[firstWitness+w])
		}
	}
	broke := m.reveal(t, p)
	if older != newer {
		m.listAnyoneAfterChange(t)
	}
	if !m.needsLateReceipts() {
		m.clearRound(t, p)
	}
	m.emit(step{action: shows, p: p, n: int(t.procs[p].shown)}, broke)
}

// reveal makes a leader's whole log visible. It is taken to be read and acknowledged at once.
func (m *stepper) reveal(t *state, p int) promise {
	q := &t.procs[p]
	r := &t.reigns[q.epoch]
	if q.shown, q.settled, r.shown = r.log.len(), true, r.log.len(); !t.see(r.log) {
		return saved
	}
	return 0
}

// raiseFloor is rule 11.
func (m *stepper) raiseFloor(p int) {
	s := m.s
	if !m.bodies || !s.done(p) && m.fault != floorBeforeShown {
		return
	}
	held := s.held(p)
	older, newer := m.inForce(s, held.log)
	for _, machine := range slices.Concat(m.setups[older].machines, m.setups[newer].machines) {
		if !m.received(p, machine) && m.fault != floorWithOneCopy {
			return
		}
	}
	m.fork().reigns[held.epoch].floor = held.log.len()
	m.emit(step{action: raises, p: p, n: int(held.log.len())}, 0)
}
