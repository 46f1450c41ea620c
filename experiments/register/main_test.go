package main

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheRulesHold(t *testing.T) {
	for _, text := range quick {
		c := mustParse(text)
		if r := c.check(1e6, time.Hour); !r.complete {
			t.Errorf("%s: broke %q, after %d states: %q", text, r.broke, r.states, r.trace)
		}
	}
}

// shortestTraces reads what `go run . -set planted` has printed.
func shortestTraces(t *testing.T) map[string][]string {
	text, err := os.ReadFile("results/planted.txt")
	if err != nil {
		t.Fatal(err)
	}
	traces := map[string][]string{}
	for pair := range slices.Chunk(strings.Split(strings.TrimSpace(string(text)), "\n"), 2) {
		name, _, _ := strings.Cut(pair[0], ": breaks")
		traces[name] = strings.Split(strings.TrimSpace(pair[len(pair)-1]), "; ")
	}
	return traces
}

// Finding the traces takes minutes, so the test replays them.
func TestEveryPlantedFaultBreaksAPromiseThatHoldsWithoutIt(t *testing.T) {
	traces := shortestTraces(t)
	for _, p := range planted {
		c, trace := p.config(), traces[p.name]
		if trace == nil || c.replay(trace) == 0 {
			t.Errorf("%s: its trace breaks nothing. Run: go run . -set planted > results/planted.txt", p.name)
			continue
		}
		if c.fault, c.want = none, 0; p.fault != none && c.replay(trace) != 0 {
			t.Errorf("%s: its trace breaks a promise without the fault too", p.name)
		}
	}
}

func TestEveryFaultIsPlanted(t *testing.T) {
	for f := none + 1; f < faultCount; f++ {
		if !slices.ContainsFunc(planted, func(p plant) bool { return p.fault == f }) {
			t.Errorf("fault %d has no case", f)
		}
	}
}

func TestTheSearchFindsAShortestTrace(t *testing.T) {
	p := planted[slices.IndexFunc(planted, func(p plant) bool { return p.fault == adoptsOwnLog })]
	c := p.config()
	if r := c.check(1e6, time.Hour); r.broke != p.want || len(r.trace) != len(shortestTraces(t)[p.name]) {
		t.Errorf("broke %q by %q", r.broke, r.trace)
	}
}

func TestAlliancesOfUpToSixLoseNoAvailability(t *testing.T) {
	for _, r := range availabilityRows() {
		for r.members = 1; r.members <= 6; r.members++ {
			if today, register := r.spare(r.done); register < today {
				t.Errorf("%d members, %s: %d witnesses may be off, and %d today", r.members, r.name, register, today)
			}
		}
	}
}

func TestEitherMachineGoesOnAloneAmongThreeOrMore(t *testing.T) {
	for members := 3; members <= largeAlliance; members++ {
		for _, away := range []string{"A", "B"} {
			u := situation{members: members, machines: "AB", away: away, inDoubt: true}
			if does := u.register(); !does.reads || !does.writes {
				t.Errorf("%d members, %s away: %+v", members, away, does)
			}
		}
	}
}
