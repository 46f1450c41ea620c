package tuning

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

var used []byte

func TestAdviceForALargeHeapTouchesLittleOfIt(t *testing.T) {
	peak := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	used = make([]byte, 8<<20)
	used = nil
	runtime.GC()
	before := peak()
	if AdviseHugeHeap(1 << 30); peak()-before > 256<<20 {
		t.Errorf("it has touched %d MiB", (peak()-before)>>20)
	}
}
