package link

import (
	"cmp"
	"math"
	"time"

	"tidewater/internal/base/wire"
)

// message is one on its way out.
type message struct {
	kind wire.Kind
	use  use
	role role
	nth  uint16 // as in wire.Request
	// longKind is that of its frames if it goes in the long lane, and otherwise zero. begun says that some have left.
	longKind wire.Kind
	begun    bool
	// counted says that the body is frames of a relayed connection, which has paced and counted them.
	counted bool
	// name is a request's ID, or the Exchange of a reply's return address.
	name   uint64
	within time.Duration // as in wire.Request
	body   []byte        // in a backlog, what is left of it
}

func (m *message) frameKind() wire.Kind { return cmp.Or(m.longKind, m.kind) }
func (m *message) lane() uint8          { return laneOf(m.frameKind()) }

type role uint8

const (
	oneWay role = iota
	isRequest
	isReply
	isLetters // a reply in letters
)

// Send writes body to the socket if the pacer has room and that would not block, and otherwise queues
// a copy. It reports false if the message was dropped: the queue is full, to is
// not another member, or its link is down and a dial has only just failed.
// After true, a message is either delivered or followed by LinkDown.
func (m *Core) Send(to wire.MachineID, purpose wire.Purpose, body []byte) bool {
	return m.send(to, message{kind: purpose.Kind(), use: use(purpose), body: body})
}

// Request is like Send, but may use datagrams. A request that is abandoned or past its deadline may be dropped with no LinkDown.
func (m *Core) Request(r wire.Request, body []byte) bool {
	return m.send(r.To, message{kind: r.Purpose.Kind(), use: use(r.Purpose), role: isRequest, name: r.ID, within: r.Within, nth: uint16(min(r.Nth, math.MaxUint16)), body: body})
}

// Reply is like Send, but uses datagrams if its request did.
func (m *Core) Reply(to wire.ReturnAddress, purpose wire.Purpose, body []byte) bool {
	out := message{kind: purpose.ReplyKind(), use: replyUse(purpose), role: isReply, name: to.Exchange, body: body}
	if !to.Letters {
		return m.send(to.Machine, out)
	}
	posted := false
	out.role = isLetters
	if m.linkTo(to.Machine).withSession(func(s *session) { posted = s.replyLocked(&out) }); posted {
		return true
	}
	out.role = isReply
	for out.body = range to.Split(body) {
		if !m.send(to.Machine, out) {
			return false
		}
	}
	return true
}

// Abandon drops a request that is still waiting for its first frame, and ends the tries of one that goes as datagrams.
func (m *Core) Abandon(r wire.Request) {
	if l := m.linkTo(r.To); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.backlog != nil {
			l.freeLocked(l.backlog.abandon(r))
		}
		if s := l.sessionLocked(); s != nil {
			s.abandonLocked(r)
		}
	}
}

func (m *Core) send(to wire.MachineID, out message) bool {
	if l := m.linkTo(to); l == nil || len(out.body) > wire.MaxBody || !l.send(out) {
		m.dropped.Add(1)
		return false
	}
	return true
}

func (l *link) send(out message) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired || !l.backlog.hasRoom(out.kind, len(out.body), l.core.queued.Load()) {
		return false
	}
	if l.sheds(&out) {
		l.core.shed.Add(1)
		return false
	}
	if c := l.conn; c != nil {
		return c.sendLocked(out)
	}
	if l.dial == nil && l.outage != nil && l.core.now() < l.outage.quietUntil {
		return false
	}
	if l.queueLocked(out); !l.dialLocked(firm) && l.dial.admission == queued {
		l.dial.connectLocked()
	}
	return true
}

// sendLocked sends a message as datagrams if it can, and otherwise on the stream. It reports false if that broke the connection.
func (c *Conn) sendLocked(out message) bool {
	s := c.session
	if out.role == isRequest && s.requestLocked(&out) || out.role == isReply && s.replyLocked(&out) {
		return true
	}
	out = s.timedLocked(out)
	return c.cause == nil && c.streamLocked(out)
}

func (l *link) queueLocked(out message) {
	if l.backlog == nil {
		l.backlog = new(backlog)
	}
	l.core.queued.Add(int64(l.backlog.push(l.core.now(), out)))
}

// freeLocked accounts for bytes that have left the backlog.
func (l *link) freeLocked(cost int) {
	l.core.queued.Add(-int64(cost))
	if l.backlog.size() == 0 {
		l.backlog = nil
	}
}
