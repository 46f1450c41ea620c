package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seeds     = flag.Uint64("seeds", 48, "how many seeds to run; with 1, all that happens is printed")
	members   = flag.Int("members", 0, "the size of the alliance, or 0 for small ones")
)

func TestSeeds(t *testing.T) { playSeeds(t, Run) }

func TestForks(t *testing.T) { playSeeds(t, RunForking) }

func TestMirrors(t *testing.T) { playSeeds(t, RunMirrored) }

func TestCopies(t *testing.T) { playSeeds(t, RunCopying) }

func TestClones(t *testing.T) { playSeeds(t, RunCloning) }

func TestMixed(t *testing.T) { playSeeds(t, RunMixed) }

func TestUnpaired(t *testing.T) { playSeeds(t, RunUnpaired) }

func TestPackets(t *testing.T) { playSeeds(t, RunOverPackets) }

func TestShelves(t *testing.T) { playSeeds(t, RunShelved) }

func TestHiding(t *testing.T) { playSeeds(t, RunHiding) }

func TestFollowing(t *testing.T) { playSeeds(t, RunFollowing) }

func playSeeds(t *testing.T, play func(uint64, int, io.Writer) *World) {
	var log io.Writer
	if *seeds == 1 && *members == 0 {
		log = os.Stdout
	}
	if testing.Short() {
		*seeds = min(*seeds, 16)
	}
	var next, failures atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seeds; i = next.Add(1) - 1 {
				// A loop within one event escapes the world's own bound.
				slow := time.AfterFunc(time.Minute, func() { t.Logf("seed %d is still running", *firstSeed+i) })
				err := play(*firstSeed+i, *members, log).Err()
				slow.Stop()
				if err != nil {
					failures.Add(1)
					t.Errorf("seed %d: %v", *firstSeed+i, err)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d, %d failed", *seeds, *firstSeed, failures.Load())
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := uint64(3); seed < 8; seed++ {
		if first, second := Run(seed, 0, nil).Trace(), Run(seed, 0, nil).Trace(); first != second {
			t.Errorf("seed %d gave traces %x and %x", seed, first, second)
		}
		if first, second := RunMirrored(seed, 0, nil).Trace(), RunMirrored(seed, 0, nil).Trace(); first != second {
			t.Errorf("with mirrors, seed %d gave traces %x and %x", seed, first, second)
		}
		if first, second := RunShelved(seed, 0, nil).Trace(), RunShelved(seed, 0, nil).Trace(); first != second {
			t.Errorf("with shelves, seed %d gave traces %x and %x", seed, first, second)
		}
		if first, second := RunOverPackets(seed, 0, nil).Trace(), RunOverPackets(seed, 0, nil).Trace(); first != second {
			t.Errorf("over packets, seed %d gave traces %x and %x", seed, first, second)
		}
	}
}
