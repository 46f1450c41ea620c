package sim

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/storage/store"
)

// A write lies unread at a paused machine. Its client turns to the other, and there deletes the record, which is absent,
// or imports it as it is, which is a write with no ops. Neither makes an entry, and the first write must not take effect after them.
func TestAHeldWriteCannotUndoOneThatChangedNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		w := NewMirrored(seed, 3+int(seed%5), func(i int) bool { return i == 0 })
		for _, machine := range w.Machines() {
			machine.Start()
		}
		if !w.AwaitReady(15 * time.Second) {
			t.Fatal("not ready", w.Err())
		}
		w.Advance(30 * time.Second)
		succeeds := func(write *Write) bool {
			return w.Await(time.Minute, func() bool { return write.Done }) && (write.Err == nil || errors.Is(write.Err, store.ErrNotFound))
		}
		insist := func(at *Node, ops ...store.Op) {
			for tries := 0; !succeeds(at.Write(ops...)); tries++ {
				if tries == 10 {
					t.Fatalf("seed %d: %s takes no write: %v", seed, at.Archive, w.Err())
				}
			}
		}
		paused, other := w.Nodes[0], w.Nodes[0].Mirror
		if seed%2 == 1 {
			paused, other = other, paused
		}
		paused.Pause()
		w.Advance(w.upTo(5 * time.Second))
		arrived := w.now
		w.Advance(w.upTo(5 * time.Second))
		insist(other, pick(w, [][]store.Op{nil, {{Kind: store.Delete, ID: "dune"}}})...)
		if other != w.Nodes[0].Mirror || w.chance(0.5) {
			other.Kill()
		}
		w.Advance(w.upTo(40 * time.Second))
		paused.Resume()
		insist(paused, Put("bluff", "survey", nil, 1))
		if held := paused.writeHeld(arrived, Put("dune", "survey", nil, 2)); succeeds(held) || !errors.Is(held.Err, store.ErrOvertaken) || w.Err() != nil {
			t.Errorf("seed %d: the held write got %v: %v", seed, held.Err, w.Err())
		}
	}
}
