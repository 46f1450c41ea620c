package main

// read is rule 8.
func (m *stepper) read() {
	s, p := m.s, int(m.s.reader)
	if !m.runs(s, p) {
		return
	}
	if m.noticesAreLate() {
		m.notice(m.fork())
		m.emit(step{action: hears, p: p, n: int(m.t.procs[p].shown)}, 0)
	}
	if !m.leased(s) && m.fault != readsWithoutLease {
		return
	}
	l, q := s.held(p).log, &s.procs[p]
	switch {
	case q.shown == l.len() || m.fault == readsPending:
		m.answer(m.fork(), l, s.seen.len())
	case q.settled && !m.parks(s, l) || m.fault == readsAroundPending, (q.settled || m.fault == youngUnsettled) && m.leasedYoung(s):
		m.answer(m.fork(), l.upTo(q.shown), s.seen.len())
	}
}

// noticesAreLate reports whether hearing a notice is a step of its own. A late one only delays a reader that parks its reads.
func (c *config) noticesAreLate() bool {
	return c.fault == readsAroundPending || c.fault == readsPending || c.fault == pollsUnsettled || c.polls || c.asBuilt
}

// notice has the reader hear what a leader has shown.
func (m *stepper) notice(t *state) {
	held, q := t.held(int(t.reader)), &t.procs[t.reader]
	for e, r := range t.reigns {
		counts := int(held.epoch) >= e || m.fault == noticeByNumber || m.fault == noticeOfLaterEpoch && held.log.holds(r.log.upTo(r.shown))
		if counts && r.shown > q.shown && r.shown <= held.log.len() {
			q.shown = r.shown
		}
	}
}

// answer gives a reply from l, to a read that began when so many entries had been shown.
func (m *stepper) answer(t *state, l log, before uint8) {
	var broke promise
	if !l.holds(t.seen.upTo(before)) || !t.see(l) {
		broke = neverBack
	}
	if m.searches && !t.search.on && l.len() < m.entries {
		m.beginSearch(t, l)
	}
	m.emit(step{action: answers, p: int(t.reader), n: int(l.len())}, broke)
}

// poll is rule 9. A leader polls to answer a parked read, or to catch a witness up.
func (m *stepper) poll(p int) {
	s, q := m.s, &m.s.procs[p]
	l := s.held(p).log
	released := m.released(s, l)
	forRead := m.polls && m.reads(s, p) && (q.settled || m.fault == pollsUnsettled)
	if forRead && q.poll == 0 || m.missesAStart(p) && !released {
		t := m.fork()
		m.clearPoll(t, p)
		if t.procs[p].poll = 1; forRead {
			t.procs[p].poll, t.procs[p].pollReads = 1+s.seen.len(), true
		}
		m.noteStarts(t, p)
		m.emit(step{action: polls, p: p}, 0)
	}
	if released { // 0.3.0 catches a witness up at once
		m.confirm(p, false)
	}
	if q.poll == 0 {
		return
	}
	if m.fault != noPoll && !m.quorum(s, l, ballot{toRead, p, false, func(f *folder) voice { return voiceOf(f.echoed.has(p), f.sure.has(p)) }}) {
		m.echo(p)
		return
	}
	if q.pollReads && m.leased(s) {
		t := m.fork()
		m.clearPoll(t, p)
		m.answer(t, l.upTo(q.shown), q.poll-1)
	}
	m.confirm(p, m.fault != confirmsByOldPoll)
}

func (m *stepper) echo(p int) {
	s := m.s
	for v := firstWitness; v < len(m.foldersOf(s)); v++ {
		if m.takesPart(s, v) && s.folders[v].promised <= s.procs[p].epoch {
			f := &m.fork().folders[v]
			if f.echoed.add(p); !f.abstains && m.everSecond(s.machine(p)) {
				f.sure.add(p)
			}
			m.emit(step{action: echoes, p: p, v: v}, 0)
		}
	}
}

func (m *stepper) clearPoll(t *state, p int) {
	for v := range m.foldersOf(t) {
		f := &t.folders[v]
		f.echoed.remove(p)
		f.sure.remove(p)
		f.polled.remove(p)
	}
	t.procs[p].poll, t.procs[p].pollReads = 0, false
}
