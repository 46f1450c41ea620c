package core

import (
	"errors"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster/rostertest"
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
