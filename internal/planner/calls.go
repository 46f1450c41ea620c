package planner

import (
	"math"
	"time"

	"tidewater/internal/ask"
	"tidewater/internal/wire"
)

const (
	never = time.Duration(math.MaxInt64)
	// stallAfter is how long an ask must go unanswered to mark its node as stalled.
	stallAfter = 300 * time.Millisecond
	// reviveWait is the time, beyond its round trips, that a node believed to be
	// down is given to show that it is back.
	reviveWait = 25 * time.Millisecond
	// maxInbox bounds what peers can pile up on a search beyond the replies that it expects.
	maxInbox = 1 << 16
)

// event is a reply, or the news that a link broke.
type event struct {
	from     wire.NodeID
	reply    ask.Reply
	linkDown bool
}

// call is one ask that was sent.
type call struct {
	to      wire.NodeID
	op      ask.Op
	subject int // index of a target, an inquiry or a sampled node, by op
	open    bool
	cold    bool // it had to wait for a connection
	resent  bool
	sent    time.Duration
	rtt     time.Duration
	expires time.Duration // earlier than the deadline only for a node believed to be down
	request ask.Request
}

// calls is a search's ledger of asks.
type calls struct {
	list       []call
	nextExpiry time.Duration
	frame      []byte
	spare      []event
}

// post hands an event to the search. The caller holds planner.mu.
func (s *Search) post(e event) {
	if len(s.inbox) < maxInbox {
		s.inbox = append(s.inbox, e)
	}
	if len(s.inbox) == 1 {
		s.wake()
	}
}

// send asks a node. Exactly one of onReply and onFailure follows, unless the search ends first.
func (s *Search) send(now time.Duration, to wire.NodeID, subject int, silent bool, req ask.Request) {
	link := s.planner.cfg.Net.Link(to)
	req.ID = s.serial<<callBits | uint64(len(s.calls.list))
	c := call{to: to, op: req.Op, subject: subject, open: true, cold: link.State != wire.Up, sent: now, rtt: link.RTT, request: req}
	c.expires = s.patience(now, to, link, silent)
	if len(s.calls.list) == 0 || c.expires < s.calls.nextExpiry {
		s.calls.nextExpiry = c.expires
	}
	s.calls.list = append(s.calls.list, c)
	if !s.transmit(now, &c) {
		s.fail(now, len(s.calls.list)-1, Unreachable)
	}
}

func (s *Search) transmit(now time.Duration, c *call) bool {
	c.request.Budget = s.deadline - now
	s.calls.frame = c.request.Append(s.calls.frame[:0])
	return s.planner.cfg.Net.Send(c.to, wire.Ask, s.calls.frame)
}

// patience says how long to wait for a node. One that is believed to be down is
// still asked, since only an answer can show that it is back.
func (s *Search) patience(now time.Duration, id wire.NodeID, link wire.Link, silent bool) time.Duration {
	switch peer := s.planner.peers.get(id); {
	case id == s.planner.cfg.Self:
		return never
	case silent && (link.State == wire.Down || peer.stalled):
		return now
	case link.State == wire.Down, peer.stalled:
		return now + reviveWait + 2*link.RTT + 6*s.lag
	case link.State == wire.Up && silent && !peer.heardLately(now):
		return now + s.req.Deadline/4 + 2*link.RTT + 6*s.lag
	}
	return never
}

func (s *Search) takeEvents(now time.Duration) {
	s.planner.mu.Lock()
	events := s.inbox
	s.inbox = s.calls.spare[:0]
	s.planner.mu.Unlock()
	for i := range events {
		if e := &events[i]; e.linkDown {
			s.linkBroke(now, e.from)
		} else {
			s.receive(now, e)
		}
	}
	s.calls.spare = events
}

func (s *Search) receive(now time.Duration, e *event) {
	index := int(e.reply.ID & callMask)
	// Only the node that was asked can answer, and only once.
	if index >= len(s.calls.list) || s.calls.list[index].to != e.from || !s.calls.list[index].open {
		return
	}
	c := &s.calls.list[index]
	switch e.reply.Status {
	case ask.OK:
		if err := s.onReply(c, &e.reply); err != nil {
			s.planner.Stats.BadReplies.Add(1)
			s.fail(now, index, Failed)
		}
		s.calls.list[index].open = false
	case ask.Busy:
		s.fail(now, index, Busy)
	case ask.Recovering:
		s.fail(now, index, Recovering)
	case ask.Unsupported:
		s.fail(now, index, Unsupported)
	default:
		s.fail(now, index, Failed)
	}
}

// linkBroke sends a peer's open asks once more if it is already back, as after
// a restart or a crossed dial, and otherwise gives them up.
func (s *Search) linkBroke(now time.Duration, peer wire.NodeID) {
	for i := range s.calls.list {
		c := &s.calls.list[i]
		if c.to != peer || !c.open {
			continue
		}
		if c.resent || s.planner.cfg.Net.Link(peer).State == wire.Down || !s.transmit(now, c) {
			s.fail(now, i, Unreachable)
			continue
		}
		c.resent, c.cold = true, true
	}
}

func (s *Search) expireCalls(now time.Duration) {
	if now < s.calls.nextExpiry {
		return
	}
	s.calls.nextExpiry = never
	for i := range s.calls.list {
		c := &s.calls.list[i]
		switch {
		case !c.open:
		case now < c.expires:
			s.calls.nextExpiry = min(s.calls.nextExpiry, c.expires)
		case c.cold && s.planner.cfg.Net.Link(c.to).State == wire.Up:
			c.expires = never // it has just come back
		default:
			s.giveUp(now, i)
		}
	}
}

// giveUp stops waiting for a call.
func (s *Search) giveUp(now time.Duration, index int) {
	c := &s.calls.list[index]
	if s.planner.cfg.Net.Link(c.to).State == wire.Down {
		s.fail(now, index, Unreachable)
		return
	}
	if !c.cold && now-c.sent >= min(stallAfter+2*c.rtt, c.expires-c.sent) {
		s.planner.peers.stall(c.to, c.sent)
	}
	s.fail(now, index, TimedOut)
}

func (s *Search) fail(now time.Duration, index int, why Reason) {
	c := &s.calls.list[index]
	c.open = false
	switch c.op {
	case ask.OpProve:
		s.probeFailed(now, c.subject)
	case ask.OpStats:
		s.weights.open--
	case ask.OpSearch:
		s.drop(&s.targets[c.subject], why)
	}
}

func (s *Search) onReply(c *call, reply *ask.Reply) error {
	switch c.op {
	case ask.OpProve:
		return s.onProofs(c.subject, reply.Payload)
	case ask.OpStats:
		return s.onStats(c.subject, reply.Payload)
	default:
		return s.onHits(&s.targets[c.subject], reply)
	}
}
