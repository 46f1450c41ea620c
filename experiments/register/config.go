package main

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// config is one case: its bounds, which parts of the protocol are in play, and a planted fault.
type config struct {
	name            string
	setups          []setup // the first is in force at the start
	witnesses       int     // in any of them
	epochs, entries uint8

	budget     int // how many old folders, liars and clones there may be at once
	clones     set // the machines that may have a clone
	twin, liar bool
	restarts   bool        // of sound witnesses
	noTurns    bool        // an old folder never heals, so no other may follow it
	onlyMerges bool        // no leader catches a witness up
	soundDisks bool        // no folder goes back, so the budget is only for the others
	onlyReader [clone]bool // by machine

	contested, leases, searches, polls, planner, bodies, lateSync, recovery bool
	// asBuilt has a leader read past its pending entries while its lease is young, and no machine of a pair stand in at a merge.
	asBuilt bool

	fault fault
	want  promise // if set, the only promises that are judged
}

// parse reads a case such as "AB/123>AB/124 e2 n2 f1 clones leases".
//
// It begins with its setups. Each has its machines, the first first, and after a slash its witnesses; "old:" before it means
// 0.3.0, and "bare:" one machine as it is built, which has the same rules. One after ">" may follow the one before it, and one after "|" is another way on from the same setup. Then e is the
// last epoch, n the number of entries, and f the budget of faults. The other words are the switches of a config.
func parse(text string) (config, error) {
	c, words := config{name: text}, strings.Fields(text)
	if len(words) == 0 {
		return c, fmt.Errorf("%q has no setup", text)
	}
	for i, choices := range strings.Split(words[0], ">") {
		follows := len(c.setups) - min(i, 1)
		for choice := range strings.SplitSeq(choices, "|") {
			u, err := parseSetup(choice)
			if u.follows = follows; err != nil {
				return c, err
			}
			c.setups, c.witnesses = append(c.setups, u), max(c.witnesses, bits.Len8(uint8(u.witnesses)))
		}
	}
	switches := map[string]*bool{
		"twin": &c.twin, "liar": &c.liar, "restarts": &c.restarts, "contested": &c.contested, "leases": &c.leases, "searches": &c.searches,
		"polls": &c.polls, "planner": &c.planner, "bodies": &c.bodies, "late-sync": &c.lateSync, "recovery": &c.recovery,
		"as-built": &c.asBuilt, "sound-disks": &c.soundDisks, "no-turns": &c.noTurns, "only-merges": &c.onlyMerges, "A-reads": &c.onlyReader[machineA], "B-reads": &c.onlyReader[machineB],
	}
	clones := map[string]set{"clone-A": 1 << machineA, "clone-B": 1 << machineB, "clones": 1<<machineA | 1<<machineB}
	for _, word := range words[1:] {
		number := word[len(word)-1] - '0'
		switch letter := word[:len(word)-1]; {
		case switches[word] != nil:
			*switches[word] = true
		case clones[word] != 0:
			c.clones = clones[word]
		case letter == "e" && number <= maxEpoch:
			c.epochs = number
		case letter == "n" && number <= maxEntries:
			c.entries = number
		case letter == "f" && number <= 9:
			c.budget = int(number)
		default:
			return c, fmt.Errorf("%q is no part of a case", word)
		}
	}
	c.leases = c.leases || c.searches || c.polls
	return c, nil
}

func parseSetup(text string) (u setup, err error) {
	rest, released := strings.CutPrefix(strings.Replace(text, "bare:A/", "old:A/", 1), "old:")
	machines, witnesses, _ := strings.Cut(rest, "/")
	u.released = released
	u.machines = map[string][]int{"A": {machineA}, "B": {machineB}, "AB": {machineA, machineB}, "BA": {machineB, machineA}}[machines]
	if u.machines == nil || strings.Trim(witnesses, "1234567") != "" || len(witnesses) >= len(readQuorum) {
		return u, fmt.Errorf("%q is no setup", text)
	}
	for _, w := range witnesses {
		u.witnesses.add(int(w - '1'))
	}
	return u, nil
}

func mustParse(text string) config {
	c, err := parse(text)
	if err != nil {
		panic(err)
	}
	return c
}

func (c *config) hasRank(machine, rank int) bool {
	for i := range c.setups {
		if u := c.setups[i].machines; rank < len(u) && u[rank] == machine {
			return true
		}
	}
	return false
}

func (c *config) everFirst(machine int) bool  { return c.hasRank(machine, 0) }
func (c *config) everSecond(machine int) bool { return c.hasRank(machine, 1) }
func (c *config) uses(machine int) bool       { return c.everFirst(machine) || c.everSecond(machine) }

func (c *config) hasUnwitnessed() bool {
	return slices.ContainsFunc(c.setups, func(u setup) bool { return u.witnesses == 0 })
}
