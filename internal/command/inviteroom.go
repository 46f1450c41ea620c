package command

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/schema"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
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
// new roster, or planners doubt it. They must also be a read quorum of its witnesses, or it cannot start.
// Listing it as empty may take one more. That is asked only if a witness has yet to start, so that members who are down block no more than they must.
func checkRoom(r *roster.Roster, network schema.Network) error {
	drawn := placement.OfNewcomer(r)
	var silent []string
	running, witnesses, need := 0, 0, rules.ReadQuorum(len(drawn))
	for _, seen := range network.Members {
		m, ok := r.ByArchive(seen.Archive)
		isDrawn := ok && slices.Contains(drawn, m.ID)
		if seen.NodeRuns() {
			if ok && !r.Excused(m.ID) {
				running++
			}
			if isDrawn {
				witnesses++
			}
		} else if ok && r.Excused(m.ID) {
			continue
		} else if silent = append(silent, seen.Archive); isDrawn && seen.ManifestVersion == 0 && seen.AgeMS == nil {
			need = witness.NeededToList(len(drawn))
		}
	}
	if running >= r.Voters()/2+1 && witnesses >= need {
		return nil
	}
	return fmt.Errorf("nothing was signed, since one more member would stop searches while these %d are not running: %.300s. Start them, or remove those that are gone for good",
		len(silent), strings.Join(silent, ", "))
}
