package link

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

// Conn is one connection, and takes its stream's reports. Those of Arrived, Receive, UnreadFor and Closed
// must not overlap each other. Refill may overlap any.
type Conn struct {
	link    *link
	stream  Stream
	dialled bool     // by this end
	circuit *Circuit // that it runs over, or nil
	peer    greeting // link.mu guards its standing, once the connection is the link's
	// session is set when it becomes the link's.
	session *session
	// handshake is nil once the connection is the link's. Receive changes it, under link.mu.
	handshake *handshake
	partial   *assembly // used only by Receive and Closed; nil between messages

	// Guarded by link.mu.
	busy       bool          // the stream will call Refill, so messages must join the backlog
	sends      uint8         // counts towards the next reading of the round trip
	cause      error         // why it was given up
	since      time.Duration // when it became the link's
	turn       time.Duration // when its backlog is due in the pacer, or zero if it has no turn there
	said       *standing     // what the peer has been told
	saidRate   uint32        // in the greeting
	straighten Timer         // see straightenLocked

	ended atomic.Bool // cause is set
}

var errEnded = errors.New("the connection has been given up")

// endLocked closes the stream, unless that has been done.
func (c *Conn) endLocked(cause error) {
	if c.cause == nil {
		c.cause = cause
		c.ended.Store(true)
		c.stream.Close()
	}
}

// breakLocked handles the failure of a connection, which may not yet be the link's, or may have been replaced.
func (c *Conn) breakLocked(cause error) {
	if l := c.link; l.conn == c {
		l.disconnectLocked(cause)
		l.stopStraighteningLocked()
		l.markDownLocked(broke)
		l.core.breaks.Add(1)
	} else {
		c.endLocked(cause)
	}
}

// Receive takes the next record, which is valid only during the call. After an error the host reads no more, and calls Closed with it.
func (c *Conn) Receive(record []byte) error {
	switch {
	case c.ended.Load():
		return errEnded
	case c.handshake != nil:
		return c.receiveHandshake(record)
	}
	return c.receiveFrame(record)
}

// Closed reports the end of the stream, whichever side wanted it. It comes once, and the cause is never nil.
func (c *Conn) Closed(cause error) {
	l, m, h := c.link, c.link.core, c.handshake
	if h == nil && (errors.Is(cause, ErrBadFrame) || errors.Is(cause, errTooMuch)) {
		m.violations.Add(1)
	}
	l.mu.Lock()
	c.breakLocked(cause)
	cause = c.cause
	l.mu.Unlock()
	if c.partial != nil {
		m.assembling.Add(-int64(c.partial.size))
	}
	if c.session != nil {
		c.session.endLegs()
	}
	if h == nil {
		l.reportDown(cause)
		return
	}
	if c.endHandshake(); h.dial != nil {
		h.dial.Failed(fmt.Errorf("greet: %w", cause))
	} else {
		_, from := c.stream.Addrs()
		m.cfg.Log.Debug("connection not accepted", "from", from, "cause", cause)
	}
}

// StopReading leaves a peer's connection unread for a while, and any that replaces it. TCP then holds the peer back.
func (m *Core) StopReading(id wire.MachineID, d time.Duration) {
	if l := m.linkTo(id); l != nil {
		l.readFrom.Store(int64(m.now() + d))
	}
}

// UnreadFor returns how long the host must wait before it reads from the stream, if that is over zero. The wait can be cut short.
func (c *Conn) UnreadFor() time.Duration {
	if from := c.link.readFrom.Load(); from != 0 && c.handshake == nil && !c.ended.Load() {
		return time.Duration(from) - c.link.core.now()
	}
	return 0
}
