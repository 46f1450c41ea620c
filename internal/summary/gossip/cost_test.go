package gossip

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/summary/manifest"
)

var allRSA = flag.Bool("rsa", false, "give every node an RSA key, and not every second one")

var size = flag.Int("nodes", 100, "the size of the alliance whose costs are measured")

// cost is what a stretch of time cost each running node, per second.
type cost struct {
	messages, ticks, bytes float64 // means; messages and bytes are those received
	layerMessages          float64 // the keeper's share of the messages
	peakBytes              float64 // of the busiest node, in either direction
	versions, signatures   float64
	replayed, pulls        float64
}

func (n *network) measure(d time.Duration, what string) (c cost) {
	running := n.running()
	before := make([]Stats, len(running))
	for i, a := range running {
		before[i], a.ticks = a.Stats(), 0
	}
	n.run(d)
	each := d.Seconds() * float64(len(running))
	for i, a := range running {
		s, b := a.Stats(), before[i]
		received := s.BytesReceived - b.BytesReceived + s.Kept.BytesReceived - b.Kept.BytesReceived
		sent := s.BytesSent - b.BytesSent + s.Kept.BytesSent - b.Kept.BytesSent
		c.messages += float64(s.MessagesReceived-b.MessagesReceived+s.Kept.MessagesReceived-b.Kept.MessagesReceived) / each
		c.layerMessages += float64(s.Kept.MessagesReceived-b.Kept.MessagesReceived) / each
		c.ticks += float64(a.ticks) / each
		c.bytes += float64(received) / each
		c.peakBytes = max(c.peakBytes, float64(max(sent, received))/d.Seconds())
		c.versions += float64(s.Versions-b.Versions) / each
		c.signatures += float64(s.Signatures-b.Signatures) / each
		c.replayed += float64(s.Replayed-b.Replayed) / each
		c.pulls += float64(s.Pulls-b.Pulls) / each
	}
	n.t.Logf("%s: %.1f messages (%.1f for layers), %.1f ticks, %.1f KB (busiest %.1f), %.1f versions, %.1f signatures, %.1f duplicates, %.1f pulls",
		what, c.messages, c.layerMessages, c.ticks, c.bytes/1000, c.peakBytes/1000, c.versions, c.signatures, c.replayed, c.pulls)
	return c
}

// delays has each owner write a word, one every gap, and returns the 99th
// percentile of the time until a running node holds a version that covers it.
func (n *network) delays(owners []*node, gap time.Duration, what string) time.Duration {
	type news struct {
		owner *node
		after manifest.Version
		at    time.Duration
	}
	awaited := make([][]news, len(n.nodes))
	var delays []time.Duration
	n.observe = func(a *node) {
		awaited[a.id] = slices.DeleteFunc(awaited[a.id], func(w news) bool {
			arrived := a.origins[w.owner.id].chain.Version > w.after
			if arrived {
				delays = append(delays, n.now-w.at)
			}
			return arrived
		})
	}
	running := n.running()
	for _, owner := range owners {
		for _, a := range running {
			if a != owner {
				awaited[a.id] = append(awaited[a.id], news{owner, owner.pub.Version(), n.now})
			}
		}
		owner.write(1)
		n.run(gap)
	}
	n.within(20*time.Second, what, func() bool { return len(delays) == len(owners)*(len(running)-1) })
	n.observe = nil
	slices.Sort(delays)
	at := func(share float64) time.Duration {
		return delays[int(math.Ceil(share*float64(len(delays))))-1].Round(time.Millisecond)
	}
	n.t.Logf("%s: p50 %v, p99 %v, max %v", what, at(0.5), at(0.99), at(1))
	return at(0.99)
}

// keepWriting makes one of the owners write every gap, in turn, until stop is called.
func (n *network) keepWriting(owners []*node, gap time.Duration, words int) (stop func()) {
	stopped := false
	var write func(i int)
	write = func(i int) {
		if a := owners[i%len(owners)]; !stopped && !a.dead && !a.paused {
			a.write(words)
		}
		if !stopped {
			n.after(gap, func() { write(i + 1) })
		}
	}
	write(0)
	return func() { stopped = true }
}

