package cluster

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the timers of nodes that crowd a machine may fire. Go's
// monitor thread naps 20 µs at a time while its process has work, even if that
// work is only waiting for a CPU. Among 1,000 processes those naps took a sixth of the machine.
const timerSlack = 2 * time.Millisecond

// slackenTimers gives timerSlack to the processes that this goroutine starts
// until it calls restore. It only saves CPU, so the kernel may refuse.
func slackenTimers() (restore func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
		runtime.UnlockOSThread()
	}
}
