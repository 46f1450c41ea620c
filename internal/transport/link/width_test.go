package link

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// narrowTo has a machine's longer datagrams vanish, and returns the size of the longest that has passed.
func (m *machine) narrowTo(size int) (longest *int) {
	longest = new(int)
	m.meddle = func(d []byte, forward func([]byte)) {
		if len(d) <= size {
			*longest = max(*longest, len(d))
			forward(d)
		}
	}
	return longest
}

func TestLongRepliesFollowAPathThatNarrowsAndWidens(t *testing.T) {
	for _, oneWay := range []time.Duration{20 * time.Millisecond, 105 * time.Millisecond, 200 * time.Millisecond, 330 * time.Millisecond} {
		for _, mtu := range []int{1300, 1000, 576} {
			for _, size := range []int{1340, 30_000} {
				w := newWorld(t, 2, 1)
				w.oneWay = oneWay
				asker, owner := w.pair()
				owner.narrowTo(mtu - 28)
				answered(asker, owner, size)
				w.run(time.Second)
				chased := asker.Stats().Chased
				for range 5 {
					if !answered(asker, owner, 10) || !answered(asker, owner, size) || asker.Stats().Chased > chased {
						t.Fatalf("%v apart, %d bytes do not pass an MTU of %d as datagrams", 2*oneWay, size, mtu)
					}
				}
				longest := owner.narrowTo(1472)
				w.run(30 * time.Second)
				answered(asker, owner, size)
				w.run(time.Second)
				if *longest = 0; !answered(asker, owner, size) || *longest < 1300 {
					t.Errorf("%v apart, datagrams still have %d bytes after an MTU of %d", 2*oneWay, *longest, mtu)
				}
			}
		}
	}
}

func TestLongRequestsFollowAPathThatNarrows(t *testing.T) {
	for _, oneWay := range []time.Duration{105 * time.Millisecond, 300 * time.Millisecond} {
		w := newWorld(t, 2, 1)
		w.oneWay = oneWay
		asker, owner := w.pair()
		asker.narrowTo(1252)
		for i := range 5 {
			answered(asker, owner, 10)
			answered(asker, owner, 10)
			asker.Request(wire.Request{To: 1, Purpose: wire.ForAsk, Within: 750 * time.Millisecond}, counting(13_000))
			if w.run(oneWay); i > 0 && len(owner.inbox) == 0 {
				t.Fatalf("%v apart, request %d was lost", 2*oneWay, i)
			}
			w.run(2 * time.Second)
			owner.inbox = nil
		}
	}
}