func atMost[T float64 | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got > limit {
		t.Errorf("%s: %v, over the limit of %v", what, got, limit)
	}
}

// TestCosts takes one alliance, with round trips of 200 ms, through each load.
// The limits on bytes are those for 1,000 nodes, in proportion.
func TestCosts(t *testing.T) {
	n := newNetwork(t, *size, 1)
	n.delay, n.keptBytes = 100*time.Millisecond, 0
	share := float64(*size) / 1000
	for _, a := range n.nodes {
		n.after(time.Duration(n.rand.Int64N(int64(5*time.Second))), a.start)
	}
	n.run(5 * time.Second)
	t.Logf("converged %v after the last start", n.within(20*time.Second, "a cold start", n.converged))
	n.run(45 * time.Second)
	quiet, others := n.nodes[:*size/5], n.nodes[*size/5:]
	sample := func(i int) []*node { return quiet[i*len(quiet)/5 : (i+1)*len(quiet)/5] }

	idle := n.measure(15*time.Second, "idle")
	atMost(t, "wake-ups when idle", idle.messages+idle.ticks, 10)
	atMost(t, "delay when idle", n.delays(sample(0), 500*time.Millisecond, "quiet owner, idle network"), 2*time.Second)

	stop := n.keepWriting(others, time.Duration(float64(100*time.Millisecond)/share), 20)
	n.run(5 * time.Second)
	some := n.measure(15*time.Second, "600 versions a minute")
	atMost(t, "bytes at 600 versions a minute", some.bytes, 32_000*share+500)
	atMost(t, "delay", n.delays(sample(1), 300*time.Millisecond, "quiet owner, 600 versions a minute"), 2*time.Second)
	stop()

	// Every 8 s: about 110 versions a second of 500 bytes, as with 1,000 nodes at their pace of 9 s.
	stop = n.keepWriting(others, 8*time.Second/time.Duration(len(others)), 50)
	n.run(20 * time.Second)
	all := n.measure(16*time.Second, "every node writing")
	atMost(t, "bytes with every node writing", all.bytes, 150_000*share)
	atMost(t, "messages with every node writing", all.messages, 22)
	atMost(t, "signatures for each version", all.signatures/all.versions, 1.01)
	atMost(t, "delay", n.delays(sample(2), 500*time.Millisecond, "quiet owner, every node writing"), 2*time.Second)
	atMost(t, "delay", n.delays(others[:len(quiet)/5], 400*time.Millisecond, "busy owner, every node writing"), 12*time.Second)

	for _, a := range others[:*size/50] {
		a.paused = true
	}
	atMost(t, "delay", n.delays(sample(3), 50*time.Millisecond, "quiet owner, 2% just paused"), 2*time.Second)
	n.run(10 * time.Second)
	atMost(t, "delay", n.delays(sample(4), 500*time.Millisecond, "quiet owner, 2% long paused"), 2*time.Second)
	stopQuiet := n.keepWriting(quiet, 40*time.Second/time.Duration(len(quiet)), 20)
	mixed := n.measure(10*time.Second, "every node writing, a fifth seldom")
	atMost(t, "frames with the quiet writing too", mixed.messages-mixed.layerMessages, 18)
	atMost(t, "messages with the quiet writing too", mixed.messages, 22)
	atMost(t, "bytes with the quiet writing too", mixed.bytes, 150_000*share)
	stopQuiet()
	stop()

	for _, a := range others[:*size/10] {
		a.paused = true
	}
	n.throughout(manifest.Lease+5*time.Second, "every lease holds with 10% paused", n.fresh)

	a := quiet[0]
	a.start()
	t.Logf("a restarted node had heard after %v", n.within(3*time.Second, "a restart", a.Heard))
}
