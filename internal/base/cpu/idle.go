package cpu

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Cores is how many cores the process may use: GOMAXPROCS before anything has changed it.
var Cores = runtime.GOMAXPROCS(0)

const (
	// The process is busy if over busySpan it left less than idleCores unused. Work that can wait then pauses for
	// busyPause, which leaves it a tenth of its share of the cores.
	busySpan, busyPause = 50 * time.Millisecond, 450 * time.Millisecond
	idleCores           = 0.5
)

var usage struct {
	sync.Mutex
	since, resume time.Time
	used          time.Duration // the process's CPU time at since
}

// GiveWay sleeps for a moment if the process has had no core to spare. Work that can wait should call it every few
// milliseconds.
func GiveWay() { time.Sleep(pauseAt(time.Now(), timeUsed)) }

func pauseAt(now time.Time, timeUsed func() time.Duration) time.Duration {
	usage.Lock()
	defer usage.Unlock()
	if span := now.Sub(usage.since); span >= busySpan {
		used := timeUsed()
		if (used-usage.used).Seconds()/span.Seconds() > float64(Cores)-idleCores {
			usage.resume = now.Add(busyPause)
		}
		usage.since, usage.used = now, used
	}
	return usage.resume.Sub(now)
}

func timeUsed() time.Duration {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u) // fails only for bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
