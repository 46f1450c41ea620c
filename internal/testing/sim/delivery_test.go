package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

// A planner that is busy sends no release unasked, so the machine that answered has to recall the record.
func TestADeleteWaitsForARemoteClientAndHardlyLonger(t *testing.T) {
	for _, machine := range []string{"node", "mirror"} {
		for _, c := range []struct {
			transit time.Duration
			lost    bool // so are the first recalls
			most    time.Duration
		}{{0, false, 150 * time.Millisecond}, {0, true, 1500 * time.Millisecond}, {5 * time.Second, false, 4 * time.Second}} {
			t.Run(fmt.Sprintf("%s %+v", machine, c), func(t *testing.T) {
				w := NewMirrored(1, 4, func(i int) bool { return i == 1 && machine == "mirror" })
				for _, n := range w.Machines() {
					n.Start()
				}
				w.AwaitReady(time.Minute)
				planner, owner := w.Nodes[0], w.Nodes[1]
				owner.Write(Put("r", "kelp", nil, 1), Put("s", "wrack", nil, 2))
				w.Advance(time.Minute)
				search := func(text string) *Search {
					req := Ask(text, nil, 0)
					req.Linger = true
					return planner.Search(req, nil)
				}
				if machine == "mirror" {
					w.Cut([]*Node{planner}, []*Node{owner})
				}
				w.Advance(noticeAfter + time.Second)
				w.Weather = Weather{} // so that the planner earns no prompt release between two searches
				for i := range 400 {
					if search("wrack"); i == 100 { // these use up its burst, in whichever order the rest end
						w.Advance(2 * taskDelay)
					}
				}
				s := search("kelp")
				s.Transit, w.Weather = c.transit, Calm
				w.Advance(ask.DefaultDeadline)
				w.Heal()
				w.Advance(2*time.Second - ask.DefaultDeadline)

				holder := owner.process.Answerer
				if machine == "mirror" {
					holder = owner.Mirror.process.mirror.Answerer()
				}
				if c.lost {
					w.Cut(append(owner.mirrors, owner), []*Node{planner})
					w.after(500*time.Millisecond, nil, w.Heal)
				}
				began, deletion := w.now, owner.Write(store.Op{Kind: store.Delete, ID: "r"})
				w.Await(time.Minute, func() bool { return deletion.Done })
				took := w.now - began
				if w.Advance(ask.Linger); w.Err() != nil || deletion.Err != nil || len(s.Hits) != 1 {
					t.Fatalf("%v, %v, with %d hits", w.Err(), deletion.Err, len(s.Hits))
				}
				if recalls := holder.Stats.Recalls.Load(); took > c.most || recalls == 0 {
					t.Errorf("the delete took %v and %d recalls, want at most %v", took, recalls, c.most)
				}
			})
		}
	}
}
