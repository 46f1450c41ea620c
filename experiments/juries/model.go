package main

import (
	"cmp"
	"slices"
)

// One archive with no mirror, and one write: an edition that has the write rules nothing out wrongly, so only those without it
// are followed. Any step may be put off for ever. The owner is no party, since any process with its key may send the write to any witness.
// A liar says whatever completes a quorum, so it is left out, and each quorum is one smaller.
//
// Time goes in ticks. A beat counts in its own tick and the next, a receipt or an assent only in its own, and a bar lasts for both.

const (
	mostWitnesses, mostJurors = 6, 4
	lease, bar                = 2, 2
)

type model struct {
	name, fault              string
	witnesses, quorum        int // the write quorum, which is the read quorum too
	closers                  int
	jurors, assents, carried int // for each roster
	old                      int // witnesses that may be on an old folder at once
	step                     bool
}

type witness struct {
	receipt, holds bool // it has given its receipt, and still has the write
	closed, old    bool
	lifting        bool
	roster         uint8
	closedIn       uint8    // the roster when it closed, or unknown
	beat           [2]uint8 // by roster: ticks left to its last beat that said closed
}

const unknown = 2

type juror struct {
	carries, assents bool
	barred, beat     uint8 // ticks left
	late             bool  // that beat came after the acknowledgement
}

// The juries of the two rosters share nobody, which is the worst case.
type state struct {
	w              [mostWitnesses]witness
	j              [mostJurors]juror
	acked, settled bool // settled: no planner takes the first roster for current any more
}

func count[T any](all []T, is func(T) bool) (n int) {
	for _, v := range all {
		if is(v) {
			n++
		}
	}
	return n
}

func (m *model) rosters() uint8 {
	if m.step {
		return 2
	}
	return 1
}

func (m *model) jury(s *state, roster uint8) []juror { return s.j[int(roster)*m.jurors:][:m.jurors] }

// broken reports whether a planner rules the write out by beats that all came after its acknowledgement.
func (m *model) broken(s *state) bool {
	for r := range m.rosters() {
		if (r == 1 || !s.settled) && count(m.jury(s, r), func(j juror) bool { return j.beat > 0 && j.late }) >= m.carried {
			return true
		}
	}
	return false
}

func (m *model) next(s *state, emit func(state, string)) {
	do := func(what string, change func(n *state)) {
		n := *s
		change(&n)
		m.normalise(&n)
		emit(n, what)
	}
	ws := s.w[:m.witnesses]
	if !s.acked && count(ws, func(w witness) bool { return w.receipt }) >= m.quorum {
		do("the write is acknowledged", func(n *state) { n.acked = true })
	}
	if !s.settled && m.step {
		do("the second roster is settled", func(n *state) { n.settled = true })
	}
	do("a tick passes", m.tick)
	for i := range ws {
		if i == 0 || ws[i] != ws[i-1] {
			m.witnessSteps(s, i, do)
		}
	}
	for i := range m.jurors * int(m.rosters()) {
		m.jurorSteps(s, i, do)
	}
}

func (m *model) tick(n *state) {
	less := func(ticks *uint8) { *ticks -= min(*ticks, 1) }
	for i := range n.w {
		less(&n.w[i].beat[0])
		less(&n.w[i].beat[1])
		n.w[i].receipt = n.w[i].receipt && m.fault == "receipts count for ever"
	}
	for i := range n.j {
		j := &n.j[i]
		less(&j.barred)
		less(&j.beat)
		j.late, j.assents = j.late && j.beat > 0, j.assents && m.fault == "assents count for ever"
	}
}

func endLift(n *state, i int) {
	if n.w[i].lifting {
		n.w[i].lifting = false
		for j := range n.j {
			n.j[j].assents = false
		}
	}
}

