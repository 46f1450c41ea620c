package admission

import (
	"math"
	"time"
)

const (
	// maxWait caps one wait. A longer one says no more about the load, and would be remembered for too long.
	maxWait = 10 * Target
	// stillness is a gap between two waits that shows that the node was idle or paused, and not busy.
	stillness = time.Second
)

// meter sets a node's price by how long its work waits. At the end of each interval it takes the mean wait. The price is
// the excess of that over a target, in units of the target, which answers a surge at once. To that it adds an
// integral, which finds the price at which the waits stay short.
type meter struct {
	price, integral Price
	usual           time.Duration // the mean wait, smoothed over a few intervals

	ends, length time.Duration // of the current interval
	waits        time.Duration // their sum
	count        int

	last, resumed time.Duration // when the last wait was noted, and the first after a stillness
}

func (m *meter) add(now, wait time.Duration) {
	if m.advance(now); now-m.last > stillness {
		m.resumed = now
	}
	m.last, m.waits, m.count = now, m.waits+min(wait, now-m.resumed, maxWait), m.count+1
}

// advance ends the intervals that are over.
func (m *meter) advance(now time.Duration) {
	for now >= m.ends {
		if m.count == 0 && m.integral == 0 {
			m.usual = time.Duration(float64(m.usual) * math.Pow(0.75, float64(1+(now-m.ends)/interval)))
			m.price, m.ends, m.length = 0, now+interval, interval
			return
		}
		// One wait of nothing is counted in, so that a slow machine with little to do sets no price.
		mean := m.waits / time.Duration(m.count+1)
		m.usual += (mean - m.usual) / 4
		excess := Price(mean)/(Price(Target)*(1-tighten*m.integral/maxPrice)) - 1
		// Below the tightened target the integral falls at full speed, so that any price is soon
		// gone. Between that and the Target it falls slowly, since a quick fall lets in the next surge.
		rate := Price(-fall)
		if excess > 0 {
			rate = rise * min(max(Price(mean)/Price(Target)-1, -0.25), 1)
		}
		m.integral = clamp(m.integral + rate*Price(m.length.Seconds()))
		m.price = clamp(m.integral + excess)
		// A starved node gets to its work in spells. The time between two must not pass for idleness.
		m.length = max(interval, 2*mean)
		m.ends, m.waits, m.count = m.ends+m.length, 0, 0
	}
}

func clamp(p Price) Price { return min(max(p, 0), maxPrice) }
