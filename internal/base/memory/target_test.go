package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestTheLimitLeavesRoomAndRespectsTheOperators(t *testing.T) {
	k := softLimit{target: 80 << 20, most: 200 << 20}
	for live, want := range map[int64]int64{30: 80, 60: 96, 120: 160, 600: 200} {
		if got := k.limit(live<<20, 20<<20) >> 20; got != want {
			t.Errorf("with %d MiB live the limit is %d, want %d", live, got, want)
		}
	}
}

func TestTheLimitFollowsTheLiveHeap(t *testing.T) {
	const target = 48 << 20
	// A limit that never comes fails by the test's timeout.
	collectUntil := func(reached func(limit int64) bool) {
		for !reached(debug.SetMemoryLimit(-1)) {
			runtime.GC()
		}
	}
	KeepNear(target, func() bool { return false })
	held := make([]byte, 2*target)
	collectUntil(func(limit int64) bool { return limit > 2*target+2*target/leastShare })
	runtime.KeepAlive(held)
	collectUntil(func(limit int64) bool { return limit == target })
}
