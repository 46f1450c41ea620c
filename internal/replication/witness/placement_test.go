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
	if ids, _ := spread(candidates, ""); fmt.Sprint(ids) != "[4 5 8 9 10 11]" {
		t.Errorf("of four poor, four fair and four good lines it chose %v", ids)
	}
}
