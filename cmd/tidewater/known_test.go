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
