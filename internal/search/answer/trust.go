package answer

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/storage/store"
)

const (
	// A page of the store is trusted for trustFor after its check, or for trustPerRecord if that comes to more.
	trustFor, trustPerRecord = time.Minute, 10 * time.Microsecond
	// The pages expire in so many turns, since checking all at once would slow a large node for seconds.
	trustTurns = 64
)

// trust bounds how long damage to a page that has passed its check can go unseen. It needs no timer.
type trust struct {
	mu   sync.Mutex // held to take turns
	turn uint64
	due  atomic.Int64 // when that turn is; it moves on only once those before it have been taken
}

// expire takes the turns that are due. A search calls it before it reads.
func (t *trust) expire(now time.Duration, snap *store.Snapshot) {
	if now < time.Duration(t.due.Load()) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	period := max(trustFor, time.Duration(snap.Records())*trustPerRecord)
	due := max(time.Duration(t.due.Load()), now-period)
	for ; due <= now; due += period / trustTurns {
		snap.Distrust(t.turn, trustTurns)
		t.turn = (t.turn + 1) % trustTurns
	}
	t.due.Store(int64(due))
}
