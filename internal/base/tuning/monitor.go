package tuning

import (
	"sync/atomic"
	"syscall"
)

// Go's monitor is the thread that interrupts a goroutine which has run for long. It sleeps while the process is idle, until
// the next timer or ordinary system call. Waking it costs a crowded node as much as answering an ask, so sockets are used by
// raw calls, which leave it asleep. Work that may be long must then wake it.

// quietBytes is how much a crowded node reads from clients, or sends to them, before it wakes the monitor.
const quietBytes = 128 << 10

var moved atomic.Uint64

// WakeMonitor has the monitor watch the process until that is idle again.
func WakeMonitor() {
	_ = syscall.Close(-1) // any ordinary call will do
}

// Moved follows a raw call that has read or written some bytes of a client's.
func Moved(bytes int) {
	if n := uint64(max(bytes, 0)); n > 0 && (!Crowded() || moved.Add(n)%quietBytes < n) {
		WakeMonitor()
	}
}
