package main

import (
	"fmt"
	"io"
	"strings"
)

// situation is an archive in an alliance, some of whose machines are off, or have just restarted.
type situation struct {
	members   int // more than seven stands for an alliance so large that each witness has its own witnesses elsewhere
	machines  string
	away      string // "A", "B" or ""
	restarted restarted
	inDoubt   bool // A had sent a write to everybody, and shown it to nobody, when that happened
	off       int  // witnesses
}

type restarted uint8

const (
	nobody restarted = iota
	aWitness
	theMachines
	everybody
)

// service is what an archive does in a situation.
type service struct{ reads, writes bool }

func (u situation) witnesses() int { return min(u.members-1, len(readQuorum)-1) }

// witnessesVote reports whether the running witnesses can show that no copy of theirs runs. Each needs a quorum of its own
// witnesses for that, under today's rules and under rule 14 alike. A member is off as a witness while its first machine is.
func (u situation) witnessesVote() bool {
	if u.restarted == everybody {
		return u.witnessesHave(readQuorum[u.witnesses()])
	}
	return u.witnessesHave(holdQuorum(u.witnesses()))
}

// witnessesHave reports whether so many of each running witness's own witnesses are running.
func (u situation) witnessesHave(quorum int) bool {
	up := u.witnesses() - u.off
	if u.away == "A" {
		up--
	}
	return u.members > u.witnesses()+1 || up >= quorum
}

// settled counts a witness that restarts as one more that is off, if it cannot finish its own start.
func (u situation) settled() situation {
	if n := u.witnesses(); u.restarted == aWitness && (u.off == n || !u.witnessesHave(readQuorum[n])) {
		u.restarted, u.off = nobody, min(u.off+1, n)
	}
	return u
}

// today is what 0.3.0 does. It is transcribed from its manual and code, and not run.
func (u situation) today() service {
	n, up := u.witnesses(), u.witnesses()-u.off
	switch {
	case n == 0:
		reads := u.away == "" || u.away == "B" && u.restarted == nobody
		return service{reads, u.away == ""}
	case u.away == "A" && (u.restarted == everybody || u.restarted == aWitness): // a witness first merges from a read quorum of the others
		return service{reads: u.witnessesVote() && up > readQuorum[n]}
	case u.away == "A":
		return service{reads: u.witnessesVote() && up >= readQuorum[n]}
	}
	reads := up >= readQuorum[n] || u.restarted < theMachines && up >= holdQuorum(n)
	return service{reads, reads && up >= writeQuorum[n] && u.witnessesVote() && u.away == ""}
}

// register is what the model does, at either machine.
func (u situation) register() (does service) {
	c := mustParse(fmt.Sprintf("%s/%s e%d n%d", u.machines, "123456"[:u.witnesses()], maxEpoch, maxEntries))
	for _, p := range c.setups[0].machines {
		d := u.arrange(&c, p)
		does.reads = d.answers() || does.reads
		does.writes = d.writes() || does.writes
		does.reads = d.answers() || does.reads
	}
	return does
}

// arrange brings the situation about, after one write.
func (u situation) arrange(c *config, reader int) *driver {
	start := c.start()
	d := newDriver(c, &start, machineA)
	if d.writes(); u.inDoubt {
		d.take(func(_ *state, how step) bool { return how.action == sends })
		for d.take(func(_ *state, how step) bool { return how.action == stores }) {
		}
		(&stepper{config: &d.config}).clearRound(&d.s, machineA)
	}
	d = newDriver(c, &d.s, reader)
	if u.away != "" {
		d.s.folders[strings.Index("AB", u.away)].conduct = off
	}
	for w := range d.witnessesOf(&d.s) {
		switch f := &d.s.folders[firstWitness+w]; {
		case w < u.off:
			f.conduct = off
		case !u.witnessesVote():
			f.conduct, f.abstains = unsure, true
		}
	}
	m := stepper{config: &d.config}
	if u.restarted == aWitness {
		m.startAgain(&d.s, firstWitness+u.off)
	} else if u.restarted != nobody {
		d.restartAll(u.restarted == everybody)
	}
	m.notice(&d.s)
	return d
}

// spare returns the most witnesses that may be off while something is done, today and by the register, or -1.
func (u situation) spare(done func(service) bool) (today, register int) {
	today, register = -1, -1
	for u.off = 0; u.off <= u.witnesses(); u.off++ {
		if done(u.settled().today()) && today == u.off-1 {
			today = u.off
		}
		if done(u.settled().register()) && register == u.off-1 {
			register = u.off
		}
	}
	return today, register
}

// row is a line of the table, for every size of alliance.
type row struct {
	name string
	situation
	done func(service) bool
}

func availabilityRows() (rows []row) {
	reads, writes := func(s service) bool { return s.reads }, func(s service) bool { return s.writes }
	for _, archive := range []struct{ name, machines, away string }{
		{"One machine", "A", ""}, {"Both up", "AB", ""}, {"Second away", "AB", "B"}, {"First away", "AB", "A"},
	} {
		for who, when := range []string{"", ", a witness restarts", ", its machines restart", ", everybody restarts"} {
			u := situation{machines: archive.machines, away: archive.away, restarted: restarted(who)}
			rows = append(rows, row{archive.name + when + ": reads", u, reads}, row{archive.name + when + ": writes", u, writes})
			if u.inDoubt = true; archive.away != "" && u.restarted == nobody || u.restarted >= theMachines {
				rows = append(rows, row{archive.name + when + ": reads of a write in doubt", u, reads})
			}
		}
	}
	return rows
}

const largeAlliance = 8

// printAvailability writes a table of how many witnesses may be off. Where the register differs, today's figure comes first.
func printAvailability(out io.Writer) {
	fmt.Fprintln(out, "| Members | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Many |\n"+strings.Repeat("| --- ", largeAlliance+1)+"|")
	text := func(spare int) string { return strings.Replace(fmt.Sprint(spare), "-1", "no", 1) }
	for _, r := range availabilityRows() {
		fmt.Fprint(out, "| ", r.name)
		for r.members = 1; r.members <= largeAlliance; r.members++ {
			today, register := r.spare(r.done)
			if fmt.Fprint(out, " | ", text(today)); register != today {
				fmt.Fprint(out, " → ", text(register))
			}
		}
		fmt.Fprintln(out, " |")
	}
}
