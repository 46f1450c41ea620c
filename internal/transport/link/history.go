package link

import "time"

const (
	historyStep = 5 * time.Millisecond
	historyTime = 512 * historyStep
)

// history is the bytes that have lately left.
type history struct {
	total  int64
	step   int64                            // the latest
	before [historyTime / historyStep]int64 // the total at the start of each step, by its remainder
}

func (h *history) at(step int64) *int64 { return &h.before[max(step, 0)%int64(len(h.before))] }

func (h *history) add(now time.Duration, bytes int) {
	step := int64(now / historyStep)
	for s := max(h.step, step-int64(len(h.before))) + 1; s <= step; s++ {
		*h.at(s) = h.total
	}
	h.step, h.total = max(h.step, step), h.total+int64(bytes)
}

func (h *history) within(now, d time.Duration) int64 {
	h.add(now, 0)
	return h.total - *h.at(h.step - int64(d/historyStep) + 1)
}

// fastest returns the highest rate that the line must have had for a sounding to wait no longer than it did,
// judged by the times before it from shortest to longest. It also returns the bytes of the longest.
func (h *history) fastest(s *sounding, wait, shortest, longest time.Duration) (rate float64, bytes int64) {
	for back := shortest; back <= longest; back += historyStep {
		from := (s.at - back).Truncate(historyStep)
		bytes = s.total - *h.at(int64(from / historyStep))
		rate = max(rate, float64(bytes)/max(s.at+wait-from, historyStep).Seconds())
	}
	return rate, bytes
}

const (
	// A least delay is that of the last two periods, each of at least leastPeriod and leastReadings. So a
	// longer route, or a queue that others keep full, soon stops counting as a wait.
	leastPeriod   = 4 * time.Second
	leastReadings = 4
	// Two clocks drift apart by at most a part in driftParts.
	driftParts = 10_000
)

// leastDelay is the least time that pings have lately taken to one peer, plus the offset between the two clocks.
type leastDelay struct {
	current, previous time.Duration
	began, last       time.Duration // of the current period
	readings          uint32        // in it; zero before the first of all
}

// excess takes a reading, and returns by how much it is over the least.
func (d *leastDelay) excess(now, delay time.Duration) (_ time.Duration, known bool) {
	known = d.readings > 0
	drift := (now - d.last) / driftParts
	switch d.current, d.previous = d.current+drift, d.previous+drift; {
	case !known:
		*d = leastDelay{current: delay, previous: delay, began: now}
	case d.readings >= leastReadings && now-d.began >= leastPeriod:
		*d = leastDelay{current: delay, previous: d.current, began: now}
	}
	d.current, d.last, d.readings = min(d.current, delay), now, d.readings+1
	return delay - min(d.current, d.previous), known
}
