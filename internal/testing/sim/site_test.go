package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
)

// inBlurredSites starts an alliance in three sites, in which a share of the links take their round trips for 40 ms longer than they are.
// So it is where links were made on busy machines, since only pings and streams measure them again.
func inBlurredSites(w *World, share float64) {
	salt := w.rng.Uint64()
	w.Sites, w.blur = ThreeSites, func(a, b *Node) time.Duration {
		if rand.New(rand.NewPCG(salt, uint64(a.ID)<<32|uint64(b.ID))).Float64() < share {
			return 40 * time.Millisecond
		}
		return 0
	}
	for _, machine := range w.Machines() {
		machine.Start()
	}
	w.AwaitReady(15 * time.Second)
	w.Advance(70 * time.Second)
}

// bunched returns the nodes that have more than two witnesses in one site.
func (w *World) bunched() []*Node {
	return slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool {
		bySite := make([]int, len(w.Sites))
		for _, witness := range n.process.witnesses() {
			bySite[witness.site(wire.NodeID(len(w.Sites)))]++
		}
		return slices.Max(bySite) <= 2
	})
}

// cutSite cuts one site off, and returns the nodes of the others.
func (w *World) cutSite(site wire.NodeID) []*Node {
	inside := func(n *Node) bool { return n.site(wire.NodeID(len(w.Sites))) == site }
	lost, rest := slices.DeleteFunc(w.Machines(), func(n *Node) bool { return !inside(n) }), slices.DeleteFunc(w.Machines(), inside)
	w.Cut(lost, rest)
	w.Cut(rest, lost)
	return slices.DeleteFunc(slices.Clone(w.Nodes), inside)
}

// searchAmidWrites has each archive take a write a second, and returns the share of the searches that were complete. Each needs six archives.
func (w *World) searchAmidWrites(planners []*Node, length time.Duration) float64 {
	var searches []*Search
	for end := w.now + length; w.now < end && w.Err() == nil; w.Advance(time.Second / time.Duration(len(w.Nodes))) {
		n, serial := pick(w, w.Nodes), int(w.now.Milliseconds())
		n.Write(Put(fmt.Sprint("r", serial), fmt.Sprint("coast", n.ID/6), nil, serial))
		req := Ask(fmt.Sprint("coast", pick(w, w.Nodes).ID/6), nil, 0)
		req.Page.Count = true // or the archives that take no writes would soon be outranked
		searches = append(searches, pick(w, planners).Search(req, nil))
	}
	w.Await(time.Second, func() bool { return !slices.ContainsFunc(searches, func(s *Search) bool { return !s.Done }) })
	sent := len(searches)
	return float64(len(slices.DeleteFunc(searches, func(s *Search) bool { return s.Coverage.Status != coverage.Complete }))) / float64(sent)
}

func TestTwoSitesOfThreeSearchEverythingThoughRoundTripsWereBlurred(t *testing.T) {
	t.Parallel()
	w := NewMirrored(*firstSeed, max(*members, 24), func(int) bool { return true })
	if inBlurredSites(w, 0.3); len(w.bunched()) > 0 {
		t.Errorf("%d nodes have three witnesses in one site: %v", len(w.bunched()), w.bunched())
	}
	w.searchAmidWrites(w.Nodes, 3*time.Second)
	w.Advance(2 * time.Second) // four witnesses cannot settle a write that the cut leaves in doubt
	planners := w.cutSite(2)
	w.Advance(3 * time.Second)
	for _, period := range []string{"while the manifests last", "once they have run out"} {
		if complete := w.searchAmidWrites(planners, 18*time.Second); complete < 1 || w.Err() != nil {
			t.Errorf("%s, %.1f%% of the searches were complete; broken promise: %v", period, 100*complete, w.Err())
		}
	}
}

func TestWitnessesAreSoonSpreadAgainHoweverOftenASiteWasAway(t *testing.T) {
	t.Parallel()
	w := New(1, 12)
	inBlurredSites(w, 0)
	for i := range 5 {
		w.cutSite(2)
		w.Advance(90 * time.Second)
		if w.Heal(); len(w.bunched()) == 0 {
			t.Fatal("no witness was replaced during the cut")
		}
		if w.Advance(150 * time.Second); len(w.bunched()) > 0 || w.Err() != nil {
			t.Fatalf("after cut %d, %v have three witnesses in one site; broken promise: %v", i+1, w.bunched(), w.Err())
		}
	}
}
