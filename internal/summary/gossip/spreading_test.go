package gossip

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/keeper"
)

const msgChunk, msgLater = keeper.FirstMessage + 5, keeper.FirstMessage + 9

// spreading is an alliance in which one owner has just named a large tier that no keeper has, as it does after a load.
type spreading struct {
	*network
	owner *node
	size  uint64 // of the tier, as it is sent
}

func newSpreading(t *testing.T, members int) spreading {
	t.Parallel()
	n := stocked(t, members, 0, func(int) int { return 0 })
	s := spreading{network: n, owner: n.nodes[0]}
	n.delay = 70 * time.Millisecond
	s.owner.write(750_000)
	n.within(10*time.Second, "the fold", func() bool { return len(s.owner.layers()) > 0 })
	for _, ref := range s.owner.layers() {
		s.size += uint64(s.owner.held(s.owner, ref).Top().SentSize())
	}
	return s
}

func (s spreading) done() bool {
	return !slices.ContainsFunc(s.running(), func(a *node) bool { return !a.doesDuty(s.owner) })
}

func TestALargeTierLeavesItsOwnerOnceAndWithNoBurst(t *testing.T) {
	s := newSpreading(t, 112)
	var peak uint64
	for began := s.now; !s.done(); {
		before := s.owner.Stats().Kept.BytesSent
		s.run(250 * time.Millisecond)
		if peak = max(peak, s.owner.Stats().Kept.BytesSent-before); s.now > began+10*time.Second {
			t.Fatal("keepers still lack the tier")
		}
	}
	if sent := s.owner.Stats().Kept.BytesSent; sent > s.size*11/10 || peak > 2<<20 {
		t.Errorf("the owner sent %d bytes of a tier of %d, and %d of them in a quarter of a second", sent, s.size, peak)
	}
	for _, a := range s.nodes[1:] {
		if sent, share := a.Stats().Kept.BytesSent, s.size/16; sent > share*5/2 {
			t.Errorf("node %d sent %d bytes, and keeps %d", a.id, sent, share)
		}
	}
}

func TestKeepersThatAreDeadOrAlwaysSayLaterOnlyDelayTheOthers(t *testing.T) {
	s := newSpreading(t, 56)
	for _, a := range s.nodes[1:] {
		a.dead = a.id%5 == 1
	}
	s.tamper = func(from, _ wire.NodeID, body []byte) []byte {
		if from%5 == 2 && body[0] == msgChunk {
			r := wire.NewReader(body[18:])
			r.Uvarint()
			return append([]byte{msgLater}, body[1:len(body)-r.Len()]...)
		}
		return body
	}
	s.within(time.Minute, "the fetching", s.done)
	if sent := s.owner.Stats().Kept.BytesSent; sent > 3*s.size {
		t.Errorf("the owner sent %d bytes of a tier of %d", sent, s.size)
	}
}

func TestAnOwnerBehindAFullQueueSendsNoChunkAgain(t *testing.T) {
	s := newSpreading(t, 2)
	s.owner.uplink = 40 << 10 // of which it knows nothing
	s.within(20*time.Minute, "the fetching", s.done)
	if sent := s.owner.Stats().Kept.BytesSent; sent > s.size*11/10 {
		t.Errorf("the owner sent %d bytes of a tier of %d", sent, s.size)
	}
}

// After a load, nearly all of a keeper's fetches wait for its parents. They must not crowd out those that others wait for.
func TestManyOwnersSpreadTheirTiersAtOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 48, 1)
	n.delay, n.keptBytes = 250*time.Millisecond, 0
	n.tamper = func(_, _ wire.NodeID, body []byte) []byte {
		if body[0] == msgOfferLayer {
			return nil
		}
		return body
	}
	for _, a := range n.nodes {
		a.write(56_000)
	}
	n.startAll()
	n.within(20*time.Second, "the fetching", n.converged)
}
