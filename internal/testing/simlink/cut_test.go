package simlink

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/links"
)

func TestTwoSitesThatAreCutApartMeetAtADistantMember(t *testing.T) {
	const site = 6
	for seed := range uint64(4) {
		w := newWorld(t, "near", seed, make([]links.NAT, 2*site+1)...)
		w.lines.Machines[2*site].Access = 150 * time.Millisecond
		w.startRest()
		w.run(20 * time.Second)
		w.network.Blocks = func(from, to int) bool { return from/site+to/site == 1 }
		w.within(30*time.Second, "all talk", w.allTalk)
	}
}

func TestTwoMembersThatAreCutApartLeaveALostRelayWithinFiveSeconds(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(t, "profile,ashore,lossless", seed, make([]links.NAT, 8)...)
		w.startRest()
		w.run(20 * time.Second)
		a, b := w.machines[0], w.machines[1]
		w.network.Blocks = func(from, to int) bool { return from+to == 1 }
		a.Send(b.id, wire.ForGossip, []byte{0})
		for _, how := range []string{"killed", "unplugged", "paused", "killed"} {
			w.run(30*time.Second + time.Duration(seed)*700*time.Millisecond)
			lost, relayed := a.RelayOf(b.id)
			if !relayed {
				t.Fatalf("seed %d: the link is %+v", seed, a.Path(b.id))
			}
			switch how {
			case "killed":
				w.machines[lost].sockets.Exit()
			case "unplugged":
				w.network.Hosts[lost].PowerOff()
			}
			w.machines[lost] = nil
			w.within(5*time.Second, "a relay that was "+how+" is replaced", func() bool {
				through, relayed := a.RelayOf(b.id)
				return relayed && through != lost && isUp(b, a)
			})
		}
	}
}

func TestTwoServersThatAreCutApartUseRelaysUntilTheCutHeals(t *testing.T) {
	t.Parallel()
	f, _ := busyFarm(t)
	for _, p := range f.tenants { // the farm leaves out most links that do not reach server 0
		for _, other := range f.tenants {
			if p.server == 1 {
				p.Connect(other.Self())
			}
		}
	}
	f.watch(2 * step)
	f.network.Blocks = func(from, to int) bool { return from+to == 1 }
	f.watch(4 * step)
	if got := f.watch(step); got.answered < 0.99 || got.down > 0 {
		t.Error("during the cut:", got)
	}
	f.network.Blocks = nil
	f.watch(4 * step)
	for _, p := range f.tenants {
		if s := p.Stats(); s.Relayed > 0 {
			t.Fatalf("after the cut, %d links of a machine are relayed", s.Relayed)
		}
	}
}
