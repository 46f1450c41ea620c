package witness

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
