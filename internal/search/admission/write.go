package admission

import (
	"time"

	"tidewater/internal/transport/wire"
)

const (
	// RetryAfter is how often a write that does not fit its budget tries again, for up to holdTime.
	// So a burst of load delays writes, and only a lasting overload refuses them.
	RetryAfter, holdTime = 250 * time.Millisecond, 2 * time.Second
	// maxHeld is how many writes may be held at once. Each takes one of its client's connections.
	maxHeld = 128
	// A write of over loadBytes is part of a load, whose client waits for it before sending
	// more. Holding it is enough to slow that client, so it is never refused.
	loadBytes = 32 << 10
	// contended is a usual wait that a node with a core to itself seldom has.
	contended = Target / 4
	// writeDelay is the backlog from which writes wait. It is below behind, since holding a write loses nothing.
	writeDelay = behind / 2
	// requestBytes is how many bytes of records cost as much as the rest of a write.
	requestBytes = 1 << 10
)

// Write is one write request on its way through admission.
type Write struct {
	// Bytes is the size of its body, or negative if that is not known.
	Bytes int64
	// Due is when it arrived. Try moves it to the time of the next try.
	Due time.Duration

	waited time.Duration
}

// Verdict is the outcome of a try.
type Verdict uint8

// The verdicts. After Held the caller must try again, after RetryAfter.
const (
	Admitted Verdict = iota
	Held
	Refused
)

// Try decides what becomes of a write. Draw is uniform in [0, 1).
//
// A write must fit its budget, and must not lengthen a long queue in which searches or asks wait.
// Writes never raise a price, so they give way to searches, but a node that only takes writes refuses none.
func (c *Controller) Try(now time.Duration, w *Write, draw float64) Verdict {
	load := w.Bytes < 0 || w.Bytes > loadBytes
	share := 1.0
	if !load {
		share = float64(w.Bytes+requestBytes) / (loadBytes + requestBytes)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.own.advance(now); w.waited > 0 {
		c.held--
	}
	c.backlog.add(now, now-w.Due)
	inTheWay := c.backlog.delay(now) > writeDelay && now-c.own.last <= stillness
	switch {
	case !inTheWay && share <= c.writePriceLocked(now).share(draw):
		return Admitted
	case w.waited < holdTime && (load || c.held < maxHeld):
		c.held, w.waited, w.Due = c.held+1, w.waited+RetryAfter, now+RetryAfter
		return Held
	case load:
		return Admitted
	}
	return Refused
}

// writePriceLocked is the node's own price. If its waits show that its cores are contended, the
// alliance's price counts too: its writes may then be taking those cores from the members that set it.
func (c *Controller) writePriceLocked(now time.Duration) Price {
	if c.own.usual < contended {
		return c.own.price
	}
	return max(c.own.price, c.secondHighestLocked(now, func(wire.NodeID) bool { return true }))
}
