package main

import (
	"fmt"
	"strings"
)

// The steps of the protocol. Rule numbers are those of journal/register.md.
//
// No process is ever obliged to step, which covers pauses, cuts and lost messages. A reply goes at once into its
// receiver's tally, and acting on a tally is a step of its own, which covers late replies. Some steps are left out
// because they only disable others: a promise whose reply is lost, the end of a lease for which nobody waits, and in
// the cases with leases the restart of a process that does not read, which is the same as a pause until its next claim.

// action is a kind of step, as a trace says it: P is a process, V a folder, N and E are numbers, and S is some folders.
type action string

const (
	claims    action = "P claims epoch N"
	promises  action = "V promises N to P"
	misleads  action = "the liar shows P N entries of epoch E"
	wins      action = "P wins, and adopts N entries"
	winsAgain action = "P wins epoch N, which is not new"
	sends     action = "P sends a write"
	changes   action = "P sends a change to setup N"
	ends      action = "P sends the end of the change"
	stores    action = "V stores N entries of epoch E"
	shows     action = "P shows N entries"
	raises    action = "P raises the floor to N"
	leases    action = "V leases to P"
	expires   action = "the lease from V runs out"
	ages      action = "the lease from V is no longer young"
	drains    action = "the lease from V runs out, and its searches"
	hears     action = "P hears that N entries are shown"
	answers   action = "P answers from N entries"
	polls     action = "P begins a poll"
	echoes    action = "V knows no higher epoch than P's"
	confirms  action = "P catches V up"
	merges    action = "V catches up from S"
	delivers  action = "the search ends"
	releases  action = "V tells P that its searches are over"
	deletes   action = "P acknowledges a delete while a search has the record"
	restarts  action = "V restarts"
	losesDisk action = "V goes back"
	heals     action = "the replies that V gave while it was old lapse"
)

// step names a transition.
type step struct {
	action  action
	p, v, n int
	e       uint8
	others  folderSet
}

func (s step) String() string {
	names := strings.Fields("A B C w1 w2 w3 w4 w5 w6 w7")
	var others []string
	for v, name := range names {
		if s.others.has(v) {
			others = append(others, name)
		}
	}
	return strings.NewReplacer("P", names[s.p], "V", names[s.v], "N", fmt.Sprint(s.n), "E", fmt.Sprint(s.e), "S", strings.Join(others, " ")).Replace(string(s.action))
}

// visit receives a successor, which it must copy to keep, and the promises that the step itself broke.
type visit func(t *state, how step, broke promise)

// stepper makes the successors of s. Each begins with fork, changes t, and ends with emit.
type stepper struct {
	*config
	s     *state
	t     state
	visit visit
}

func (m *stepper) fork() *state { m.t = *m.s; return &m.t }

func (m *stepper) emit(how step, broke promise) {
	if m.leases {
		m.countGrants(&m.t)
		if !m.noticesAreLate() {
			m.notice(&m.t)
		}
	}
	if broke != 0 || m.t != *m.s {
		m.visit(&m.t, how, broke)
	}
}

func (m *stepper) successors(s *state) {
	m.s = s
	for p := range s.procs {
		if !m.runs(s, p) {
			continue
		}
		m.claim(p)
		switch s.procs[p].role {
		case claiming:
			m.canvass(p)
		case leading:
			m.propose(p)
			m.show(p)
			m.raiseFloor(p)
			m.acknowledgeDelete(p)
			m.poll(p)
		}
	}
	if m.leases {
		m.askForLease()
		m.read()
		m.expire()
	}
	m.deliver()
	m.merge()
	m.restart()
	m.loseDisk()
	m.heal()
}
