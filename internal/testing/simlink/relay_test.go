package simlink

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/testing/links"
	"tidewater/internal/transport/link"
)

// Machines from firstClosed on cannot be dialled.
const firstClosed = 5

// eachMixedWorld plays a test in some alliances of which over half are behind routers, once they have settled.
func eachMixedWorld(t *testing.T, play func(w *world)) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, "profile,ashore,lossless", seed, append(make([]links.NAT, firstClosed), links.Cone, links.Symmetric, links.Cone, links.Symmetric, links.Firewall, links.Cone, links.Cone)...)
			w.Step(roster.Step{Action: roster.Move, Archive: "a0011", Addr: roster.NoAddr(rostertest.Public(w.Keys[11]))})
			w.startRest()
			w.within(10*time.Second, "all links are up", func() bool { return w.everyPair(isUp) })
			w.run(30*time.Second + time.Duration(seed)*170*time.Millisecond)
			play(w)
		})
	}
}

func TestMembersBehindRoutersTalkByDatagramEvenAfterALongSilence(t *testing.T) {
	eachMixedWorld(t, func(w *world) {
		for _, m := range w.machines {
			m.downs = 0
		}
		w.run(3 * time.Minute)
		w.everyPair(func(from, to *machine) bool { from.ask(to); return true })
		w.within(deadline, "all are answered", func() bool { return w.everyPair(func(from, to *machine) bool { return from.answers[to.id] == 1 }) })
		w.everyPair(func(from, to *machine) bool {
			if p := from.Path(to.id); p.OutboundOnly != (to.id >= firstClosed) || p.Relayed != (min(from.id, to.id) >= firstClosed) {
				w.Errorf("from %d to %d: %+v", from.id, to.id, p)
			}
			return true
		})
		talk := w.allTalk()
		for _, m := range w.machines {
			if s := m.Stats(); !talk || int(s.Exchanged) != len(w.machines)-1 || s.Chased > 0 || m.downs > 0 {
				w.Errorf("machine %d had %d breaks, and %+v", m.id, m.downs, s)
			}
		}
	})
}

func (w *world) busiestRelay() (busiest *machine) {
	for _, m := range w.machines {
		if m != nil && (busiest == nil || m.Stats().Carried > busiest.Stats().Carried) {
			busiest = m
		}
	}
	return busiest
}

func TestALostRelayIsReplacedWithinFiveSeconds(t *testing.T) {
	eachMixedWorld(t, func(w *world) {
		for _, how := range []string{"killed", "unplugged", "paused"} {
			relay := w.busiestRelay()
			switch w.machines[relay.id] = nil; how {
			case "killed":
				relay.sockets.Exit()
			case "unplugged":
				w.network.Hosts[relay.id].PowerOff()
			}
			took := w.within(5*time.Second, "a relay that was "+how+" is replaced", func() bool {
				return w.everyPair(func(from, to *machine) bool {
					through, relayed := from.RelayOf(to.id)
					return isUp(from, to) && (!relayed || through != relay.id)
				})
			})
			if w.Logf("%s: %v", how, took); !w.allTalk() {
				w.Fatalf("after a relay was %s, some links are dead", how)
			}
			if !w.everyPair(func(from, to *machine) bool { return from.Path(to.id).RTT >= w.lines.LeastDelay() }) {
				w.Errorf("after a relay was %s, a round trip is shorter than any can be", how)
			}
			w.run(10 * time.Second)
		}
	})
}

func TestIdleLinksAreBackWithinTenSecondsOfAChangeOfAddress(t *testing.T) {
	eachMixedWorld(t, func(w *world) {
		for _, moved := range []int{1, len(w.machines) - firstClosed} {
			for i := range moved {
				w.network.Hosts[firstClosed+i].Router.Renumber()
			}
			if w.run(9 * time.Second); !w.allTalk() {
				w.Fatalf("after %d addresses changed, some links are dead", moved)
			}
			w.run(10 * time.Second)
		}
	})
}

func TestTwoMembersThatAreCutApartUseARelayUntilTheCutHeals(t *testing.T) {
	eachMixedWorld(t, func(w *world) {
		a, b := w.machines[0], w.machines[1]
		w.network.Blocks = func(from, to int) bool { return from+to == 1 }
		a.Send(b.id, wire.ForGossip, []byte{0})
		w.within(20*time.Second, "the link is relayed", func() bool { return a.Path(b.id).Relayed && b.Path(a.id).Relayed })
		if !w.allTalk() {
			w.Fatal("some links are dead")
		}
		w.network.Blocks = nil
		w.within(15*time.Second, "the link is straight", func() bool { return isUp(a, b) && !a.Path(b.id).Relayed })
	})
}

// throughOne returns two machines behind routers, and the only one that they can dial.
func throughOne(t *testing.T, limits link.Limits) (w *world, a, b, relay *machine) {
	w = newWorld(t, "sites", 1, links.Open, links.Cone, links.Symmetric)
	relay = w.start(0, limits)
	w.startRest()
	w.run(15 * time.Second)
	return w, w.machines[1], w.machines[2], relay
}

func TestARelayKeepsToItsLimit(t *testing.T) {
	const limit = 1 * mbit
	w, a, b, relay := throughOne(t, link.Limits{RelayLimit: limit})
	long := bytes.Repeat([]byte("layer"), 400_000)
	a.Send(b.id, wire.ForLayer, long)
	b.answer = make([]byte, 20_000)
	took := w.within(2*time.Minute, "the message arrives", func() bool {
		a.ask(b)
		return len(b.inbox) > 0
	})
	if rate := float64(relay.sent("relay")) / took.Seconds(); rate > 1.15*limit || rate < limit/2 || !bytes.Equal(b.inbox[0], long) || relay.Stats().RelayRefused == 0 {
		t.Errorf("it relayed %.0f bytes a second, with %+v", rate, relay.Stats())
	}
}

func TestAMemberMayRelayNothing(t *testing.T) {
	_, a, b, relay := throughOne(t, link.Limits{RelayLimit: link.NoRelay})
	if isUp(a, b) || !isUp(a, relay) || relay.sent("relay") > 0 {
		t.Errorf("%+v, and %+v", a.Path(b.id), relay.Stats())
	}
}

func TestAPausedMemberMakesItsRelayHoldLittle(t *testing.T) {
	w, a, b, relay := throughOne(t, link.Limits{})
	b.pausedUntil = w.now + 3*time.Second
	a.Send(b.id, wire.ForLayer, make([]byte, 3<<20))
	a.ask(relay)
	if w.run(3 * time.Second); relay.sent("relay")+int(relay.Stats().QueuedBytes) > 200<<10 || a.answers[relay.id] != 1 {
		t.Errorf("%+v", relay.Stats())
	}
	w.within(time.Minute, "the message arrives", func() bool { return len(b.inbox) > 0 })
}
