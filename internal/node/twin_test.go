package node

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
)

func TestACopyExitsOnlyOnceTwoMembersKeepDecliningIt(t *testing.T) {
	members, began := rostertest.New(4, 1).Roster, time.Now()
	var refusals twinRefusals
	for _, step := range []struct {
		after  time.Duration
		by     wire.NodeID
		proves bool
	}{{0, 1, false}, {0, 2, false}, {twinLasts, 1, false}, {time.Hour, 1, false}, {time.Hour, 2, false}, {time.Hour + twinLasts, 2, false}, {time.Hour + twinLasts, 1, true}} {
		if refusals.prove(began.Add(step.after), step.by, members, 0) != step.proves {
			t.Errorf("not %+v", step)
		}
	}
}
