package register

import (
	"testing"
	"time"
)

// The other machine's word also counts the searches that began after the delete, as for a record that was written again.
func TestLaterSearchesAtTheOtherMachineDoNotHoldADeleteForEver(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	b.cfg.Deleted = func(uint64, []string) time.Duration { return time.Second }
	ticket, err := a.Propose(0, func() {}, func(_, _ uint64) (uint64, error) { return a.Last(), nil })
	w.must("a delete", err == nil)
	w.must("that it is shown", w.until(time.Second, func() bool { progress, _, _ := ticket.Step(); return progress == Done }))
	began := w.now
	for ticket.Drain([]string{"id"}) > w.now {
		w.must("its end once the earlier searches are over", w.now < began+2*time.Second)
		w.run(retryLeast)
	}
	w.must("a wait for those", w.now >= began+time.Second)
}
