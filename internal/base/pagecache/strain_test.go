package pagecache

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyDearReadingsPauseAndOnlyWhileCheapOnesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(1 << 20)
		batches := func(cheap bool, took time.Duration) {
			for range 300 {
				time.Sleep(10 * time.Millisecond)
				c.disk.strain.note(cheap, time.Now().Add(-took))
			}
		}
		pause := func(r *Reader) time.Duration {
			start := time.Now()
			must(0, r.yield(c))
			return time.Since(start)
		}
		if batches(false, time.Second); pause(&Reader{Yields: true, reads: 500}) != 0 {
			t.Error("it gave way though no cheap reading was late")
		}
		batches(true, 2*busyDisk)
		cheap, dear, dearest := pause(&Reader{Yields: true, reads: cheapReads}), pause(&Reader{Yields: true, reads: 40, yielded: 37}), pause(&Reader{Yields: true, reads: 5000})
		if cheap != 0 || dear == 0 || dear >= dearest || dearest > mostPause || pause(&Reader{reads: 5000}) != 0 {
			t.Errorf("pauses of %v, %v and %v", cheap, dear, dearest)
		}
		stopped := Reader{Yields: true, reads: 5000, Stop: func() bool { return true }}
		if err := stopped.yield(c); !errors.Is(err, ErrStopped) {
			t.Error(err)
		}
		if batches(true, time.Millisecond); pause(&Reader{Yields: true, reads: 40, yielded: 37}) != 0 {
			t.Error("it still gives way")
		}
	})
}
