package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/replication/register"
	"tidewater/internal/search/coverage"
)

// This is the story mirror-old-folder. Once the witnesses have its last write, the node's acknowledgement races the mirror's take-over.
// Whichever wins, the mirror must show that write within the 2 s that a take-over may last.
func TestAPairedMirrorWithAnOldFolder(t *testing.T) {
	t.Parallel()
	const search = "search n1 text=survey of=a0000"
	const want = "delete n0: acknowledged\nwrite n0: acknowledged\nsearch n1: partial, 1 eligible, 1 asked, n0 unreachable; found []\n" +
		"search n1: complete, 1 eligible, 1 asked; found [n0/second]\n"
	deposed := 0
	for i := range 10 {
		s := tell(t, fmt.Sprintf("found size=7 mirrors=1; advance by=%dms; copy m0; delete n0 id=first; write n0 id=second text=survey at=0,50; kill n0; "+
			"rollback m0 machine; start m0; advance by=20s; "+search+"; start n0; advance by=5s; kill n0; advance by=3s; "+search+"; "+
			"start n0; ready n0; advance by=15s; copy m0; stall n0; write n0 id=third text=survey at=0,50 count=250 unheard; advance by=100ms; "+
			"cut n0 / m0; rollback m0 machine; start m0; advance by=5s; unstall n0", i*137))
		write := s.unheard
		if s.out.String() != want || !s.Await(time.Minute, func() bool { return write.Done }) || write.Err != nil && !errors.Is(write.Err, register.ErrDeposed) {
			t.Errorf("timing %d: %sand then %v, %v", i, &s.out, write.Err, s.Err())
		}
		s.Nodes[0].Kill()
		first := s.search(s.Nodes[1], s.parse(search))
		s.Advance(2 * time.Second)
		second := s.search(s.Nodes[1], s.parse(search))
		if s.Advance(time.Second); second.Coverage.Status != coverage.Complete || s.Err() != nil {
			t.Errorf("timing %d: %v, %v", i, second, s.Err())
		}
		if write.Err != nil { // the mirror leads already, so it has nothing to wait for
			if deposed++; first.Coverage.Status != coverage.Complete {
				t.Errorf("timing %d: at once, %v", i, first)
			}
		}
		for _, got := range []*Search{first, second} {
			if got.Coverage.Status == coverage.Complete && (len(got.Hits) != 20 || got.Hits[0].ID != "third249") {
				t.Errorf("timing %d: %v", i, got)
			}
		}
	}
	if deposed == 0 {
		t.Error("the mirror never took over during the write")
	}
}
