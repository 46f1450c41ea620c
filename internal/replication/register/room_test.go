package register

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/replication/rules"
)

func TestALeaderKeepsWithinTheRoomOfAQuorumOfItsWitnesses(t *testing.T) {
	for small, want := range []error{nil, nil, nil, ErrFull} {
		w, a, b := calm(t, 6, 0)
		b.Machine = nil
		w.must("a write", a.writes(2*rules.LeaseTime))
		for _, v := range w.witnesses[:small] {
			reply := v.hear(w.archive.First, &Message{Kind: Ask, Process: a.Process(), Sent: a.stamp(w.clock())})
			reply.Room = 2 << 20
			reply, _ = Decode(reply.Encode())
			a.HearWitness(v.key, reply, true)
		}
		w.must("a refusal only by a quorum, and room for less", errors.Is(a.Admit(1<<20), want) && a.Admit(1<<10) == nil)
		for _, p := range a.witnesses {
			p.room = 1
		}
		w.must("deletes, once other archives have taken the room", errors.Is(a.Admit(1), ErrFull) && a.Admit(0) == nil)
	}
}

func TestAWitnessThatWasReplacedLetsGoOfItsEntries(t *testing.T) {
	w, a, b := calm(t, 2, 2)
	b.Machine = nil
	w.must("a write", a.writes(2*rules.LeaseTime))
	old, next := w.replaceAll()
	w.run(substituteAfter + 30*time.Second)
	for _, v := range w.witnesses {
		v.Shed(w.now)
	}
	w.must("entries only where they are needed", old[0].Bytes() == 0 && old[0].Spent() && next[0].Bytes() > 0)
	old[0].save(true)
	old[0].start()
	w.must("its tail after a restart", old[0].Position().Seq > 0)
}

func TestAWardKeepsTheRoomThatItHasFilledButNotItsOverrun(t *testing.T) {
	var w Ward
	for i, step := range []struct{ held, spared, want int }{{60, 8, 60}, {63, 8, 60}, {20, 8, 20}, {30, 40, 40}, {45, 40, 40}, {50, 8, 40}, {0, 8, 8}} {
		w.held.bytes = step.held
		if got := w.Room(step.spared); got != step.want {
			t.Errorf("step %d: a room of %d, want %d", i, got, step.want)
		}
	}
}
