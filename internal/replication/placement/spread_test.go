package placement

import (
	"fmt"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
)

func TestWitnessesOnGoodLinesArePreferred(t *testing.T) {
	var candidates []place
	for id := range wire.NodeID(12) {
		candidates = append(candidates, place{id: id, machine: fmt.Sprint(id), site: pledge.SiteOf(id), grade: wire.Poor - wire.Grade(id/4)})
	}
	if ids, _ := spread(candidates, place{}); fmt.Sprint(ids) != "[4 5 8 9 10 11]" {
		t.Errorf("of four poor, four fair and four good lines it chose %v", ids)
	}
}

func TestAMirrorKeepsFiveWitnessesWhereItCan(t *testing.T) {
	for sites, want := range map[wire.NodeID]string{3: "[2 4 6 8 12 14]", 4: "[2 6 8 12 14 18]"} {
		var candidates []place // two on each machine, and six in each site
		for id := range 6 * sites {
			candidates = append(candidates, place{id: id, machine: fmt.Sprint(id / 2), site: pledge.SiteOf(id / 6)})
		}
		if ids, _ := spread(candidates[1:], candidates[0]); fmt.Sprint(ids) != want {
			t.Errorf("in %d sites it chose %v, wanted %s", sites, ids, want)
		}
	}
}

func TestWitnessesAreSpreadOverMachines(t *testing.T) {
	var candidates []place
	for id := range wire.NodeID(24) {
		candidates = append(candidates, place{id: id + 1, machine: fmt.Sprint(id / 6), site: 1})
	}
	ids, _ := spread(candidates, place{machine: "0"})
	if got := fmt.Sprint(ids); got != "[1 7 8 13 14 19]" {
		t.Errorf("with six members on each machine, the first machine's owner chose %s", got)
	}
}

func TestASiteWithMostOfTheMembersMayHaveEveryWitness(t *testing.T) {
	var candidates []place
	for id := range wire.NodeID(12) {
		p := place{id: id, machine: fmt.Sprint(id), site: 1, central: true}
		if id > 8 {
			p.site, p.central = pledge.SiteOf(id), false
		}
		candidates = append(candidates, p)
	}
	if ids, cost := spread(candidates, place{}); cost != 0 || fmt.Sprint(ids) != "[0 1 2 3 4 5]" {
		t.Errorf("a few members with sites of their own drew the choice to %v, at a cost of %d", ids, cost)
	}
}
