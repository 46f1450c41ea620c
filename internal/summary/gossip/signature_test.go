package gossip

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// The owner sends as many large versions as it may, all badly signed.
func TestAnOwnerThatSignsBadlySilencesOnlyItself(t *testing.T) {
	n := settled(t, 30, 1)
	n.expectErrors = true
	liar, honest := n.nodes[0], n.nodes[1:]
	last := liar.pub.Version()
	liar.cfg.Publisher = badSigner{liar.pub, map[*manifest.Manifest]*manifest.Manifest{}}
	var lie func()
	lie = func() {
		liar.write(200)
		liar.pub.Start(liar.incarnation)
		n.after(250*time.Millisecond, lie)
	}
	lie()
	n.throughout(2*manifest.Lease, "the others' leases hold", func() bool {
		return n.everyPair(func(planner, owner *node, e *view.Entry) bool { return owner == liar || e.Fresh(planner.clock()) })
	})
	var forged uint64
	for _, a := range honest {
		if forged += a.stats.Forged; a.stats.Throttled > 0 {
			t.Errorf("node %d dropped %d messages", a.id, a.stats.Throttled)
		}
		if held := a.entry(liar.id).Version; held > last {
			t.Errorf("node %d took the badly signed version %d", a.id, held)
		}
	}
	if forged == 0 {
		t.Error("no forgery was counted")
	}
}

// badSigner spoils the signature of each version.
type badSigner struct {
	*manifest.Publisher
	spoilt map[*manifest.Manifest]*manifest.Manifest
}

func (b badSigner) Tick(now clock.Instant) (manifest.Release, time.Duration) {
	release, wait := b.Publisher.Tick(now)
	if m := release.Manifest; b.spoilt[m] == nil {
		b.spoilt[m] = new(*m)
		b.spoilt[m].Head, _ = manifest.ReadAuthenticated(flipped(m.Bytes(), len(m.Bytes())-1))
	}
	release.Manifest = b.spoilt[release.Manifest]
	return release, wait
}

// Members of an earlier release may all hold and list a version whose signature is wrong.
func TestAVersionThatFailsItsCheckDoesNotHoldUpAStart(t *testing.T) {
	n := settled(t, 4, 1)
	n.expectErrors = true
	liar, victim := n.nodes[0], n.nodes[1]
	for _, a := range n.nodes {
		a.checker.verify = func(_ *manifest.Head, signed []byte, _ *roster.Member, _ roster.Digest) (*manifest.Head, error) {
			return manifest.ReadAuthenticated(signed)
		}
	}
	liar.cfg.Publisher = badSigner{liar.pub, map[*manifest.Manifest]*manifest.Manifest{}}
	liar.write(1)
	n.run(5 * time.Second)
	liar.dead = true
	victim.start()
	n.within(15*time.Second, "catching up", victim.Heard)
	if victim.stats.Forged == 0 {
		t.Error("the version was never offered")
	}
}
