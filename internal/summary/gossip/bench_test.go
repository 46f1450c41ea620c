package gossip

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/summary/manifest"
)

// BenchmarkColdFrame times a member of 1,000 taking a frame of 8 versions and 40
// notices, with its caches emptied first as other processes would have.
func BenchmarkColdFrame(b *testing.B) {
	const versions, notices = 8, 5
	n := newNetwork(b, 1000, 1)
	relay, victim, owners := n.nodes[0], n.nodes[1], n.nodes[2:]
	relay.start()
	victim.start()
	n.within(5*time.Minute, "meeting", func() bool { return victim.sees(relay) })
	victim.checker.assemble = manifest.Assemble
	victim.checker.verify = manifest.VerifyAfter
	next := func(a *node) item {
		a.dead = false
		a.write(20)
		a.dead = true
		a.started -= 10 * time.Second
		release, _ := a.pub.Tick(a.clock())
		m := release.Manifest
		it := item{kind: itemVersion, origin: a.id, head: m.AppendAfter(nil, headOf(victim.entry(a.id).Manifest)), delta: m.AppendSince(nil, victim.entry(a.id).Manifest), beat: m.FirstBeat()}
		return it
	}
	deliver := func(body []byte) {
		if err := victim.deliver(relay, body); err != nil {
			b.Fatal(err)
		}
	}
	for _, a := range owners {
		a.pub = a.publisher()
		a.pub.Start(1)
		deliver(relay.frameTo(victim, next(a)))
	}
	junk, before := make([]byte, 64<<20), victim.stats.Versions
	var spent []time.Duration
	for b.Loop() {
		var items []item
		for i, at := 0, 0; i < versions*(1+notices); i++ {
			at += 1 + n.rand.IntN(20)
			if a := owners[at]; i%(1+notices) == 0 {
				items = append(items, next(a))
			} else {
				items = append(items, item{kind: itemNotice, hops: maxHops, origin: a.id, version: a.pub.Version()})
			}
		}
		n.run(100 * time.Millisecond)
		body := relay.frameTo(victim, items...)
		for i := 0; i < len(junk); i += 64 {
			junk[i]++
		}
		start := time.Now()
		deliver(body)
		spent = append(spent, time.Since(start))
	}
	if taken := victim.stats.Versions - before; taken != uint64(versions*b.N) {
		b.Fatalf("%d versions were taken from %d frames", taken, b.N)
	}
	slices.Sort(spent)
	b.ReportMetric(float64(spent[b.N/2].Microseconds())/versions, "median-µs/version")
}
