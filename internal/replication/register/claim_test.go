package register

import (
	"testing"
	"time"
)

// Former witnesses that missed the end of a change still vote, and an old folder names only them.
func TestAnOldFolderCannotClaimByFormerWitnessesThatMissedTheEndOfAChange(t *testing.T) {
	w, a, b := calm(t, 3, 3)
	folder := a.durable
	w.must("a write that the folder lacks", a.writes(time.Second))
	w.run(5 * time.Second)
	last := a.Last()
	old, next := w.replaceAll()
	w.must("the start of the change", w.until(10*time.Second, func() bool { return a.mark.Shown > last }))
	w.isolate(a, old...)
	w.isolate(b, old...)
	w.run(2 * time.Second)

	a.Machine, b.Machine, a.durable, a.givesUp, w.seen = nil, nil, folder, true, w.seen[:len(folder.entries)]
	clear(w.cut)
	w.isolate(a, next...)
	a.start()
	w.run(20 * time.Second)
	w.must("no lead without the new witnesses", a.Stats().Wins == 0)
	clear(w.cut)
	w.must("a closed register with them", a.becomes(Dormant) && a.Status().Closed)
}
