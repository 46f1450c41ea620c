package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/schema"
	"tidewater/internal/replication/witness"
)

// awaitRoom waits until checkRoom passes, as it does once earlier newcomers have started.
func awaitRoom(ctx context.Context, node client.Client, r *roster.Roster, patience time.Duration) error {
	for deadline := time.Now().Add(patience); ; clock.Sleep(ctx, time.Second/4) {
		network, err := node.Network(ctx)
		if err != nil {
			return err
		}
		if err = checkRoom(r, network); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// checkRoom refuses an admission that would stop searches. Until the newcomer starts, those that run must be half of the
// new roster, or planners doubt it. They must also be a read quorum of its witnesses, or it can neither start nor be listed as empty.
func checkRoom(r *roster.Roster, network schema.Network) error {
	drawn := witness.OfNewcomer(r)
	var silent []string
	running, witnesses := 0, 0
	for _, seen := range network.Members {
		if m, ok := r.ByArchive(seen.Archive); !ok || !seen.Fresh {
			silent = append(silent, seen.Archive)
		} else if running++; slices.Contains(drawn, m.ID) {
			witnesses++
		}
	}
	if running >= roster.Half(len(r.Members)+1) && witnesses >= pledge.ReadQuorum(len(drawn)) {
		return nil
	}
	return fmt.Errorf("nothing was signed, since one more member would stop searches while these %d are not running: %.300s. Start them, or remove those that are gone for good",
		len(silent), strings.Join(silent, ", "))
}
