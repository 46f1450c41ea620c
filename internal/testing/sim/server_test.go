package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

// serverAndOne starts an alliance whose members share a host, but for the last. The second has a record.
func serverAndOne(t *testing.T, members int) (w *World, far *Node) {
	addrs := make([]string, members)
	for i := range addrs {
		addrs[i] = fmt.Sprintf("host%d.invalid:%d", i/(members-1), 7000+i)
	}
	w = allianceAt(t, addrs)
	return w, w.Nodes[members-1]
}

// withOneAddress starts an alliance in which only the last member has an address. The second has a record.
func withOneAddress(t *testing.T, members int) (w *World, hub *Node) {
	addrs := make([]string, members)
	for i := range addrs {
		addrs[i] = roster.NoAddr(fmt.Appendf(nil, "%08d", i))
	}
	addrs[members-1] = "hub.invalid:7000"
	w = allianceAt(t, addrs)
	return w, w.Nodes[members-1]
}

func allianceAt(t *testing.T, addrs []string) *World {
	w := New(1, len(addrs))
	w.alliance, w.Nodes = rostertest.NewAt(addrs, 1), nil
	for range addrs {
		w.addNode()
	}
	for _, n := range w.Nodes {
		n.Start()
	}
	w.AwaitReady(time.Minute)
	w.Nodes[1].Write(putWith("r", "colour", "red"))
	w.Advance(20 * time.Second)
	t.Cleanup(func() {
		if err := w.Err(); err != nil {
			t.Error(err)
		}
	})
	return w
}

// searchesStayComplete searches all archives but one for 40 s.
func searchesStayComplete(t *testing.T, w *World, but *Node) {
	for i := range 40 {
		req := Ask("nest", nil, 0)
		req.Archives.Except = []string{but.Archive}
		s := w.Nodes[0].Search(req, nil)
		if w.Advance(time.Second); len(s.Hits) != 1 || len(s.Coverage.Missing) > 0 || s.Coverage.RosterInDoubt {
			t.Fatalf("after %d s: %v", i, s)
		}
	}
}

func TestOneFastClockElsewhereSilencesNoMemberOfAServer(t *testing.T) {
	w, far := serverAndOne(t, 6)
	far.Skew = 2 * time.Minute
	w.Advance(3 * time.Second)
	w.Nodes[2].Stop()
	searchesStayComplete(t, w, far)
}

func TestAServersMembersSearchEachOtherOnceTheOnlyOtherHasStopped(t *testing.T) {
	w, far := serverAndOne(t, 5)
	far.Stop()
	searchesStayComplete(t, w, far)
}

// One host's address may be that of several machines, so either some or all of its members stand still.
func TestAServerWhoseClocksStoodStillRulesNoWriterOut(t *testing.T) {
	standStill(t, serverAndOne, map[int]int{1: 2, 2: 6})
}

func TestMembersWithNoAddressWhoseClocksStoodStillRuleNoWriterOut(t *testing.T) {
	standStill(t, withOneAddress, map[int]int{1: 2, 2: 6})
}

// standStill freezes the first members, while another writes.
func standStill(t *testing.T, start func(*testing.T, int) (*World, *Node), writerByFrozen map[int]int) {
	const stood = time.Minute
	for frozen, writer := range writerByFrozen {
		w, _ := start(t, 7)
		w.Cut(w.Nodes[frozen:], w.Nodes[:frozen])
		for _, n := range w.Nodes[:frozen] {
			n.Pause()
		}
		w.Nodes[writer].Write(putDated("new", "heron", nil, fmt.Sprintf(`"datetime":%q`, timeOf(1))))
		w.Advance(stood)
		w.Heal()
		for _, n := range w.Nodes[:frozen] {
			n.process.started, n.Skew = n.process.started+stood, -stood
			n.Resume()
		}
		s := w.Nodes[0].Search(Ask("heron", nil, 0), nil)
		if w.Advance(time.Second); len(s.Hits) == 0 && !s.lacks(w.Nodes[writer].Archive) {
			t.Errorf("with %d frozen: %v", frozen, s)
		}
	}
}

// This is expected to fail, as docs/known-issues.md says.
func TestKnownLastMemberElsewhereIsMissingOnceItStops(t *testing.T) {
	w, far := serverAndOne(t, 5)
	far.Stop()
	w.Advance(5 * time.Second)
	if s := findNests(w.Nodes[0], false); !s.lacks(far.Archive) {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected: a member that cannot match is missing")
}

func TestKnownFastClockAtTheOnlyAddressGetsSearchesRefused(t *testing.T) {
	w, hub := withOneAddress(t, 5)
	hub.Skew = time.Hour
	s := w.Nodes[0].Search(Ask("nest", nil, 0), nil)
	if w.Advance(time.Second); len(s.Coverage.Missing) == 0 && !s.Coverage.RosterInDoubt {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected:", s)
}
