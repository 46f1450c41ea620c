package sim

import (
	"flag"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed to run")
	seeds     = flag.Uint64("seeds", 48, "how many seeds to run")
	members   = flag.Int("members", 0, "the size of the alliance, or 0 for small ones")
)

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
