package cluster

import "testing"

func TestACrowdAimsAtNoMoreMemoryThanItsMachineHas(t *testing.T) {
	for gib, want := range map[int64]int64{64: 43, 128: crowdMiB} {
		if got := memoryShare(gib<<30, 1000); got != want {
			t.Errorf("on %d GiB each of 1,000 aims at %d MiB", gib, got)
		}
	}
}
