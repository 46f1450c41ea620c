package register

import (
	"testing"
	"time"

	"tidewater/internal/replication/rules"
)

func TestAClosedMachineIgnoresTheRepliesThatWereUnderWay(t *testing.T) {
	w, a, b := calm(t, 2, 0)
	w.link(nil, nil)
	w.isolate(b, w.witnesses...)
	w.must("a write that the second machine lacks", a.writes(2*rules.LeaseTime))
	w.run(time.Minute)
	v := w.witnesses[0]
	reply := v.hear(b.self, &Message{Kind: Ask, Process: b.Process(), Sent: b.stamp(w.clock())})
	w.must("a later tail in the reply", reply.Tail != nil && b.best.older(reply.Tail.Position))
	b.Close()
	_, heard := b.HearWitness(v.key, reply, true)
	w.must("no effect", !heard && b.Status().State == Dormant)
}

func TestAClosedMachineTakesNoTailThatWasWaitingForTheDisk(t *testing.T) {
	w, a, b := calm(t, 2, 0)
	w.must("a write", a.write(1) == nil)
	w.must("its arrival", w.until(time.Second, func() bool { return len(b.inbox) > 0 && b.inbox[0].Tail != nil && b.inbox[0].Tail.Seq > b.Last() }))
	last := b.Last()
	b.Close()
	b.Run(Logging)
	w.must("the same log", b.Last() == last)
}
