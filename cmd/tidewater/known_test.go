package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// A paused node holds the claim on its folder and does nothing, so the test stands in for one. This is expected to fail.
func TestKnownPurgeThatWaitsForAPausedNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	newLedger(t, c.Nodes[0]).write("kept", 1)
	c.Stop(0)
	release, err := config.Claim(c.Folder(0))
	check(t, err)
	defer release()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := runPurge(ctx, c.Folder(0), io.Discard, io.Discard); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() == nil {
			t.Fatalf("this known bug no longer shows, since the purge ended with %v: make it an ordinary test", err)
		}
		t.Log("fails as expected: it still waits after an hour")
	})
}

// A spreadsheet takes an id for a time of day. This is expected to fail.
func TestKnownRowThatIsStoredAgainUnderARespelledID(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	for _, id := range []string{"1:30", "01:30:00"} {
		o.expect(0, "", "import", "--source", "log", o.file("log", "id,date\n"+id+",2024-03-01\n"))
	}
	held := o.versions("log")
	if len(held) != 2 {
		t.Fatalf("this known bug no longer shows, with the records %v: make it an ordinary test", held)
	}
	t.Logf("fails as expected: one row has the records %v", held)
}
