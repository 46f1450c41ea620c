package gossip

import (
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
)

// noticesOnly rewrites a frame as if its versions were too large to push.
func noticesOnly(h header, r *wire.Reader) []byte {
	out, previous := h.append(nil, msgFrame), wire.NodeID(0)
	for it := (item{}); r.Len() > 0; previous = it.origin {
		if it.read(r, h.flags); it.kind == itemVersion {
			_, it.version, _ = manifest.Peek(it.head)
			it.kind = itemPressingNotice
		}
		out = it.append(out, previous)
	}
	return out
}

// The owner signs with several publishers in turn, whose standings differ, so that each version is large.
func TestAnOriginThatPublishesWithoutPauseCostsOnlyItsBudget(t *testing.T) {
	t.Parallel()
	const lasts = 30 * time.Second
	for _, perSecond := range []time.Duration{30, 300} {
		n := settled(t, 4, 1)
		owner, victim := n.nodes[0], n.nodes[1]
		publishers := make([]*manifest.Publisher, 13)
		for i := range publishers {
			owner.store, owner.summary = manifesttest.Store{}, vfs.NewMem()
			owner.start()
			n.run(5 * time.Second)
			var standing pledge.Standing
			for ward := range wire.NodeID(1600) {
				standing.Held = append(standing.Held, pledge.Held{Owner: ward, Number: n.rand.Uint64()})
			}
			owner.pub.SetStanding(standing)
			publishers[i] = owner.pub
		}
		owner.start()
		n.run(5 * time.Second)
		owner.pub.Halt()
		pulled, size := int64(0), 0
		n.tamper = func(from, to wire.NodeID, body []byte) []byte {
			r := wire.NewReader(body[1:])
			h, _ := readHeader(&r)
			switch {
			case body[0] != msgFrame:
			case h.pull == 0 && from == owner.id:
				return noticesOnly(h, &r)
			case h.pull != 0 && to == victim.id:
				pulled += int64(len(body))
			}
			return body
		}
		var last manifest.Release
		for i := range int(lasts / time.Second * perSecond) {
			pub := publishers[i%len(publishers)]
			pub.Start(uint64(i + 100))
			last, _ = pub.Tick(owner.clock().Add(time.Duration(i) * time.Second))
			size, owner.now = last.Manifest.Size(), owner.clock()
			owner.publish(last)
			owner.wake()
			n.run(time.Second / perSecond)
		}
		allowed := originBudget.Burst + originBudget.PerSecond*int64(lasts/time.Second)
		t.Logf("%d versions of %d bytes a second made a neighbour pull %d bytes a second", perSecond, size, pulled/int64(lasts/time.Second))
		if size < versionCost || pulled > allowed*5/4 {
			t.Errorf("%d bytes were pulled, and the budget is %d", pulled, allowed)
		}
		n.within(5*time.Second, "the last version", func() bool { return victim.entry(owner.id).Version == last.Manifest.Version })
	}
}

func TestAMemberCannotPushMoreThanItsBudget(t *testing.T) {
	t.Parallel()
	const lasts, perSecond = 30 * time.Second, 50
	for name, message := range map[string]func(owner, victim *node) []byte{
		"versions": func(owner, victim *node) []byte {
			it := whole(t, owner.signed())
			it.delta = make([]byte, maxOwnPush)
			return owner.frameTo(victim, it)
		},
		"an unknown type": func(_, _ *node) []byte { return append([]byte{msgRosters + 1}, make([]byte, maxOwnPush)...) },
	} {
		n := settled(t, 3, 1)
		n.expectErrors = true
		owner, victim := n.nodes[0], n.nodes[1]
		stops := 0
		victim.cfg.StopReading = func(id wire.MachineID, d time.Duration) {
			if stops++; id.Member() != owner.id || d > 2*time.Second {
				t.Fatalf("%s: member %d is left unread for %v", name, id, d)
			}
		}
		taken := int64(0)
		for range int(lasts/time.Second) * perSecond {
			before := victim.stats
			if _ = victim.deliver(owner, message(owner, victim)); victim.stats.Throttled == before.Throttled {
				taken += maxOwnPush
			}
			n.run(time.Second / perSecond)
		}
		if allowed := originBudget.Burst + originBudget.PerSecond*int64(lasts/time.Second); taken > allowed*5/4 || stops == 0 {
			t.Errorf("%s: %d bytes were taken in, the budget is %d, and reading stopped %d times", name, taken, allowed, stops)
		}
		old := victim.entry(owner.id).Version
		owner.write(25)
		n.within(manifest.Lease, "news once it has stopped", func() bool { return victim.entry(owner.id).Version > old })
	}
}
