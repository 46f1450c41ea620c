package netsim

import "time"

// Tunnel is a program on a machine through which all its packets pass, as on a virtual network. Its limit is in
// packets and not bytes, and its queues are deep. The zero value delays nothing.
type Tunnel struct {
	// Rate is the packets a second that it carries each way, or zero for no limit. It may change at any time.
	Rate int
	// Depth is how many packets may wait each way. Further ones are dropped.
	Depth   int
	In, Out Passage
}

// Passage is one direction of a Tunnel.
type Passage struct {
	// Offered counts the packets that have come to it, with those that it dropped.
	Offered [Uses]int

	host    *Host
	onward  func(*Host, *packet)
	waiting []*packet // the first is being carried
}

// Waiting returns the length of the queue.
func (q *Passage) Waiting() int { return len(q.waiting) }

func (q *Passage) take(h *Host, p *packet, onward func(*Host, *packet)) {
	switch q.Offered[p.use]++; {
	case h.Tunnel.Rate == 0 && len(q.waiting) == 0:
		onward(h, p)
	case len(q.waiting) >= h.Tunnel.Depth:
		h.recycle(p)
	default:
		if q.host, q.onward, q.waiting = h, onward, append(q.waiting, p); len(q.waiting) == 1 {
			q.carry()
		}
	}
}

func (q *Passage) carry() {
	at := q.host.timeline.Now()
	if rate := q.host.Tunnel.Rate; rate > 0 {
		at += time.Second / time.Duration(rate)
	}
	q.host.timeline.At(at, (*carried)(q))
}

// carried is the event of the first packet's coming out of a Passage.
type carried Passage

func (c *carried) Fire() {
	q := (*Passage)(c)
	p := q.waiting[0]
	if q.waiting[0], q.waiting = nil, q.waiting[1:]; len(q.waiting) > 0 {
		q.carry()
	}
	q.onward(q.host, p)
}
