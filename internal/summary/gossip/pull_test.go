package gossip

import (
	"testing"
	"time"

	"tidewater/internal/summary/manifest"
)

// An addendum's origin is silent, and its lease is running out. After a spell of slow gossip a parent's lag is still long.
func TestAnAddendumIsPulledSoonHoweverSlowItsParentHasBeen(t *testing.T) {
	g := settled(t, 2, 1).nodes[0].Gossip
	parent := &link{heardAt: g.now.Mono, lag: 25 * time.Second}
	o := &origin{chain: manifest.Chain{Version: 7}, parent: parent}
	for _, pressing := range []bool{false, true} {
		for _, version := range []manifest.Version{7, 8} {
			if wait := g.patience(o, new(link), position{version, manifest.MaxBeat + 1}, pressing) - g.now.Mono; wait > middleRound+fastRound {
				t.Errorf("an addendum of version %d, pressing %v, is pulled after %v", version, pressing, wait)
			}
		}
	}
}
