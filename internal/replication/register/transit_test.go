package register

import (
	"testing"
	"time"
)

func TestALongEntryCrossesAThinLineOnceAndKeepsTheLead(t *testing.T) {
	for _, size := range []int{60_000, 140_000, 250_000} {
		w, a, b := calm(t, 6, 0)
		w.uplink.rate = 350_000
		acked := w.acked
		w.must("a write", a.write(size) == nil)
		w.run(50 * time.Millisecond)
		w.must("a short one behind it", a.write(1) == nil)
		w.must("both as soon as the line allows", w.until(w.uplink.timeFor(6*size)+retryLeast, func() bool { return w.acked == acked+2 }))
		w.run(10 * time.Second)
		w.must("one copy for each witness", w.uplink.messages == 6)
		w.must("no take-over", b.Stats().Wins == 0)
	}
}

func TestALongEntryThatIsLostIsSentAgain(t *testing.T) {
	w, a, _ := calm(t, 6, 0)
	w.isolate(a, w.witnesses...)
	acked := w.acked
	w.must("a write", a.write(140_000) == nil)
	w.run(100 * time.Millisecond)
	clear(w.cut)
	w.must("its acknowledgement", w.until(transitMost+renewEvery, func() bool { return w.acked > acked }))
}
