// Juries checks closings and their lifts (journal/terms.md) in every order of steps, breadth first, so that each trace is a shortest one.
// No planner may rule out an acknowledged write. It exits with 1 unless the rules are safe, and each planted fault is not.
package main

import (
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"strings"
)

var (
	small    = model{name: "three jurors", witnesses: 3, quorum: 2, closers: 2, jurors: 3, assents: 2, carried: 2}
	four     = model{name: "four jurors", witnesses: 3, quorum: 2, closers: 2, jurors: 4, assents: 2, carried: 3}
	twoOld   = model{name: "six witnesses, two old folders", witnesses: 6, quorum: 4, closers: 5, jurors: 1, assents: 1, carried: 1, old: 2}
	withLiar = model{name: "six witnesses, a liar and an old folder", witnesses: 5, quorum: 3, closers: 4, jurors: 1, assents: 1, carried: 1, old: 1}
	stepped  = model{name: "a step of the roster", witnesses: 3, quorum: 2, closers: 2, jurors: 1, assents: 1, carried: 1, step: true}
	stepOld  = model{name: "a step, and an old folder", witnesses: 3, quorum: 2, closers: 3, jurors: 1, assents: 1, carried: 1, step: true, old: 1}

	safe = []model{small, four, twoOld, withLiar, stepped, stepOld}

	planted = []model{
		small.with("a closed witness gives a receipt"), small.with("a closing is not saved"), withLiar.with("receipts count for ever"),
		small.with("assents count for ever"), small.with("the bar is short"), small.with("a start has no bar"),
		withLiar.with("a merge passes on no closing"), withLiar.with("an owner passes on no closing"),
		stepped.with("a lift ignores the earlier roster"), stepped.with("a closing counts under any roster"),
		{name: withLiar.name, fault: "four closers are enough", witnesses: 5, quorum: 3, closers: 3, jurors: 1, assents: 1, carried: 1, old: 1},
		{name: four.name, fault: "one assent too few", witnesses: 3, quorum: 2, closers: 2, jurors: 4, assents: 1, carried: 3},
	}
)

func (m model) with(fault string) model {
	m.fault = fault
	return m
}

// search returns how many states it met, and a trace to a broken one, or nil.
func (m *model) search() (states int, trace []string) {
	type visit struct {
		from int32
		what string
	}
	seed := maphash.MakeSeed()
	queue, visits, seen := []state{{}}, []visit{{}}, map[uint64]bool{maphash.Comparable(seed, state{}): true}
	for at := 0; len(queue) > 0; at, queue = at+1, queue[1:] {
		if m.broken(&queue[0]) {
			for ; at > 0; at = int(visits[at].from) {
				trace = append(trace, visits[at].what)
			}
			slices.Reverse(trace)
			break
		}
		m.next(new(queue[0]), func(n state, what string) {
			if key := maphash.Comparable(seed, n); !seen[key] {
				seen[key], queue, visits = true, append(queue, n), append(visits, visit{int32(at), what})
			}
		})
	}
	return len(visits), trace
}

func main() {
	status := 0
	for _, m := range slices.Concat(planted, safe) {
		states, trace := m.search()
		if (trace != nil) != (m.fault != "") {
			status = 1
		}
		fmt.Printf("%s; fault %q: %d states, safe %v\n", m.name, m.fault, states, trace == nil)
		if trace != nil {
			fmt.Println("\t" + strings.Join(trace, "; "))
		}
	}
	os.Exit(status)
}
