package answer

import (
	"math"
	"sync/atomic"
	"time"
)

// rate measures asks a second. It is safe for concurrent use.
type rate struct {
	count, perSecond atomic.Uint64
	since            atomic.Int64 // when the count began
}

// add counts an ask. About once a second the count moves the rate half of the way, and further after a longer wait.
func (r *rate) add(now time.Duration) {
	r.count.Add(1)
	since := r.since.Load()
	if passed := (now - time.Duration(since)).Seconds(); passed >= 1 && r.since.CompareAndSwap(since, int64(now)) {
		keep := math.Exp2(-passed)
		r.perSecond.Store(uint64(keep*float64(r.perSecond.Load()) + (1-keep)*float64(r.count.Swap(0))/passed))
	}
}
