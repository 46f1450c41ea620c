package gossip

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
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
		a.checker.verify = func(signed []byte, _ *roster.Member, _ roster.Digest) (*manifest.Head, error) {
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

// An earlier release sends lists of followers in subscriptions, and of MACs with versions.
func TestTheListsOfAnEarlierReleaseAreSkipped(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	frame := func(it item) []byte {
		b := wire.AppendBytes(append(relay.frameTo(victim), byte(itemSubscribe), byte(owner.id)), []byte{1, 1})
		b = wire.AppendBytes(wire.AppendBytes(append(b, byte(itemVersion), 0), it.head), it.delta)
		b = wire.AppendBytes(b, binary.LittleEndian.AppendUint64([]byte{byte(victim.id)}, 77))
		return append(append(binary.AppendUvarint(b, uint64(it.beat.Index)), it.beat.Link[:]...), 0)
	}
	genuine := whole(t, owner.signed())
	forged := genuine
	forged.head = flipped(genuine.head, len(genuine.head)-70)
	if err := victim.deliver(relay, frame(forged)); !errors.Is(err, manifest.ErrForged) {
		t.Errorf("a forged head: %v", err)
	}
	if err := victim.deliver(relay, frame(genuine)); err != nil || victim.entry(owner.id).Version != owner.pub.Version() {
		t.Errorf("a genuine head was not taken: %v", err)
	}
}
