package main

import "math/bits"

// One archive with no mirror, its witnesses, and a second machine on which a clone may start. Any step may be put off for ever,
// which covers pauses and partitions. Every folder counts as current, which allows more than the real check does.
// Sets of witnesses and of incarnations are bit masks.

const most = 4 // witnesses, with those that may take another's place

// The quorums of package rules, by the number of witnesses.
var (
	writeQuorum = [...]int{1, 1, 1, 2, 3}
	readQuorum  = [...]int{1, 1, 2, 2, 3}
	leaseQuorum = [...]int{1, 1, 1, 2, 3}
)

func has(quorums [5]int, set, got uint8) bool {
	return bits.OnesCount8(set&got) >= quorums[bits.OnesCount8(set)]
}

// A debt is whole until its payment begins. Only a home lease from before that is over once it is paid.
type debt uint8

const (
	none debt = iota
	begun
	whole
)

type claim struct {
	incarnation uint8
	lease       bool
	owed        debt
}

func (c claim) hasTerms() bool { return c.lease || c.owed != none }

type folder struct {
	set, era uint8 // its witnesses, and how often they have been changed
	passed   uint8
	crashed  bool
	last     claim
	owed     debt
	unheard  bool
	// While a witness is unheard, these stand in for passed and crashed.
	settled, unsettled uint8
	missed             bool // a reset of its witnesses
}

const (
	off = iota
	checking
	serving
)

type process struct {
	phase           uint8
	claim           claim
	earlier         bool // it is of release 0.5.0
	settled         uint8
	crashed         uint8
	met             [8]debt // one more than the debt of each claim that it has met
	claimed         uint8
	grants, old     uint8 // of the 10 s lease, and those from before a successor began to pay
	home, homeOld   bool
	paying, resumes bool
	split           bool // it has had a lease from a witness that a vouched copy has replaced unheard
	unproven        bool // it was vouched for, and has yet to shut others out
}

type witness struct {
	claim claim
	era   uint8
}

type state struct {
	disk     [2]folder
	run      [2]process
	snapshot folder
	witness  [most]witness
	set, era uint8 // the last that was committed
	resetAt  uint8
	// Incarnations: those that each machine has run, and has run since it booted.
	ranOn, thisBoot [2]uint8
	unbroken        [2]bool // the folder is as a process of this boot left it, which had passed its check unaided
	incarnation     uint8
	used            budget
}

type budget struct{ stops, rollbacks, vouches, changes, resets uint8 }

// fault is a rule that is left out.
type fault string

const (
	noHold          fault = "deletes do not wait"
	rebootIsProof   fault = "any reboot proves an end"
	debtInMemory    fault = "the folder does not keep the debt"
	debtNotInClaim  fault = "the claim does not carry the debt"
	paysAtOnce      fault = "a debt is paid before the predecessor is shut out"
	vouchIsProof    fault = "vouch waits for no witness"
	forgetsUnheard  fault = "replacing an unheard witness owes nothing"
	resetIsProof    fault = "vouch after a reset owes nothing"
	vouchGivesLease fault = "a process that was vouched for takes a home lease at once"
	vouchSettles    fault = "the start after a vouch passes over the claims before that"
	earlierClaims   fault = "a witness lets release 0.5.0 replace any claim"
	earlierGrants   fault = "a witness of release 0.5.0 gives a home lease"
)

type model struct {
	witnesses int
	physical  bool  // a machine can prove its own reboot
	settings  bool  // any start may have no home lease
	mixed     bool  // any start may be of release 0.5.0
	earlier   uint8 // the witnesses of that release
	budget
	fault fault
}

type step struct {
	what     string
	who, arg int8
}

func (c *model) first() (s state) {
	s.set = 1<<c.witnesses - 1
	s.disk[0] = folder{set: s.set, passed: 1}
	for w := range c.witnesses {
		s.witness[w].claim.incarnation = 1
	}
	s.ranOn[0], s.incarnation = 2, 1
	return s
}

func (c *model) outlives(s *state, m int, other claim) bool {
	proven := s.thisBoot[m]
	if c.physical {
		proven = s.ranOn[m]
	}
	return c.fault == rebootIsProof || proven>>other.incarnation&1 != 0
}

func (c *model) owe(s *state, m int, amount debt) {
	d, p := &s.disk[m], &s.run[m]
	if d.owed, p.paying = max(d.owed, amount), false; c.fault != debtNotInClaim {
		p.claim.owed = max(p.claim.owed, d.owed)
	}
	if p.phase == serving {
		d.last = p.claim
	}
}

