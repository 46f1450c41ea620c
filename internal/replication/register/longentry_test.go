package register

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

func TestANewReignDropsAPendingEntryThatNoLinkCanCarry(t *testing.T) {
	w, a, b := calm(t, 3, 0)
	w.must("a write", a.writes(5*time.Second))
	w.run(5 * time.Second)
	long := a.entries[len(a.entries)-1]
	long.Seq, long.Body = long.Seq+1, make([]byte, wire.MaxBody)
	for _, h := range []*host{a, b} { // as release 0.4.0 left them
		w.must("a log with the entry", h.Add(KeepAll, []entry.Entry{long}, entry.Mark{}) == nil && h.Sync() == nil)
		h.start()
	}
	w.must("a write after the restart", a.writes(20*time.Second))
	w.run(5 * time.Second)
	w.must("two logs without it", len(w.seen[long.Seq-1].Body) < wire.MaxBody && a.holds(w.seen) && b.holds(w.seen))
}
