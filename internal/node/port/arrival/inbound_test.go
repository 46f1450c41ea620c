package arrival

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/node/port/socket"
)

func TestAPauseWhileReadingTheArrivalCountsAgainstTheDeadline(t *testing.T) {
	for _, quiet := range []time.Duration{0, time.Microsecond} {
		var in inbound
		var paused time.Time
		arrived := in.dateLocked(func() socket.State { // the process stands still on its way back from the kernel
			paused = time.Now()
			time.Sleep(time.Millisecond)
			return socket.State{Quiet: quiet}
		}, 1, time.Time{})
		if at := clock.Later(arrived.Latest, in.last); at.After(paused) {
			t.Errorf("the request arrived %v after the pause began", at.Sub(paused))
		}
	}
}

func TestBytesThatTheKernelLackedAtOneReadCameAfterIt(t *testing.T) {
	var in inbound
	began := time.Now()
	for read, after := range []bool{false, false, false, true, true} {
		a := in.dateLocked(func() socket.State { return socket.State{Bytes: uint64(100*read + 250)} }, 100, time.Time{})
		if a.Earliest.Before(began) == after {
			t.Errorf("read %d is dated from %v, and the first was at %v", read, a.Earliest, began)
		}
	}
}

func TestBytesBehindALostPacketArriveWhenItDoes(t *testing.T) {
	in := inbound{looked: time.Now()}
	stamp := time.Now().Add(-time.Minute).Round(0)
	// The first read ends at the gap, when the packet behind it has already been counted.
	for _, quiet := range []time.Duration{time.Second, 0} {
		filled := time.Now().Add(-quiet)
		in.dateLocked(func() socket.State { return socket.State{Packets: 3, Early: 1, Quiet: quiet} }, 1, stamp)
		if in.last.Before(filled) {
			t.Errorf("the request is dated %v before it was whole", filled.Sub(in.last))
		}
	}
}
