package seeds

import (
	"flag"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/testing/sim"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seeds     = flag.Uint64("seeds", 8, "how many seeds to run; with 1, all that happens is printed")
	members   = flag.Int("members", 0, "the size of the alliance, or 0 for small ones")
	replay    = flag.Bool("once-failed", false, "also run every seed that once failed")
)

func TestSeeds(t *testing.T) { playSeeds(t, sim.Run) }

func TestForks(t *testing.T) { playSeeds(t, sim.RunForking) }

func TestMirrors(t *testing.T) { playSeeds(t, sim.RunMirrored) }

func TestCopies(t *testing.T) { playSeeds(t, sim.RunCopying) }

func TestClones(t *testing.T) { playSeeds(t, sim.RunCloning) }

func TestMixed(t *testing.T) { playSeeds(t, sim.RunMixed) }

func TestUnpaired(t *testing.T) { playSeeds(t, sim.RunUnpaired) }

func TestEvenings(t *testing.T) { playSeeds(t, sim.RunAfterEvening) }

func TestAbsences(t *testing.T) { playSeeds(t, sim.RunAfterAbsence) }

func TestAlone(t *testing.T) { playSeeds(t, sim.RunAlone) }

func TestNights(t *testing.T) { playSeeds(t, sim.RunNights) }

func TestOffices(t *testing.T) { playSeeds(t, sim.RunWithOffices) }

func TestRestarts(t *testing.T) { playSeeds(t, sim.RunRestarting) }

func TestPackets(t *testing.T) { playSeeds(t, sim.RunOverPackets) }

func TestShelves(t *testing.T) { playSeeds(t, sim.RunShelved) }

func TestHiding(t *testing.T) { playSeeds(t, sim.RunHiding) }

func TestFollowing(t *testing.T) { playSeeds(t, sim.RunFollowing) }

func TestNarrowFollowers(t *testing.T) { playSeeds(t, sim.RunFollowingNarrowly) }

func chosenSeeds() (chosen []uint64) {
	if testing.Short() {
		*seeds = min(*seeds, 16)
	}
	for i := range *seeds {
		chosen = append(chosen, *firstSeed+i)
	}
	if *replay {
		chosen = append(chosen, onceFailed...)
	}
	slices.Sort(chosen)
	return slices.Compact(chosen)
}

func playSeeds(t *testing.T, play func(uint64, int, io.Writer) *sim.World) {
	var log io.Writer
	if *seeds == 1 && *members == 0 {
		log = os.Stdout
	}
	chosen := chosenSeeds()
	var next, failures atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < uint64(len(chosen)); i = next.Add(1) - 1 {
				// A loop within one event escapes the world's own bound.
				slow := time.AfterFunc(time.Minute, func() { t.Logf("seed %d is still running", chosen[i]) })
				err := play(chosen[i], *members, log).Err()
				slow.Stop()
				if err != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v", chosen[i], err)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d, %d failed", len(chosen), *firstSeed, failures.Load())
}
