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

// scheduleAsCrowd applies to the processes that this goroutine starts until it calls restore.
// They get timerSlack, and SCHED_BATCH, so that a planner is not preempted by each node that it asks.
// Both only save CPU, so the kernel may refuse.
func scheduleAsCrowd() (restore func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	swapPolicy(unix.SCHED_NORMAL, unix.SCHED_BATCH)
	return func() {
		swapPolicy(unix.SCHED_BATCH, unix.SCHED_NORMAL)
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
		runtime.UnlockOSThread()
	}
}

// swapPolicy keeps the thread's niceness, and any other policy that the operator chose.
func swapPolicy(from, to uint32) {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == from {
		attr.Policy = to
		_ = unix.SchedSetAttr(0, attr, 0)
	}
}
