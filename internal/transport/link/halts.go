package link

import (
	"math"
	"sync"
	"time"
)

// A halt is a time in which this process has read nothing, though a message was waiting.
const (
	// A halt counts from minHalt, and for at most maxHalt, so that one long pause is no habit.
	minHalt, maxHalt = 40 * time.Millisecond, time.Second
	// Their sum falls by a factor of e in haltMemory. The machine is halting from when it passes haltingFrom until it is under steadyFrom.
	haltMemory              = time.Minute
	haltingFrom, steadyFrom = 1500 * time.Millisecond, 500 * time.Millisecond
	// The usual wait is a mean over about waitMemory.
	waitMemory = 8 * time.Second
)

type halts struct {
	mu sync.Mutex
	// sum and wait are as they were when the last one ended.
	sum, wait, ended time.Duration
}

func (h *halts) fadedLocked(value, memory, now time.Duration) time.Duration {
	return time.Duration(float64(value) * math.Exp(-float64(now-h.ended)/float64(memory)))
}

// note takes the time that a message has waited to be read, and reports whether that shows the machine to be halting.
func (h *halts) note(now, waited time.Duration) bool {
	if waited < minHalt {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if now-waited < h.ended { // it lay through the last one
		return false
	}
	halt := min(waited, maxHalt)
	h.wait = h.fadedLocked(h.wait, waitMemory, now) + min(halt/2, maxWait*2/3)*halt/waitMemory
	h.sum, h.ended = h.fadedLocked(h.sum, haltMemory, now)+halt, now
	return h.sum > haltingFrom
}

func (h *halts) halting(now time.Duration, was bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	sum := h.fadedLocked(h.sum, haltMemory, now)
	return sum > haltingFrom || was && sum > steadyFrom
}

func (h *halts) usualWait(now time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.fadedLocked(h.wait, waitMemory, now)
}
