package main

import "slices"

// driver takes one state through the model's own steps, in the order that processes would if no more faults came.
type driver struct {
	config
	s state
}

// newDriver leaves room for the epochs and the write that it will add.
func newDriver(c *config, s *state, reader int) *driver {
	d := &driver{config: *c, s: *s}
	d.leases, d.epochs, d.entries, d.budget, d.restarts, d.contested = true, maxEpoch, maxEntries, 0, false, false
	(&stepper{config: &d.config}).giveUpLease(&d.s)
	d.s.reader = uint8(reader)
	return d
}

// take takes the first step that is wanted, and reports whether there was one.
func (d *driver) take(wanted func(t *state, how step) bool) (found bool) {
	from := d.s
	m := stepper{config: &d.config, visit: func(t *state, how step, broke promise) {
		if !found && broke == 0 && wanted(t, how) {
			d.s, found = *t, true
		}
	}}
	m.successors(&from)
	return found
}

// settle takes every step that needs no decision. Only what a running leader holds now is delivered.
func (d *driver) settle() {
	unprompted := []action{promises, wins, shows, expires, polls, echoes, confirms, merges, leases}
	for d.take(func(_ *state, how step) bool {
		for p, q := range d.s.procs {
			if how.action == stores && d.runs(&d.s, p) && q.role == leading && q.epoch == how.e && int(d.s.held(p).log.len()) == how.n {
				return true
			}
		}
		// A process that lacks a write renews no lease for which a leader would wait.
		return slices.Contains(unprompted, how.action) && (how.action != leases || d.s.folders[how.v].waits|d.s.folders[how.v].fences == 0)
	}) {
	}
}

// answers reports whether the reader answers now, even a read that every pending entry touches.
func (d *driver) answers() bool {
	d.settle()
	p := int(d.s.reader)
	l, q := d.s.held(p).log, d.s.procs[p]
	return d.runs(&d.s, p) && d.leased(&d.s) && l.holds(d.s.seen) && (q.shown == l.len() || q.settled && !d.parks(&d.s, l))
}

// lead has the reader claim an epoch above all others, unless it leads.
func (d *driver) lead() {
	p := int(d.s.reader)
	if d.settle(); d.s.procs[p].role != leading {
		d.take(func(_ *state, how step) bool { return how.action == claims && how.p == p && d.s.claimed>>how.n == 0 })
		d.settle()
	}
}

// writes reports whether the reader comes to lead, and to show a write.
func (d *driver) writes() bool {
	p := int(d.s.reader)
	d.lead()
	// A leader that has adopted a log of 0.3.0 sends the change-over again, for the witnesses that have stored it.
	next := sends
	if d.released(&d.s, d.s.held(p).log) && len(d.setups) > 1 {
		next = changes
	}
	if !d.take(func(_ *state, how step) bool { return how.action == next && how.p == p }) {
		return false
	}
	d.settle()
	return d.s.seen == d.s.held(p).log
}

// restartAll restarts every folder that takes part, of the machines, or of the witnesses too.
func (d *driver) restartAll(witnesses bool) {
	m := stepper{config: &d.config}
	for v := range d.foldersOf(&d.s) {
		if d.takesPart(&d.s, v) && (v < firstWitness || witnesses) {
			m.startAgain(&d.s, v)
		}
	}
}

// recoversFrom reports whether, after everybody has restarted, one of the machines takes a write and then answers.
func (c *config) recoversFrom(s *state) bool {
	return slices.ContainsFunc([]int{machineA, machineB}, func(p int) bool {
		d := newDriver(c, s, p)
		d.restartAll(true)
		staysFirst := !c.everFirst(machineB)
		return (!staysFirst || p == machineA && d.holdsUnaided()) && d.writes() && d.answers()
	})
}

// holdsUnaided reports whether the reader wins an epoch and a lease while no witness can stop abstaining. None can until its
// own archive has come so far (rule 14), so after a joint restart every archive must be able to go first.
func (d *driver) holdsUnaided() bool {
	setConduct := func(to conduct) {
		for w := range d.witnessesOf(&d.s) {
			d.s.folders[firstWitness+w].conduct = to
		}
	}
	setConduct(unsure)
	defer setConduct(honest)
	d.lead()
	return d.s.procs[d.s.reader].role == leading && d.leased(&d.s)
}
