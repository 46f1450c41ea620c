package witness

import (
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/register"
)

// A witness whose disk is full or fails is as good as away for the writes that it cannot store. Its own archive goes on.

const (
	// fewBytes of other archives' entries may draw on the room that the disk keeps for this one's deletes.
	fewBytes = 128 << 10
	// crowdedWait spaces the batches that a leader sends in vain.
	crowdedWait = 3 * time.Second
)

func (w *Wards) heldBytes() (sum int) {
	for _, r := range w.registers {
		sum += r.Bytes()
	}
	return sum
}

// hasRoomFor reports whether the log could take a message's entries, and then be written afresh.
func (w *Wards) hasRoomFor(r *register.Ward, m *register.Message) bool {
	more := r.Growth(m)
	all := w.heldBytes() + more
	return more <= 0 || all <= fewBytes || w.log.retryAt == 0 && w.cfg.Data.Room() >= int64(all+all/8+more)
}

// tryAddenda is saveAddenda, and reports any failure itself.
func (w *Wards) tryAddenda(now clock.Instant) {
	log := &w.log
	if now.Mono < log.retryAt && w.heldBytes() > fewBytes {
		return
	}
	log.retryAt = 0
	if err := w.saveAddenda(); err != nil {
		if log.retryAt, w.unlogged = now.Mono+retryMost, true; w.cfg.Failed != nil {
			w.cfg.Failed(fmt.Errorf("this node confirms no other member's writes until its disk can store them: %w", err))
		}
	}
}
