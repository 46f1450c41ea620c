package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/netsim"
)

// These are expected to fail, as docs/known-issues.md says. Each also plays its case without the trigger.

const mbit = 1e6 / 8

// eachSeed plays a case in three histories.
func eachSeed(t *testing.T, play func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { play(t, seed) })
	}
}

// onLines starts an alliance over packets, on lines that change has altered, and lets it settle.
// Only the first member has a record, with the word "gauge", and may have a mirror.
func onLines(t *testing.T, seed uint64, members int, mirrored bool, change func([]links.Machine)) *World {
	t.Helper()
	w := New(seed, members)
	lines := must(links.Parse("sites")).World(seed, w.rng.Perm(internetMembers))
	change(lines.Machines)
	w.internet = &internet{Network: netsim.New(lines, func(int) netsim.Timeline { return timeline{w, nil} }), lines: lines}
	w.refound(func(i int) bool { return mirrored && i == 0 })
	for _, machine := range w.Machines() {
		machine.Start()
	}
	if !w.AwaitReady(time.Minute) {
		t.Fatal("the alliance is not ready:", w.Err())
	}
	w.Advance(20 * time.Second)
	first := w.Nodes[0].Write(Put("first", "gauge", nil, 0))
	if w.Advance(15 * time.Second); first.acked == never {
		t.Fatal("the first write is not acknowledged:", first.Err, w.Err())
	}
	return w
}

// served is the shares of searches that were complete, and of writes that were acknowledged.
type served struct{ searches, writes float64 }

// serve has the second member search for a word five times a second. Each time it also calls write.
func serve(t *testing.T, w *World, word string, d time.Duration, write func() *Write) (got served) {
	t.Helper()
	var searches []*Search
	var writes []*Write
	for end := w.now + d; w.now < end && w.Err() == nil; w.Advance(200 * time.Millisecond) {
		searches, writes = append(searches, w.Nodes[1].Search(Ask(word, nil, 0), nil)), append(writes, write())
	}
	if w.Advance(10 * time.Second); w.Err() != nil {
		t.Fatal(w.Err())
	}
	for _, s := range searches {
		if s.Done && s.Coverage.Status == coverage.Complete {
			got.searches++
		}
	}
	for _, write := range writes {
		if write.acked != never {
			got.writes++
		}
	}
	return served{got.searches / float64(len(searches)), got.writes / float64(len(writes))}
}

// wordy returns a new record with that many random words.
func (w *World) wordy(words int) store.Op {
	var text []byte
	for range words {
		text = fmt.Appendf(text, "%x ", w.rng.Uint64())
	}
	serial := int(w.now / time.Millisecond)
	return Put(fmt.Sprint("r", serial), string(text), nil, serial)
}

// Each write goes to the machine that leads.
func TestKnownThinUplinkThatAFewWritesFill(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		play := func(up float64) served {
			w := onLines(t, seed, 8, true, func(m []links.Machine) { m[0].Up, m[0].Buffer = up, 600*time.Millisecond })
			return serve(t, w, "gauge", 15*time.Second, func() *Write {
				leader := w.Nodes[0]
				if leader.Mirror.process.reign() != 0 {
					leader = leader.Mirror
				}
				return leader.Write(w.wordy(60))
			})
		}
		fast, thin := play(20*mbit), play(.25*mbit)
		if t.Logf("fast %+v, thin %+v", fast, thin); fast.writes < .95 || thin.writes > .8 {
			t.Error("wanted writes to fail on the thin line alone, as docs/known-issues.md says")
		}
	})
}

func TestKnownNodeWithNoTCPThatKeepsTheLead(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		outage := func(fault func(*Node)) time.Duration {
			w := onLines(t, seed, 8, true, func([]links.Machine) {})
			n, began := w.Nodes[0], w.now
			for fault(n); w.now < began+time.Minute && w.Err() == nil; w.Advance(200 * time.Millisecond) {
				write := n.Mirror.Write(w.wordy(1))
				if w.Await(time.Minute, func() bool { return write.Done }); write.acked != never {
					return w.now - began
				}
			}
			t.Fatal("the mirror takes no write:", w.Err())
			return 0
		}
		crashed := outage((*Node).Crash)
		blocked := outage(func(n *Node) { n.world.internet.Hosts[n.number()].DropsSegments, n.jam.noStreams = true, true })
		if t.Logf("crashed %v, blocked %v", crashed, blocked); crashed > 7*time.Second || blocked < 7*time.Second {
			t.Error("wanted writes to stop for over 7 s only without TCP, as docs/known-issues.md says")
		}
	})
}

// This shows the traffic. It takes more members for that to last long enough to spoil searches.
func TestKnownFiltersThatFillThinLinesAfterARestart(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := onLines(t, seed, 5, false, func(m []links.Machine) {
			for i := range m {
				m[i].Up, m[i].Buffer = mbit, 260*time.Millisecond
			}
		})
		for i := range 10 * len(w.Nodes) {
			w.Nodes[i%len(w.Nodes)].Write(w.wordy(1000))
			w.Advance(20 * time.Millisecond)
		}
		sent := func() (bytes float64) {
			for _, n := range w.Nodes {
				for _, s := range n.process.sockets.Links.Stats().Sent {
					if s.Purpose == "layer" {
						bytes += float64(s.Bytes)
					}
				}
			}
			return bytes / float64(len(w.Nodes))
		}
		share := func() float64 {
			before := sent()
			w.Advance(10 * time.Second)
			return (sent() - before) / (10 * mbit)
		}
		w.Advance(3 * time.Minute)
		idle := share()
		for _, step := range []func(*Node){(*Node).Stop, (*Node).Start} {
			for _, n := range w.Nodes {
				step(n)
			}
		}
		restarted := share()
		if t.Logf("idle %.2f, restarted %.2f", idle, restarted); idle > .05 || restarted < .25 || w.Err() != nil {
			t.Error("wanted filters to take over a quarter of the uplinks only after the restart, as docs/known-issues.md says:", w.Err())
		}
	})
}
