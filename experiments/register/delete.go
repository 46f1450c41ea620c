package main

import "slices"

// Every entry is taken for a delete, or a 404, of a record that any earlier search holds.

func (m *stepper) beginSearch(t *state, l log) {
	t.search = search{on: true, saw: l.len()}
	for v := range m.foldersOf(t) {
		if f := &t.folders[v]; f.grant.counted {
			f.searched = f.listed
			if m.fault == startForgetsLeases {
				f.searched = f.grant.kind
			}
		}
	}
}

func (m *stepper) endSearch(t *state) {
	t.search = search{}
	for v := range m.foldersOf(t) {
		t.folders[v].searched = noLease
	}
}

// listsSearch reports whether a witness lists another process than a leader's, under a lease of at least some kind, as one
// whose search may be on its way.
func (m *stepper) listsSearch(t *state, p int, f *folder, least leaseKind) bool {
	other := p != int(t.reader)
	return f.listed >= least && other || f.searched >= least && (other || t.search.orphaned) && m.fault != forgetsEndedLease
}

// listAnyoneAfterChange is rule 18. The search began before the change was shown, so it ends before that listing does.
func (m *stepper) listAnyoneAfterChange(t *state) {
	for v := firstWitness; v < len(m.foldersOf(t)) && t.search.on && m.fault != changeForgetsSearches; v++ {
		f := &t.folders[v]
		f.searched = anyLease
		for p, q := range t.procs {
			if q.role == leading && f.replied.has(p) && m.fault != leaderForgetsSearches {
				f.drains.add(p) // a leader does not wait to be told
			}
		}
	}
}

// acknowledgeDelete is rule 10. An acknowledgement changes nothing, so it is a step only where it breaks the promise.
func (m *stepper) acknowledgeDelete(p int) {
	s, reader := m.s, int(m.s.reader)
	if !m.searches || !s.done(p) {
		return
	}
	l := s.held(p).log
	stale := s.search.on && s.search.saw < l.len()
	if p != reader && s.held(reader) == s.held(p) && (!stale || s.search.orphaned || m.fault == receiptEndsSearches) {
		t := m.fork()
		for v := range m.foldersOf(t) {
			f := &t.folders[v]
			if !stale || f.searched == noLease || m.fault == searchesByKey || !s.search.orphaned {
				f.drains.remove(p)
			}
			if f.searched == noLease || m.fault == holderSpeaksOnce { // otherwise its word does not cover the next delete
				f.fenceDrains.remove(p)
			}
		}
		m.emit(step{action: releases, p: p, v: reader}, 0)
	}
	// As today, a leader waits for its own searches, and after its start for those of its folder's last process.
	own := p == reader && (!s.search.orphaned || m.fault != startForgetsSearches)
	if !stale || own || s.entries[l.at(l.len()-1)] != write {
		return
	}
	waiting := slices.ContainsFunc(m.witnessesOf(s), func(f folder) bool { return f.fenceDrains.has(p) })
	if !waiting && m.stored(p, func(f *folder) bool {
		return !f.waits.has(p) && (!f.drains.has(p) || m.fault == deleteWaitsForLeaseOnly)
	}) {
		m.fork()
		m.emit(step{action: deletes, p: p}, deleted)
	}
}