func (c *model) start(s *state, m int, lease, earlier bool) bool {
	d, p := &s.disk[m], &s.run[m]
	if earlier && (d.last.hasTerms() || d.owed != none || d.unheard) { // it refuses the format
		return false
	}
	s.incarnation++
	*p = process{phase: checking, claim: claim{incarnation: s.incarnation, lease: lease}, earlier: earlier, settled: d.passed, resumes: s.unbroken[m]}
	p.met[d.last.incarnation] = d.last.owed + 1
	if d.crashed {
		p.crashed = d.passed
	}
	if d.unheard && c.fault != vouchSettles {
		p.settled, p.crashed = d.settled, d.unsettled
	}
	if c.fault == debtInMemory {
		d.owed = none
	}
	if c.owe(s, m, none); d.last.lease && !c.outlives(s, m, d.last) {
		c.owe(s, m, whole)
	}
	s.ranOn[m] |= 1 << s.incarnation
	s.thisBoot[m] |= 1 << s.incarnation
	return true
}

// ask shows a process a witness's claim, has the witness take the process's own, and counts that toward its lease.
func (c *model) ask(s *state, m, w int) {
	d, p, x := &s.disk[m], &s.run[m], &s.witness[w]
	held := x.claim
	if held.incarnation > p.claim.incarnation {
		c.stop(s, m, true)
		s.unbroken[m] = false
		return
	}
	if held.incarnation != p.claim.incarnation {
		p.resumes = p.resumes && s.thisBoot[m]>>held.incarnation&1 != 0
		s.unbroken[m] = s.unbroken[m] && p.resumes
		if !p.earlier && (held.incarnation > p.settled || held.incarnation == p.crashed) && held.owed >= p.met[held.incarnation] {
			if p.met[held.incarnation] = held.owed + 1; held.owed != none {
				c.owe(s, m, held.owed)
			}
			if held.lease && !c.outlives(s, m, held) {
				c.owe(s, m, whole)
			}
		}
		knows := c.earlier>>w&1 == 0 && c.fault != earlierClaims
		if p.earlier && knows && held.hasTerms() && (held.owed != none || s.thisBoot[m]>>held.incarnation&1 == 0) {
			return
		}
		x.claim = p.claim
	}
	if p.claimed |= 1 << w; x.era > d.era || s.resetAt > d.era {
		c.follow(s, m)
		return
	}
	p.split = p.split || s.used.vouches > 0 && s.used.changes > 0 && d.era < s.era
	p.grants, p.old = p.grants|1<<w, p.old&^(1<<w)
	c.settle(s, m)
}

// follow gives a folder the present witnesses, and begins its check again.
func (c *model) follow(s *state, m int) {
	d, p := &s.disk[m], &s.run[m]
	d.missed = d.missed || s.resetAt > d.era
	c.replace(s, m, s.set)
	d.era, p.phase, p.home, p.homeOld, p.resumes, p.grants, p.old = s.era, checking, false, false, false, 0, 0
}

func (c *model) replace(s *state, m int, set uint8) {
	d := &s.disk[m]
	if d.unheard && c.fault != forgetsUnheard {
		c.owe(s, m, whole)
	}
	d.set, d.unheard = set, false
	s.run[m].claimed &= set
}

// settle does what a Tick does of a process that has passed its check.
func (c *model) settle(s *state, m int) {
	d, p, other := &s.disk[m], &s.run[m], &s.run[1-m]
	if p.phase != serving {
		return
	}
	shutOut := has(readQuorum, d.set, p.claimed) && has(writeQuorum, d.set, p.claimed)
	if d.unheard = d.unheard && !shutOut; d.owed != none && (shutOut || c.fault == paysAtOnce) {
		if p.paying = true; d.owed == whole {
			d.owed, other.old, other.homeOld = begun, other.grants, other.home
		}
	}
	switch p.unproven = p.unproven && !shutOut && c.fault != vouchGivesLease; {
	case !p.claim.lease || p.unproven || p.claimed&c.earlier != 0 && c.fault != earlierGrants:
		p.home, p.homeOld = false, false
	case has(leaseQuorum, d.set, p.grants&^p.old):
		p.home, p.homeOld = true, false
	case has(leaseQuorum, d.set, p.grants) && !p.home:
		p.home, p.homeOld = true, true
	}
}

func (c *model) pass(s *state, m int, vouched bool) bool {
	d, p := &s.disk[m], &s.run[m]
	quorum := readQuorum
	if p.resumes {
		quorum = leaseQuorum
	}
	switch feared := p.claim.lease || d.last.lease; {
	case p.phase != checking, vouched && p.earlier, !vouched && (d.missed || !has(quorum, d.set, p.claimed)):
		return false
	case !vouched || !feared:
	case d.missed && c.fault != resetIsProof:
		c.owe(s, m, whole)
	case c.fault != vouchIsProof:
		d.unheard, d.settled, d.unsettled = true, p.settled, p.crashed
	}
	p.phase, d.passed, d.crashed, d.last, d.missed, s.unbroken[m] = serving, p.claim.incarnation, true, p.claim, false, !vouched
	p.unproven = vouched
	c.settle(s, m)
	return true
}

func (c *model) stop(s *state, m int, cleanly bool) {
	d, p := &s.disk[m], &s.run[m]
	if cleanly && c.outlives(s, m, d.last) {
		d.last = claim{}
	}
	if cleanly && s.ranOn[m]>>d.passed&1 != 0 || cleanly && p.phase == serving {
		d.crashed = false
	}
	*p = process{}
}

