package link

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

// The roster is what a `steward remove` leaves if it is cut short. The mirror is not told, as its host's operator can arrange.
func TestTheMirrorOfARemovedHostReachesNoMember(t *testing.T) {
	for _, hosted := range []bool{false, true} {
		w := newWorld(t, 3, 1)
		key := w.MirrorKey("a0001", 0)
		step := roster.Step{Action: roster.SetMirror, Archive: "a0001", Key: rostertest.Public(key)}
		if step.Addr = roster.HostedAddr(step.Key, rostertest.Public(w.Keys[2])); hosted {
			w.Step(step)
		}
		step.Addr, w.Keys = addrOf(3), append(w.Keys, key)
		w.Step(step)
		member, mirror := w.start(0), w.start(3)
		mirror.cfg.CatchUp = func([]byte) error { return nil }
		mirror.Send(0, wire.ForGossip, nil)
		member.next()

		if err := member.cfg.CatchUp(w.Step(roster.Step{Action: roster.Remove, Archive: "a0002"})); err != nil {
			t.Fatal(err)
		}
		for range 3 { // by the old link, and by new ones
			mirror.Send(0, wire.ForGossip, nil)
			w.run(time.Minute)
		}
		if heard := len(member.inbox) > 0; heard == hosted {
			t.Errorf("hosted is %v, and %d messages came", hosted, len(member.inbox))
		}
	}
}
