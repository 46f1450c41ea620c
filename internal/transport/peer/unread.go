package peer

import (
	"errors"
	"time"

	"tidewater/internal/transport/wire"
)

// errUnread ends a drain that has left data in the socket.
var errUnread = errors.New("the peer is over its budget")

// endPoll is how often a connection that is left unread looks whether it has been given up.
const endPoll = 50 * time.Millisecond

// StopReading leaves a peer's connection unread for a while, and any that replaces it. TCP then holds the peer back.
func (m *Mesh) StopReading(id wire.MachineID, d time.Duration) {
	if l := m.linkTo(id); l != nil {
		l.readFrom.Store(int64(m.uptime() + d))
	}
}

func (l *link) unreadFor() time.Duration {
	if from := l.readFrom.Load(); from != 0 {
		return time.Duration(from) - l.mesh.uptime()
	}
	return 0
}

// awaitReading holds no reader meanwhile, so it delays no other link.
func (c *conn) awaitReading() {
	for c.link.unreadFor() > 0 && !c.givenUp() {
		time.Sleep(min(c.link.unreadFor(), endPoll))
	}
}

func (c *conn) givenUp() bool {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	return c.cause != nil
}