// change replaces a witness. Those that hold the process's claim learn of that.
func (c *model) change(s *state, m int, set uint8) bool {
	d, p := &s.disk[m], &s.run[m]
	for w := range most {
		if (set&^d.set)>>w&1 != 0 && p.phase == serving {
			c.ask(s, m, w)
		}
	}
	holders := c.holders(s, m)
	if p.phase != serving || d.era != s.era || !has(writeQuorum, d.set, holders) || !has(writeQuorum, set, holders) {
		return false
	}
	s.set, s.era = set, s.era+1
	for w := range most {
		if holders>>w&1 != 0 {
			s.witness[w].era = s.era
		}
	}
	c.replace(s, m, set)
	d.era = s.era
	c.settle(s, m)
	return true
}

// holders returns the witnesses that would store a write of the process now.
func (c *model) holders(s *state, m int) (holders uint8) {
	for w, x := range s.witness {
		if p := &s.run[m]; p.claimed>>w&1 != 0 && x.claim.incarnation == p.claim.incarnation {
			holders |= 1 << w
		}
	}
	return holders
}

func (c *model) next(from *state, emit func(*state, step)) {
	var s state
	try := func(what string, who, arg int, do func() bool) {
		if s = *from; do() && s != *from {
			emit(&s, step{what, int8(who), int8(arg)})
		}
	}
	u := from.used
	for m := range 2 {
		if from.run[m].phase == off {
			c.nextOfStopped(from, &s, m, try)
			continue
		}
		d, p := &from.disk[m], &from.run[m]
		if u.stops < c.stops {
			try("kill", m, -1, func() bool { c.stop(&s, m, false); s.used.stops++; return true })
			try("stop cleanly", m, -1, func() bool { c.stop(&s, m, true); s.used.stops++; return true })
		}
		for w := range most {
			if d.set>>w&1 != 0 {
				try("ask", m, w, func() bool { c.ask(&s, m, w); return true })
			}
		}
		if try("pass the check", m, -1, func() bool { return c.pass(&s, m, false) }); u.vouches < c.vouches {
			try("vouch", m, -1, func() bool { s.used.vouches++; return c.pass(&s, m, true) })
		}
		if p.paying {
			try("pay", m, -1, func() bool {
				other := &s.run[1-m]
				s.disk[m].owed, s.run[m].paying = none, false
				other.home, other.homeOld, other.grants, other.old = other.home && !other.homeOld, false, other.grants&^other.old, 0
				return true
			})
		}
		for w := 0; w < c.witnesses && u.changes < c.changes; w++ {
			if spare := uint8(1) << c.witnesses; d.set&spare == 0 {
				try("replace", m, w, func() bool { s.used.changes++; return c.change(&s, m, d.set&^(1<<w)|spare) })
			}
		}
	}
	if from.snapshot.set == 0 {
		try("snapshot", 0, -1, func() bool { s.snapshot = s.disk[0]; return true })
	}
	if u.resets < c.resets {
		try("reset the witnesses", 0, -1, func() bool {
			s.used.resets, s.era, s.resetAt, s.witness = u.resets+1, s.era+1, s.era+1, [most]witness{}
			s.run[0].claimed, s.run[1].claimed = 0, 0
			return true
		})
	}
}

func (c *model) nextOfStopped(from, s *state, m int, try func(string, int, int, func() bool)) {
	if from.disk[m].set != 0 && from.incarnation < 3+c.stops {
		try("start", m, -1, func() bool { return c.start(s, m, true, false) })
		if c.settings {
			try("start with no home lease", m, -1, func() bool { return c.start(s, m, false, false) })
		}
		if c.mixed {
			try("start release 0.5.0", m, -1, func() bool { return c.start(s, m, false, true) })
		}
	}
	try("reboot", m, -1, func() bool { s.thisBoot[m], s.unbroken[m] = 0, false; return true })
	switch {
	case from.snapshot.set == 0:
	case from.disk[m].set == 0:
		try("clone", m, -1, func() bool { s.disk[m] = s.snapshot; return true })
	case from.used.rollbacks < c.rollbacks:
		try("roll back", m, -1, func() bool { s.disk[m], s.unbroken[m] = s.snapshot, false; s.used.rollbacks++; return true })
	}
}

// broken reports whether a process could acknowledge a delete while another has a home lease.
//
// A copy that is wrongly vouched for can replace a witness that it has never heard, while the original goes on with that one.
// Those are two histories with or without home leases, so the one that is left behind is judged only by a lease from before.
func (c *model) broken(s *state) bool {
	for m := range 2 {
		d, p := &s.disk[m], &s.run[m]
		free := d.owed == none && !d.unheard || c.fault == noHold
		left := s.used.vouches > 0 && s.used.changes > 0 && d.era < s.era
		if p.phase == serving && free && !left && has(writeQuorum, d.set, c.holders(s, m)) && s.run[1-m].phase == serving && s.run[1-m].home && !s.run[1-m].split {
			return true
		}
	}
	return false
}
