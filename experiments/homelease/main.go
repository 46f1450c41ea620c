// Homelease checks the rules of witness.HomeLease in every order of steps, breadth first, so that each trace is a shortest one.
// No process may acknowledge a delete while another has a home lease. It exits with 1 unless the rules are safe, and each planted fault is not.
package main

import (
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"strings"
)

// A budget is: stops, rollbacks, vouches, changes of witnesses, resets of them.
var safe = []model{
	{witnesses: 1, settings: true, budget: budget{2, 1, 0, 0, 0}},
	{witnesses: 1, settings: true, physical: true, budget: budget{2, 1, 0, 0, 0}},
	{witnesses: 2, settings: true, physical: true, budget: budget{1, 1, 0, 1, 0}},
	{witnesses: 2, physical: true, budget: budget{2, 1, 0, 0, 0}},
	{witnesses: 3, physical: true, budget: budget{1, 1, 0, 0, 0}},
	{witnesses: 3, physical: true, budget: budget{0, 1, 1, 1, 0}},
	{witnesses: 4, physical: true, budget: budget{0, 1, 0, 0, 0}},
	{witnesses: 2, physical: true, budget: budget{1, 1, 2, 0, 0}},
	{witnesses: 2, physical: true, budget: budget{1, 1, 1, 1, 0}},
	{witnesses: 2, physical: true, budget: budget{1, 0, 2, 0, 1}},
	{witnesses: 2, mixed: true, budget: budget{1, 1, 0, 0, 0}},
	{witnesses: 2, mixed: true, earlier: 1, physical: true, budget: budget{1, 1, 0, 1, 0}},
	{witnesses: 3, mixed: true, earlier: 1, budget: budget{0, 1, 0, 1, 0}},
	{witnesses: 2, physical: true, budget: budget{2, 0, 1, 0, 0}},
}

var planted = []model{
	{witnesses: 1, fault: noHold},
	{witnesses: 1, fault: rebootIsProof},
	{witnesses: 1, budget: budget{stops: 1}, fault: debtInMemory},
	{witnesses: 1, physical: true, budget: budget{stops: 1, rollbacks: 1}, fault: debtNotInClaim},
	{witnesses: 2, budget: budget{vouches: 1}, fault: paysAtOnce},
	{witnesses: 2, budget: budget{stops: 1, vouches: 1}, fault: vouchIsProof},
	{witnesses: 2, budget: budget{stops: 1, vouches: 1, changes: 1}, fault: forgetsUnheard},
	{witnesses: 1, budget: budget{vouches: 1, resets: 1}, fault: resetIsProof},
	{witnesses: 2, budget: budget{vouches: 1}, fault: vouchGivesLease},
	{witnesses: 2, budget: budget{stops: 1, vouches: 1}, fault: vouchSettles},
	{witnesses: 1, mixed: true, fault: earlierClaims},
	{witnesses: 1, mixed: true, earlier: 1, fault: earlierGrants},
}

// search returns the number of states, which it tells apart by 64-bit hashes, and the trace of the first that is broken, if any is.
func (c *model) search() (states int, trace []string) {
	type visit struct {
		parent int32
		by     step
	}
	first, seed := c.first(), maphash.MakeSeed()
	seen, visits := map[uint64]bool{maphash.Comparable(seed, first): true}, []visit{{}}
	for level, at := []state{first}, 0; len(level) > 0; {
		var following []state
		for i := range level {
			if c.broken(&level[i]) {
				for ; at > 0; at = int(visits[at].parent) {
					by := visits[at].by
					trace = append(trace, strings.TrimSuffix(fmt.Sprintf("%c %s %d", 'A'+by.who, by.what, by.arg), " -1"))
				}
				slices.Reverse(trace)
				return len(seen), trace
			}
			c.next(&level[i], func(s *state, by step) {
				if hash := maphash.Comparable(seed, *s); !seen[hash] {
					seen[hash], following, visits = true, append(following, *s), append(visits, visit{int32(at), by})
				}
			})
			at++
		}
		level = following
	}
	return len(seen), nil
}

func main() {
	code := 0
	for _, c := range slices.Concat(planted, safe) {
		states, trace := c.search()
		fmt.Printf("%+v: %d states\n", c, states)
		if trace != nil {
			fmt.Println("    broken by:", strings.Join(trace, "; "))
		}
		if (trace != nil) != (c.fault != "") {
			fmt.Println("    UNEXPECTED")
			code = 1
		}
	}
	os.Exit(code)
}
