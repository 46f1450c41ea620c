package peer

import "time"

const (
	// lagMemory is the time over which waits are averaged.
	lagMemory = 100 * time.Millisecond
	// maxWait caps one reading, so that a pause of the process is soon forgotten.
	maxWait = 400 * time.Millisecond
)

// noteArrival takes the kernel's timestamp of data that is only now being read.
func (m *Mesh) noteArrival(unixMicro int64) {
	now := wallTime()
	m.lag.Add(now, min(max(now-time.Duration(unixMicro)*time.Microsecond, 0), maxWait))
}

// Lag returns how long messages have lately waited in their sockets. That is a
// measure of overload that needs no traffic and does not depend on round trips:
// it grows when the process is short of CPU, whoever is using it.
func (m *Mesh) Lag() time.Duration { return m.lag.At(wallTime()) }

func wallTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
