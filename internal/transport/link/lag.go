package link

import "time"

const (
	// lagMemory is the time over which waits are averaged.
	lagMemory = 100 * time.Millisecond
	// maxWait caps one reading, so that a pause of the process is soon forgotten.
	maxWait = 400 * time.Millisecond
)

// Arrived reports how long the data that the host has just read had waited in the socket. A host that cannot tell never calls it.
func (c *Conn) Arrived(waited time.Duration) {
	if m := c.link.core; c.handshake == nil {
		m.noteWait(m.now(), waited)
	}
}

func (m *Core) noteWait(now, waited time.Duration) {
	m.lag.Add(now, min(max(waited, 0), maxWait))
	if waited >= minHalt {
		m.pacer.distrustWaits(now)
	}
	if m.halts.note(now, waited) && !m.standing.Load().halting {
		m.herald.alarm.by(now, now+tellEvery)
	}
}

// Lag returns how long messages have lately waited in their sockets. That is a
// measure of overload that needs no traffic and does not depend on round trips:
// it grows when the process is short of CPU, whoever is using it.
func (m *Core) Lag() time.Duration { return m.lag.At(m.now()) }
