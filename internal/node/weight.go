package node

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/tuning"
)

const (
	// A node is heavy from when it uses heavyFrom times an even share of the machine, until it uses under heavyUntil times.
	heavyFrom, heavyUntil = 3, 1.5
	weighEvery            = 500 * time.Millisecond
)

// weight lets the few busy nodes of a crowded machine claim more of it. A portal, or an archive that most searches
// need, takes many times the mean, and would starve beside the other nodes of its session. journal/whole-machine.md has the gain.
type weight struct {
	even float64 // cores; zero if the node must stay in its session
	used func(now time.Duration) (cores float64)
	set  func(tuning.Weight) error

	due     atomic.Int64
	mu      sync.Mutex
	current tuning.Weight
}

var processWeight = &weight{even: tuning.EvenShare(), used: cpu.NewShare().At, set: tuning.SetWeight}

// follow sets the weight by the CPU that the node has lately used, if that is due. It needs no timer, since an idle node's weight does not matter.
func (w *weight) follow(now time.Duration) {
	if due := w.due.Load(); w.even == 0 || int64(now) < due || !w.due.CompareAndSwap(due, int64(now+weighEvery)) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	wanted := w.current
	switch shares := w.used(now) / w.even; {
	case shares >= heavyFrom:
		wanted = tuning.Heavy
	case shares < heavyUntil:
		wanted = tuning.Ordinary
	}
	if wanted != w.current && w.set(wanted) == nil {
		w.current = wanted
	}
}
