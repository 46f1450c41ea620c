package netsim

import (
	"math"
	"time"
)

// control is what a stream has learnt of its path. It follows Linux's defaults: RFC 6298 for timeouts, and CUBIC (RFC 9438).
type control struct {
	next                      uint32 // the number of the next new segment
	smoothed, variance, least microseconds
	// All are in segments. Slow start ends at threshold, and peak is the window at the last loss.
	window, threshold, peak float32
	epoch                   time.Duration // when the window began to grow again after that, or zero
	sentAt                  time.Duration // of the last data
}

type microseconds int32

func (m microseconds) duration() time.Duration { return time.Duration(m) * time.Microsecond }

const (
	firstWindow  = 10
	leastTimeout = 200 * time.Millisecond
	// A loss leaves keptShare of the window. It then grows by a cubic of the time, with this factor.
	keptShare, cubicFactor = .7, .4
)

func newControl() control { return control{window: firstWindow, threshold: math.MaxFloat32} }

func (c *control) measure(trip time.Duration) {
	sample := microseconds(min(max(trip, time.Microsecond), time.Minute) / time.Microsecond)
	if c.smoothed == 0 {
		c.smoothed, c.variance, c.least = sample, sample/2, sample
		return
	}
	c.variance += (max(sample-c.smoothed, c.smoothed-sample) - c.variance) / 4
	c.smoothed, c.least = c.smoothed+(sample-c.smoothed)/8, min(c.least, sample)
}

func (c *control) timeout() time.Duration {
	return c.smoothed.duration() + max(4*c.variance.duration(), leastTimeout)
}

// grow widens the window for some newly acknowledged segments.
func (c *control) grow(now time.Duration, acked int) {
	if c.window < c.threshold {
		c.window = min(c.window+float32(acked), c.threshold)
		return
	}
	if c.epoch == 0 {
		c.epoch, c.peak = now, max(c.peak, c.threshold)
	}
	fromPeak := (now - c.epoch + c.least.duration()).Seconds() - math.Cbrt(float64(c.peak-c.threshold)/cubicFactor)
	target := min(c.peak+float32(cubicFactor*fromPeak*fromPeak*fromPeak), 1.5*c.window)
	const asReno = 3 * (1 - keptShare) / (1 + keptShare) // segments in each round trip
	c.window += float32(acked) * max(target-c.window, asReno) / c.window
}

func (c *control) shrink() {
	c.peak, c.threshold, c.epoch = c.window, max(keptShare*c.window, 2), 0
	c.window = c.threshold
}

// restartAfterIdle halves a large window for each timeout that has passed with nothing to send.
func (c *control) restartAfterIdle(now time.Duration) {
	if halvings := (now - c.sentAt) / c.timeout(); halvings > 0 && c.window > firstWindow {
		c.threshold, c.epoch = max(c.threshold, c.window*3/4), 0
		c.window = max(c.window/float32(int(1)<<min(halvings, 30)), firstWindow)
	} else if halvings > 0 {
		c.epoch = 0
	}
}
