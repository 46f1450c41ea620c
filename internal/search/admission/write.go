package admission

import "time"

const (
	// RetryAfter is how often a write whose bid is below the price tries again, for up to holdTime.
	// So a burst of load delays writes. One that is below the lasting part of the price is refused at once.
	RetryAfter, holdTime = 250 * time.Millisecond, 2 * time.Second
	// maxHeld is how many writes may be held at once. Each takes one of its client's connections.
	maxHeld = 128
	// A write of over loadBytes is part of a load, whose client waits for it before sending
	// more. Holding it is enough to slow that client, so it is never refused.
	loadBytes = 32 << 10
	// A write costs as much as two dear searches, with its witnesses' syncs and the gossip that follows, and as much again for each requestBytes.
	requestBytes = 8 << 10
)

// Write is one write request on its way through admission.
type Write struct {
	bid    Bid
	load   bool
	waited time.Duration
	due    time.Duration // when it arrived, or should be tried again
}

// NewWrite takes when a write arrived, and the size of its body, or a negative number if that is not known. Draw is uniform in [0, 1).
func NewWrite(arrived time.Duration, bytes int64, draw float64) *Write {
	load := bytes < 0 || bytes > loadBytes
	if load {
		bytes = loadBytes
	}
	return &Write{bid: ticketOf(1, draw).Bid(2 * (1 + float64(bytes)/requestBytes)), load: load, due: arrived}
}

// Verdict is the outcome of a try.
type Verdict uint8

// The verdicts. After Held the caller must try again, after RetryAfter.
const (
	Admitted Verdict = iota
	Held
	Refused
)

// Try decides what becomes of a write. Its bid must meet the price, and it must not lengthen a long queue in which
// searches or asks wait. Its own wait shows that queue, since a node may get many more writes than asks.
// Writes never raise a price, so they give way to searches, but a node that only takes writes refuses none.
func (c *Controller) Try(now time.Duration, w *Write) Verdict {
	own := c.OwnPrice(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.waited > 0 {
		c.held--
	}
	inTheWay := now-w.due > Target && now-c.noted <= stillness
	switch c.stepLocked(now); {
	case !inTheWay && w.bid.Meets(max(c.price, own)):
		return Admitted
	case w.waited < holdTime && (w.load || c.held < maxHeld && w.bid.Meets(c.lasting)):
		c.held, w.waited, w.due = c.held+1, w.waited+RetryAfter, now+RetryAfter
		return Held
	case w.load:
		return Admitted
	}
	return Refused
}
