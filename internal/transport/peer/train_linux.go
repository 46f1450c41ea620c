package peer

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A long reply, or the replies to a wide search, come as a train of datagrams. Waking a process for each costs more than reading
// it, and most of that is paid by whatever delivers it. So from longTrain on the reader naps, and takes several at a time.
// journal/stalls-and-losses.md has the measurements.
const (
	longTrain = 4
	trainGap  = 150 * time.Microsecond
	napTime   = 300 * time.Microsecond
	// Nothing polls the other sockets meanwhile, so after mostNaps the reader goes back to the poller.
	mostNaps = 6
)

// train counts the datagrams that have each come within trainGap of the one before.
type train struct {
	length, naps int
	last         time.Duration
}

func (t *train) add(arrived time.Duration) {
	if arrived-t.last > trainGap {
		t.length = 0
	}
	t.length, t.last = t.length+1, arrived
}

// goesOn reports whether to nap. If not, the caller waits in the poller.
// With several threads a nap would gain nothing, since another would wait there and be woken.
func (t *train) goesOn() bool {
	if t.length >= longTrain && t.naps < mostNaps && runtime.GOMAXPROCS(0) == 1 {
		return true
	}
	t.naps = 0
	return false
}

// nap lets other goroutines run, and then sleeps if none had much to do. It keeps the thread, so that this does not enter the poller.
func (t *train) nap() {
	t.naps++
	began := time.Now()
	if runtime.Gosched(); time.Since(began) < trainGap {
		length := unix.NsecToTimespec(int64(napTime))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
	}
}
