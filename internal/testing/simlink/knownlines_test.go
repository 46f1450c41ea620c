package simlink

import (
	"testing"
	"time"

	"tidewater/internal/testing/links"
	"tidewater/internal/transport/link"
)

// These are expected to fail, as docs/known-issues.md says. Each also plays its case without the trigger.

// The thin line could carry all the replies in 0.4 s.
func TestKnownRepliesThatOverflowAThinDownlink(t *testing.T) {
	const owners = 40
	for seed := range uint64(3) {
		play := func(down float64) (answered int, dropped float64) {
			w := newWorld(t, "sites", seed, make([]links.NAT, 1+owners)...)
			w.lines.Machines[0].Down, w.lines.Machines[0].Buffer = down, 50*time.Millisecond
			w.startRest()
			w.run(20 * time.Second)
			planner, before := w.machines[0], w.network.Hosts[0].Line.Down
			for _, owner := range w.machines[1:] {
				owner.answer = make([]byte, 6000)
				planner.ask(owner)
			}
			w.run(deadline)
			came := w.network.Hosts[0].Line.Down.Plus(-1, before)
			return len(planner.answers), float64(came.Dropped) / float64(came.Packets)
		}
		if answered, dropped := play(100 * mbit); answered < owners || dropped > .05 {
			t.Errorf("seed %d: a fast line has %d answers, and drops %.2f of its packets", seed, answered, dropped)
		}
		answered, dropped := play(5 * mbit)
		if t.Logf("seed %d: a thin line has %d answers, and drops %.2f of its packets", seed, answered, dropped); answered == owners || dropped < .2 {
			t.Error("the line no longer overflows, so docs/known-issues.md should not say that it does")
		}
	}
}

// The wait depends on where each machine is in its round of dials, so this takes the mean of many worlds.
func TestKnownRestartBehindNATThatOthersMiss(t *testing.T) {
	const worlds = 30
	missedBy := func(router links.NAT) (mean time.Duration) {
		for seed := range uint64(worlds) {
			w := newWorld(t, "thin,lossless", seed, router, links.Cone, links.Open, links.Open, links.Open, links.Open)
			w.startRest()
			w.run(30 * time.Second)
			w.machines[1].sockets.Exit()
			w.machines[1] = nil
			w.run(10 * time.Second)
			planner, owner := w.machines[0], w.start(1, link.Limits{})
			mean += w.within(time.Minute, "the link is back", func() bool { planner.ask(owner); return isUp(planner, owner) }) / worlds
		}
		return mean
	}
	open, closed := missedBy(links.Open), missedBy(links.Cone)
	if t.Logf("open %v, behind NAT %v", open, closed); open > 1500*time.Millisecond || closed < 1500*time.Millisecond {
		t.Error("wanted only a member behind NAT to miss it for seconds, as docs/known-issues.md says")
	}
}

// Both members' datagrams are blocked. Where those pass, few asks are lost.
func TestKnownLostRelayThatCostsSecondsOfAsks(t *testing.T) {
	const asks = 100
	for seed := range uint64(3) {
		w := newWorld(t, "sites", seed, links.Cone, links.Symmetric, links.Open, links.Open, links.Open, links.Open)
		w.network.Hosts[0].DropsDatagrams, w.network.Hosts[1].DropsDatagrams = true, true
		w.startRest()
		w.run(30 * time.Second)
		planner, owner := w.machines[0], w.machines[1]
		unanswered := func() int {
			clear(planner.answers)
			for range asks {
				planner.ask(owner)
				w.run(100 * time.Millisecond)
			}
			w.run(deadline)
			return asks - planner.answers[owner.id]
		}
		before := unanswered()
		relay, relayed := planner.RelayOf(owner.id)
		if !relayed || before > 0 {
			t.Fatalf("seed %d: relayed is %v, and %d asks are lost with no fault", seed, relayed, before)
		}
		w.machines[relay] = nil
		w.network.Hosts[relay].PowerOff()
		after := unanswered()
		if t.Logf("seed %d: %d asks are lost", seed, after); after < 10 {
			t.Error("a lost relay costs under a second, so docs/known-issues.md should say so")
		}
	}
}
