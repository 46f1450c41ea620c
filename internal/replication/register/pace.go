package register

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

// Each round sends a manifest to six witnesses. On a thin uplink a few writes a second would crowd out the node's beats and
// filters, and no search could then rule it out. So there the writes share rounds. No promise rests on this.

const (
	// Rounds get one part in roundShare of a thin uplink, but none waits longer than mostPace after the last.
	roundShare = 4
	mostPace   = 2 * time.Second
	// appendOverhead is about what an Append takes beside its manifest, stamps and entries.
	appendOverhead = 150
	// A link's estimate of the rate climbs while the line has room, so the lowest is kept for rateMemory.
	rateMemory = time.Minute
)

// pace is what a machine has lately put on its uplink.
type pace struct {
	rate             int // in bytes a second, or zero unless the line is thin
	lowestAt, readAt time.Duration
	// The Appends so far will have left at leftAt, and have had their share at paidAt.
	leftAt, paidAt time.Duration
}

// charge takes a request that has just been sent to a witness.
func (m *Machine) charge(now clock.Instant, p *peer, r *Message) {
	c := &m.pace
	if r.Kind != Append {
		return
	}
	if c.readAt == 0 || now.Mono >= c.readAt+renewEvery {
		c.readAt = now.Mono
		c.noteRate(m.cfg.Witnesses.Path(m.self))
	}
	if c.rate == 0 {
		return
	}
	size := appendOverhead + len(r.Head) + len(r.Delta) + len(r.Stamps) + sizeOf(r.Entries)
	takes := timeFor(size, time.Duration(c.rate))
	c.paidAt = min(max(c.paidAt, now.Mono)+takes*roundShare, now.Mono+mostPace)
	c.leftAt = min(max(c.leftAt, now.Mono)+takes, now.Mono+mostPace)
	// The reply may take longer than smooth allows, and the request would then be sent twice.
	p.usual = max(p.usual, m.cfg.Witnesses.Path(p.key).RTT+c.leftAt-now.Mono)
}

func (c *pace) noteRate(own wire.Path) {
	rate := 0
	if own.Thin() {
		rate = int(own.Rate)
	}
	if c.rate == 0 || rate != 0 && rate <= c.rate || c.readAt >= c.lowestAt+rateMemory {
		c.rate, c.lowestAt = rate, c.readAt
	}
}

// pacedTo returns when the uplink lets the next round begin.
func (m *Machine) pacedTo() time.Duration { return min(m.pace.paidAt, m.reign.beganAt+mostPace) }

// Paced returns how long a write has to wait for the uplink, before its witnesses can hear of it.
func (t *Ticket) Paced() time.Duration { return t.paced }
