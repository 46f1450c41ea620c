package core

import (
	"testing"

	"tidewater/internal/base/clock"
)

// A mirror has no store while it is refilled, and must get as far as refusing the write.
func TestAHidingAtAMirrorWithNoStoreDoesNotCrashIt(t *testing.T) {
	w := &Write{at: &replica{cfg: Config{Clock: func() clock.Instant { return clock.Instant{} }}}}
	if w.noteRestricted(nil); len(w.deleted) > 0 {
		t.Errorf("it waits as a delete of %q", w.deleted)
	}
}
