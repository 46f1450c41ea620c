package planner

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// copiedWorld returns a world in which only member 1 has a match, and the machines of that member.
func copiedWorld(t *testing.T, machines int) (*world, []*owner) {
	w := newWorld(t, 2, 1)
	w.add(1, "r", 1, "kelp")
	w.publish()
	all := []*owner{w.owners[1]}
	for len(all) < machines {
		all = append(all, w.copy(1))
	}
	return w, all
}

func replyWith(status ask.Status) func(ask.Op, *ask.Reply) {
	return func(_ ask.Op, reply *ask.Reply) { reply.Status, reply.Payload = status, nil }
}

func TestAnyOneOfAMembersMachinesSuffices(t *testing.T) {
	faults := map[string]func(*owner){
		"paused": func(o *owner) { o.paused = true },
		"busy":   func(o *owner) { o.alter = replyWith(ask.Busy) },
		"down":   func(o *owner) { o.paused, o.link.State = true, wire.Down },
	}
	for name, spoil := range faults {
		for machines := 2; machines <= wire.MaxMachines; machines++ {
			for sound := range machines {
				t.Run(fmt.Sprint("all of ", machines, " but ", sound, " are ", name), func(t *testing.T) {
					w, all := copiedWorld(t, machines)
					for i, o := range all {
						if i != sound {
							spoil(o)
						}
					}
					all[sound].link.RTT = 20 * time.Millisecond
					r, _ := w.search(w.request("kelp", 10))
					wantMissing(t, r, coverage.Complete)
					for i, o := range all {
						if o.asks > 1 {
							t.Errorf("machine %d was asked %d times", i, o.asks)
						}
					}
				})
			}
		}
	}
}

func TestAMemberWhoseMachinesAllFailIsMissingForItsLeadersReason(t *testing.T) {
	for nearest := range 3 {
		w, all := copiedWorld(t, 3)
		for _, o := range all {
			o.alter, o.link.RTT = replyWith(ask.Recovering), 10*time.Millisecond
		}
		all[0].alter, all[nearest].link.RTT = replyWith(ask.Busy), time.Millisecond
		r, _ := w.search(w.request("kelp", 10))
		wantMissing(t, r, coverage.Partial, "a0001 busy")
	}
}

func TestMachinesThatCostTheSameShareTheAsks(t *testing.T) {
	const each = 200
	for machines := 2; machines <= wire.MaxMachines; machines++ {
		w, all := copiedWorld(t, machines)
		for range each * machines {
			w.search(w.request("kelp", 10))
		}
		for i, o := range all {
			if o.asks < each*3/4 || o.asks > each*5/4 {
				t.Errorf("machine %d of %d had %d asks, want about %d", i, machines, o.asks, each)
			}
		}
	}
}

func TestAMachineThatAnswersSlowlyIsPassedOverForADistantOneUntilItMayHaveRecovered(t *testing.T) {
	w, all := copiedWorld(t, 2)
	all[0].link.RTT, all[0].delay, all[1].link.RTT = ms, 400*ms, 140*ms
	for range 20 {
		w.search(w.request("kelp", 10))
	}
	if all[0].asks > 2 {
		t.Errorf("it was asked %d times", all[0].asks)
	}
	all[0].delay, all[0].asks, all[1].asks = 0, 0, 0
	w.now = w.now.Add(2 * time.Minute)
	w.publish()
	for range 20 {
		w.search(w.request("kelp", 10))
	}
	if all[1].asks > 0 {
		t.Errorf("the distant one was still asked %d times", all[1].asks)
	}
}

// BenchmarkSearch asks 100 members that have no hits, so nearly all of its work is the planner's.
func BenchmarkSearch(b *testing.B) {
	for _, copied := range []bool{false, true} {
		b.Run(fmt.Sprint("copies=", copied), func(b *testing.B) {
			w := newWorld(b, 100, 1)
			for id := range w.owners {
				if copied {
					w.copy(wire.NodeID(id))
				}
			}
			req, reply := w.request("kelp", 10), ask.Reply{Status: ask.OK, Payload: ask.AppendHits(nil, false, 0)}
			var frame []byte
			for b.ReportAllocs(); b.Loop(); {
				s := w.start(req)
				for _, done := s.Step(w.now); !done; _, done = s.Step(w.now) {
					for _, l := range w.mail {
						sent, _ := ask.ParseRequest(l.body)
						reply.ID = sent.ID
						frame = reply.Append(frame[:0])
						_ = w.planner.Receive(w.now, l.to, frame)
					}
					w.mail = w.mail[:0]
				}
				if c := s.Finish(w.now).Coverage; c.Answered != len(w.owners) {
					b.Fatalf("%+v", c)
				}
			}
		})
	}
}
