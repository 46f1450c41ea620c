package command

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/client"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/schema"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
)

// checkReset refuses a reset that would stop its node, since too many of the witnesses that it draws are down.
func checkReset(ctx context.Context, node client.Client, r *roster.Roster, archive string) error {
	owner, ok := r.ByArchive(archive)
	if !ok {
		return nil // signing says so
	}
	network, err := node.Network(ctx)
	if err != nil {
		return err
	}
	drawn := placement.AfterReset(r, owner.ID)
	// One that hangs keeps its link. So does one that waits for a reset of its own, so silence counts only against a node that works.
	works := slices.ContainsFunc(network.Members, func(seen schema.Member) bool { return seen.Archive == archive && seen.Fresh })
	var down []string
	for _, seen := range network.Members {
		gone := seen.Link == "down" && !seen.Unreachable || works && !seen.NodeRuns() && seen.AgeMS != nil
		if m, ok := r.ByArchive(seen.Archive); ok && slices.Contains(drawn, m.ID) && gone {
			down = append(down, m.Archive)
		}
	}
	if len(down) == 0 || len(drawn)-len(down) >= rules.ClaimQuorum(len(drawn)) {
		return nil
	}
	return fmt.Errorf("nothing was signed: a reset draws witnesses from all members, and would stop %s, since too many of its new ones are down: %s. "+
		"Start them, or `tidewater steward remove` those that are gone for good", archive, strings.Join(down, ", "))
}
