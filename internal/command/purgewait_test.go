package command

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// A paused node holds the claim on its folder and does nothing, so the test stands in for one.
func TestAPurgeThatDoesNotMoveEnds(t *testing.T) {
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
		if err := runPurge(ctx, c.Folder(0), 0, nil, io.Discard, io.Discard); err == nil || !strings.Contains(err.Error(), "not moved for 2 minutes") {
			t.Errorf("the purge ended with %v", err)
		}
		end := time.Now().Add(30 * time.Minute)
		slow := stage{left: func() (int, int64) { return int(time.Until(end).Minutes()), 0 }}
		check(t, awaitRunning(ctx, c.Folder(0), slow, func() (bool, error) { return time.Now().After(end), nil }))
	})
}
