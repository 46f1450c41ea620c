package gossip

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/record"
)

// sharing founds an alliance whose first members run on one machine.
func sharing(t *testing.T, shared, size int) *network {
	addrs := make([]string, size)
	for i := range addrs {
		addrs[i] = fmt.Sprintf("m%d.invalid:%d", max(i, shared-1), 7000+i)
	}
	n := newNetwork(t, 1, 1)
	n.alliance, n.nodes = rostertest.NewAt(addrs, 1), nil
	for range size {
		n.add()
	}
	return n
}

func TestMembersOnOneMachineDoNotConfirmItsClock(t *testing.T) {
	for shared, size := range map[int]int{2: 3, 3: 5, 15: 16} {
		n := sharing(t, shared, size)
		for _, a := range n.nodes[:shared] {
			a.skew = time.Hour
			a.start()
		}
		n.throughout(5*time.Second, "the time is unconfirmed", func() bool { return !n.nodes[0].Today(n.nodes[0].clock()).Confirmed })
		for _, a := range n.nodes[shared:] {
			a.start()
		}
		n.run(5 * time.Second)
		now := record.Time(epoch + n.now.Microseconds())
		for _, a := range n.nodes {
			if today := a.Today(a.clock()); !today.Confirmed || today.Earliest > now+1e6 || today.Earliest < now-1e6 || today.Latest < now {
				t.Errorf("with %d of %d on one machine, member %d has %+v at %v", shared, size, a.id, today, now)
			}
		}
	}
}

func TestAnAllianceOnOneMachineHearsNoClockElsewhere(t *testing.T) {
	for shared := 2; shared <= 3; shared++ {
		n := sharing(t, shared, 3)
		n.startAll()
		n.run(5 * time.Second)
		if today := n.nodes[0].Today(n.nodes[0].clock()); !today.Confirmed || today.Elsewhere != (shared < 3) {
			t.Errorf("with %d of 3 on one machine: %+v", shared, today)
		}
	}
}

func TestAFastClockIsConfirmedNoFurtherThanTheTrueTime(t *testing.T) {
	for _, skew := range []time.Duration{100 * time.Millisecond, 8 * time.Second} {
		n := sharing(t, 1, 5)
		fast := n.nodes[0]
		fast.skew = skew
		n.startAll()
		n.run(5 * time.Second)
		if today, now := fast.Today(fast.clock()), record.Time(epoch+n.now.Microseconds()); !today.Confirmed || today.Earliest > now || today.Earliest < now-1e4 {
			t.Errorf("a clock that is %v fast has %+v at %v", skew, today, now)
		}
	}
}

// This is expected to fail. An archive whose embargo ends before Latest is missing until it can end that.
func TestKnownWrongClockThatSpeaksForAllWithNoAddress(t *testing.T) {
	for _, wrong := range []int{0, 4} {
		addrs := []string{4: "hub.invalid:7000"}
		for i := range 4 {
			addrs[i] = roster.NoAddr(fmt.Appendf(nil, "%08d", i))
		}
		n := newNetwork(t, 1, 1)
		n.alliance, n.nodes = rostertest.NewAt(addrs, 1), nil
		for range addrs {
			n.add()
		}
		n.nodes[wrong].skew = time.Hour
		n.nodes[0].start()
		n.nodes[4].start()
		n.run(5 * time.Second)
		for _, a := range n.nodes[1:4] {
			a.start()
		}
		n.run(5 * time.Second)
		sound := n.nodes[4-wrong]
		if today, now := sound.Today(sound.clock()), record.Time(epoch+n.now.Microseconds()); today.Latest < now+60e6 {
			t.Fatalf("member %d has %+v at %v, so this known bug no longer shows: take it out of docs/known-issues.md", sound.id, today, now)
		}
	}
	t.Log("fails as expected")
}
