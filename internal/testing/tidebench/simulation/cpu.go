package simulation

import (
	"time"

	"tidewater/internal/testing/links"
	"tidewater/internal/testing/lockstep"
)

// cpu is when one machine's process can run. It does its work in order of arrival. Each piece takes effect when it
// begins, and then keeps the next one waiting for its cost, divided among the cores. It implements simlink.Process.
type cpu struct {
	timeline *lockstep.Timeline
	freezes  *links.Freezes
	cores    int
	slower   float64 // as in links.Machine

	ended   bool
	freeAt  time.Duration
	waiting []lockstep.Event
	used    time.Duration
	spare   []*due
}

func (c *cpu) Now() time.Duration { return c.timeline.Now() }

// due is the event of a piece of work's becoming ready.
type due struct {
	cpu  *cpu
	work lockstep.Event
}

func (c *cpu) At(at time.Duration, work lockstep.Event) {
	var d *due
	if last := len(c.spare) - 1; last >= 0 {
		d, c.spare = c.spare[last], c.spare[:last]
	} else {
		d = &due{cpu: c}
	}
	d.work = work
	c.timeline.At(at, d)
}

func (c *cpu) after(d time.Duration, do func()) { c.At(c.Now()+d, lockstep.Func(do)) }

func (d *due) Fire() {
	const mostSpare = 64
	c, work := d.cpu, d.work
	if d.work = nil; len(c.spare) < mostSpare {
		c.spare = append(c.spare, d)
	}
	switch {
	case c.ended:
	case len(c.waiting) > 0:
		c.waiting = append(c.waiting, work)
	case c.readyAt() > c.Now():
		c.waiting = append(c.waiting, work)
		c.timeline.At(c.readyAt(), (*resuming)(c))
	default:
		work.Fire()
	}
}

// slack is how far a process may run ahead of its costs. It spares an event for each small piece of work.
const slack = 200 * time.Microsecond

// readyAt returns when the next piece of work may begin, which may have passed.
func (c *cpu) readyAt() time.Duration {
	if from, until := c.freezes.Next(c.Now()); from <= c.Now() {
		return until
	}
	if c.freeAt > c.Now()+slack {
		return c.freeAt
	}
	return 0
}

// resuming is the event of going on with the work that waits.
type resuming cpu

func (r *resuming) Fire() {
	c := (*cpu)(r)
	for ; len(c.waiting) > 0 && !c.ended; c.waiting[0], c.waiting = nil, c.waiting[1:] {
		if at := c.readyAt(); at > c.Now() {
			c.timeline.At(at, r)
			return
		}
		c.waiting[0].Fire()
	}
}

func (c *cpu) spend(cost time.Duration) {
	cost = time.Duration(float64(cost) * c.slower)
	c.freeAt, c.used = max(c.freeAt, c.Now())+cost/time.Duration(c.cores), c.used+cost
}
