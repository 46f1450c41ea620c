package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
)

// jamTally counts what clients got while one machine was jammed.
type jamTally struct{ searches, lacking, writes, refused, slow, wins int }

// playJam jams one machine of an archive for five minutes, in another way every 3 to 20 s, under writes and searches.
// Each write goes to the node, and to the mirror if that fails. The first minute is not counted.
func playJam(t *testing.T, seed uint64, atMirror bool) (tally jamTally) {
	t.Helper()
	w := NewMirrored(seed, 8, func(i int) bool { return i == 0 })
	w.Sites = ThreeSites
	for _, machine := range w.Machines() {
		machine.Start()
	}
	node, sick := w.Nodes[0], w.Nodes[0]
	if w.AwaitReady(15 * time.Second); atMirror {
		sick = node.Mirror
	}
	w.Advance(15 * time.Second)
	wins := func() int {
		return int(node.process.Register.Stats().Wins + node.Mirror.process.mirror.Register().Stats().Wins)
	}
	jams := []jam{{}, {0.3, time.Second, false}, {0.3, time.Second, true}, {0.6, 2 * time.Second, false}, {0.6, 2 * time.Second, true}}
	type attempt struct {
		*Write
		sent   time.Duration
		second bool
	}
	var searches []*Search
	var writes []*attempt
	var changeAt time.Duration
	serial := 0
	write := func(at *Node) attempt {
		serial++
		return attempt{at.Write(Put(fmt.Sprint("r", serial), "gauge", nil, serial)), w.now, at != node}
	}
	for tick := range 1200 {
		if tick == 240 {
			searches, writes, tally.wins = nil, nil, -wins()
		}
		if w.now >= changeAt {
			sick.jam, changeAt = pick(w, jams), w.now+3*time.Second+w.upTo(17*time.Second)
		}
		if tick%4 == 0 {
			writes = append(writes, new(write(node)))
		}
		for _, a := range writes {
			if a.Err != nil && !a.second {
				*a = write(node.Mirror)
			}
		}
		req := Ask("gauge", nil, 0)
		req.Archives.Only = []string{node.Archive}
		searches = append(searches, pick(w, w.Nodes[1:]).Search(req, nil))
		w.Advance(250 * time.Millisecond)
	}
	tally.wins += wins()
	sick.jam = jam{}
	w.Advance(5 * time.Second)
	for _, s := range searches {
		if tally.searches++; !s.Done || s.Coverage.Status != coverage.Complete {
			tally.lacking++
		}
	}
	for _, a := range writes {
		if tally.writes++; a.Err != nil && a.second {
			tally.refused++
		} else if !a.Done || a.Err == nil && a.acked > a.sent+time.Second {
			tally.slow++
		}
	}
	healed := func() bool {
		return node.process.Register.Status().State.Leads() && node.Mirror.process.mirror.Register().Status().Answers
	}
	if !w.Await(3*time.Minute, healed) || w.Err() != nil {
		t.Fatal("the node does not lead again beside a mirror that answers:", w.Err())
	}
	return tally
}

func TestTheSoundMachineServesBesideAJammedOne(t *testing.T) {
	for _, sick := range []string{"node", "mirror"} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(sick, seed), func(t *testing.T) {
				t.Parallel()
				got := playJam(t, seed, sick == "mirror")
				if t.Logf("%+v", got); got.lacking > got.searches/25 || got.refused+got.slow > got.writes/10 || got.wins > 2 {
					t.Error("wanted 96% of searches complete, 90% of writes acknowledged within a second, and the lead handed back and taken again at most once")
				}
			})
		}
	}
}
