package mirror

import (
	"sync"
	"time"
)

// A mirror stores batches in their order, so records that it has no room for would hold up every later delete. A report
// of free room proves nothing, since another program may take that. So the mirror holds room back, by growing its
// reserve, and the node logs no record that this hold does not cover, along with all else that the mirror lacks.
const (
	// leastHold is always asked for, so that small writes never wait for a hold.
	leastHold = 1 << 20
	// A larger one leaves room for three more writes of its size, up to mostAhead bytes.
	mostAhead = 64 << 20
	// keepHold is how long it may go unneeded. That is longer than the largest write takes to index.
	keepHold = 10 * time.Minute
)

// hold is what a node knows of the room that its mirror holds back. It is safe for concurrent use.
type hold struct {
	mu      sync.Mutex
	kept    bool  // the mirror holds room back when asked. One of an earlier release does not
	asked   int64 // or zero for leastHold
	granted int64
	needed  bool          // a write has needed more than leastHold since the last review
	review  time.Duration // when the next one is due
}

// covers reports whether the mirror holds room for more bytes beside the backlog. If not, it will be asked to.
func (h *hold) covers(backlog, bytes int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.needed = h.needed || backlog+bytes > leastHold
	if !h.kept || backlog+bytes <= h.granted {
		return true
	}
	h.asked = max(h.asked, backlog+bytes+min(3*bytes, mostAhead))
	return false
}

// wanted returns the bytes to ask for in the next ships.
func (h *hold) wanted(now time.Duration, backlog int64) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now >= h.review {
		if !h.needed && backlog <= leastHold {
			h.asked, h.granted = 0, min(h.granted, leastHold)
		}
		h.needed, h.review = false, now+keepHold
	}
	return max(h.asked, leastHold)
}

// take notes the reply to a ship that asked for a hold. Least is the smallest that any later ship asks for.
func (h *hold) take(held *int64, asked, least int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.kept = held != nil; !h.kept {
		return
	}
	if *held < asked { // the mirror is full, and should not keep from its merges what it has got
		h.asked = 0
	}
	h.granted = min(*held, least, max(h.asked, leastHold))
}