func (m *model) witnessSteps(s *state, i int, do func(string, func(*state))) {
	ws := s.w[:m.witnesses]
	w := ws[i]
	if !w.closed || m.fault == "a closed witness gives a receipt" {
		do("a witness gives its receipt", func(n *state) { n.w[i].receipt, n.w[i].holds = true, true })
	}
	if !w.holds && !w.old {
		do("a witness lists the archive as closed", func(n *state) {
			if !w.closed {
				n.w[i].closed, n.w[i].closedIn = true, w.roster
			}
			n.w[i].beat[w.roster] = lease
			endLift(n, i)
		})
	}
	if w.closed && !slices.ContainsFunc(ws, func(w witness) bool { return w.lifting }) {
		do("a witness begins a lift", func(n *state) { n.w[i].lifting = true })
	}
	heard := count(m.jury(s, w.roster), func(j juror) bool { return j.assents }) >= m.assents
	if w.lifting && heard && (w.closedIn == w.roster || w.roster == 0 || s.settled || m.fault == "a lift ignores the earlier roster") {
		do("a witness opens", func(n *state) { endLift(n, i); n.w[i].closed, n.w[i].closedIn = false, 0 })
	}
	if m.step && w.roster == 0 {
		do("a witness stores the second roster", func(n *state) { endLift(n, i); n.w[i].roster = 1 })
	}
	if m.fault == "a closing is not saved" && w.closed {
		do("a witness restarts", func(n *state) { endLift(n, i); n.w[i].closed = false })
	}
	// A folder is old until it has caught up, and all that it said before has lapsed. So no receipt is forgotten while a round counts it.
	if count(ws, func(w witness) bool { return w.old }) < m.old && !w.old && (s.acked || !w.receipt) {
		do("a witness goes back", func(n *state) {
			endLift(n, i)
			n.w[i] = witness{receipt: w.receipt, old: true, beat: w.beat, roster: w.roster}
		})
	}
	if !w.old || w.beat != [2]uint8{} || w.receipt && m.fault != "receipts count for ever" {
		return
	}
	catchUp := func(what string, holds, closed bool) {
		do(what, func(n *state) {
			if n.w[i].old, n.w[i].holds = false, w.holds || holds; closed && !w.closed {
				n.w[i].closed, n.w[i].closedIn = true, unknown
			}
		})
	}
	fellows := slices.Delete(slices.Clone(ws), i, i+1)
	open := func(w witness) bool { return !w.closed }
	catchUp("it catches up, and learns of both", true, true)
	if count(fellows, func(w witness) bool { return !w.holds }) >= m.quorum {
		catchUp("it merges, and learns of a closing", false, true)
	}
	if count(fellows, func(w witness) bool { return !w.holds && (!w.closed || m.fault == "a merge passes on no closing") }) >= m.quorum {
		catchUp("it merges, and learns nothing", false, false)
	}
	if count(ws, open) >= m.quorum || m.fault == "an owner passes on no closing" {
		catchUp("the owner confirms it as open", s.acked, false)
	}
}

func (m *model) jurorSteps(s *state, i int, do func(string, func(*state))) {
	j, roster, ws := s.j[i], uint8(i/m.jurors), s.w[:m.witnesses]
	closers := count(ws, func(w witness) bool {
		return w.beat[roster] > 0 || m.fault == "a closing counts under any roster" && w.beat[0] > 0
	})
	fellows := count(m.jury(s, roster), func(j juror) bool { return j.beat > 0 })
	if !j.carries && j.barred == 0 && (closers >= m.closers || fellows >= m.carried) {
		do("a juror takes the closing up", func(n *state) { n.j[i].carries = true })
	}
	if j.carries {
		do("a juror shows it", func(n *state) { n.j[i].beat, n.j[i].late = lease, s.acked })
	}
	barred := uint8(bar)
	if m.fault == "the bar is short" {
		barred--
	}
	if slices.ContainsFunc(ws, func(w witness) bool { return w.lifting && w.roster == roster }) {
		do("a juror assents", func(n *state) { n.j[i].carries, n.j[i].barred, n.j[i].assents = false, barred, true })
	}
	if m.fault == "a start has no bar" {
		barred = 0
	}
	do("a juror starts, from any disk", func(n *state) { n.j[i].carries, n.j[i].barred = false, barred })
}

// normalise sorts those that are alike.
func (m *model) normalise(s *state) {
	bits := func(n int, flags ...bool) int {
		for _, f := range flags {
			if n <<= 1; f {
				n++
			}
		}
		return n
	}
	ofWitness := func(w witness) int {
		return bits(int(w.roster)<<6|int(w.closedIn)<<4|int(w.beat[0])<<2|int(w.beat[1]), w.receipt, w.holds, w.closed, w.old, w.lifting)
	}
	ofJuror := func(j juror) int { return bits(int(j.barred)<<2|int(j.beat), j.carries, j.assents, j.late) }
	slices.SortFunc(s.w[:m.witnesses], func(a, b witness) int { return cmp.Compare(ofWitness(a), ofWitness(b)) })
	for r := range m.rosters() {
		slices.SortFunc(m.jury(s, r), func(a, b juror) int { return cmp.Compare(ofJuror(a), ofJuror(b)) })
	}
}
