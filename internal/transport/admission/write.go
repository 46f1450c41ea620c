package admission

import "time"

const (
	// RetryAfter is how often a write that is held tries again. A small one is held only in the first holdTime of an
	// overload, which may be a mere burst. Holding it in a lasting one would save nothing.
	RetryAfter, holdTime = 250 * time.Millisecond, 2 * time.Second
	// maxHeld is how many small writes may be held at once. Each takes one of its client's connections.
	maxHeld = 128
	// A write of over loadBytes is part of a load, whose client waits for it before sending more. Holding it
	// is enough to slow that client, so it is never refused. It is held for up to loadHoldTime.
	loadBytes, loadHoldTime = 32 << 10, 10 * time.Second
	// A write costs as much as two dear searches, with its witnesses' syncs and the gossip that follows, and as much again for each requestBytes.
	requestBytes = 8 << 10
	// A small write that can be held no longer has lastFunds, which outbid all but the cheapest searches. Its patience
	// is then lastPatience times as long.
	lastFunds, lastPatience = 16, 4
	// A node lets in one write on those funds for each asksAWrite asks that it answers, and may be mostAhead writes ahead. So such
	// writes take about as much CPU as the searches at most, and a flood of them yields like dear searches.
	asksAWrite, mostAhead = 10, 8
	// turnBytes is about how much of a write is stored in one turn on a core.
	turnBytes = 4 << 10
)

// Write is one write request on its way through admission.
type Write struct {
	// It is held at a price above bid, and refused at one above last.
	bid, last Bid
	load      bool
	work      time.Duration // about how much CPU it takes; zero for a load
	// patience is the longest wait for a core at which it may start. A large write takes many turns, each
	// after such a wait, and its process does nothing else meanwhile.
	patience time.Duration
	held     bool
	holdEnds time.Duration
	due      time.Duration // when it arrived, or should be tried again
}

// NewWrite takes when a write arrived, and the size of its body, or a negative number if that is not known. Draw is uniform in [0, 1).
func NewWrite(arrived time.Duration, bytes int64, draw float64) *Write {
	load := bytes < 0 || bytes > loadBytes
	size := 1 + float64(bytes)/requestBytes
	patience := time.Duration(float64(Target) / (1 + float64(bytes)/turnBytes))
	work := kernelTurn * time.Duration(bytes) / turnBytes
	if load {
		size, patience, work = 1+loadBytes/requestBytes, Target, 0
	}
	return &Write{bid: ticketOf(1, draw).Bid(2 * size), last: ticketOf(lastFunds, draw).Bid(size), load: load, work: work, patience: patience, due: arrived}
}

// Verdict is the outcome of a try.
type Verdict uint8

// The verdicts. After Held the caller must try again, after RetryAfter.
const (
	Admitted Verdict = iota
	Held
	Refused
)

// Try decides what becomes of a write. It is held while its bid is below the price, or it would lengthen a long queue in which
// searches or asks wait. Its own wait shows that queue, since a node may get many more writes than asks.
// A small write that can be held no longer is refused only after the dear searches, unless it is one of a flood. But refusing those would not relieve
// witnesses that are further behind than the alliance's price explains.
// Writes never raise a price, so a node that only takes writes refuses none.
func (c *Controller) Try(now time.Duration, w *Write) Verdict {
	own := c.OwnPrice(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.held {
		c.held--
	} else if w.holdEnds = now + holdTime; w.load {
		w.holdEnds = now + loadHoldTime
	}
	c.stepLocked(now)
	var relief Price
	if now-c.wrote < freeWriteEvery {
		relief = c.relief.price(now, c.members())
	}
	inTheWay := now-w.due > w.patience && now-c.all.noted <= stillness
	switch {
	case !inTheWay && w.bid.Meets(max(c.price, own, relief)):
	case now < w.holdEnds && (w.load || c.held < maxHeld && (inTheWay || now-c.free < holdTime)):
		c.held, w.held, w.due = c.held+1, true, now+RetryAfter
		return Held
	case w.load:
	case !w.last.Meets(max(beyondGrace(c.price), own)), !w.bid.Meets(relief - c.price), inTheWay && now-w.due > lastPatience*w.patience:
		return Refused
	case !w.bid.Meets(max(beyondGrace(c.price), own)):
		if c.asksOwed > (mostAhead-1)*asksAWrite {
			return Refused
		}
		c.asksOwed += asksAWrite
	}
	if c.wrote = now; w.work > kernelTurn {
		c.writeEnds = now + w.work
	}
	if w.work > 2*kernelTurn { // it would use up its thread's share of a busy machine for long
		c.loanEnds = now + LoanTime
	}
	return Admitted
}
