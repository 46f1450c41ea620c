package core

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

// Once a batch has had its place in the store's queue, later writes of its records are let go. A second try would undo those.
func TestABatchThatLetLaterOnesGoIsNotTriedAgain(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	r.Store.AskBeforeRecords(func(int64) bool { return false })
	for want, letGo := range map[WriteState]func(){TurnedAway: nil, Ended: func() {}} {
		op := put("a")
		op.Queued = letGo
		w := r.NewWrite([]store.Op{op}, 0, func() {})
		for w.State().Works() {
			w.Step()
		}
		if _, err := w.Outcome(); w.State() != want || !errors.Is(err, store.ErrNoHold) {
			t.Errorf("the write is in state %d, not %d: %v", w.State(), want, err)
		}
	}
}

// The store's step must end it. A later step would refuse it only if the doubt had lasted.
func TestADiskThatFallsIntoDoubtDuringADeleteCallsNoRecordAbsent(t *testing.T) {
	for doubt, want := range map[bool]error{false: store.ErrNotFound, true: witness.ErrRecovering} {
		r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
		w := r.NewWrite([]store.Op{remove("a")}, 0, func() {})
		if w.Step(); w.State() != Storing {
			t.Fatalf("the delete was not admitted: it is in state %d", w.State())
		}
		if doubt {
			r.Witness.Doubt()
		}
		r.run(100 * time.Millisecond)
		w.Step()
		if _, err := w.Outcome(); !errors.Is(err, want) {
			t.Errorf("in doubt %v: got %v, not %v", doubt, err, want)
		}
	}
}
