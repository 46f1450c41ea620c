package register

import (
	"testing"
	"time"
)

// serving returns a world whose first machine is the only one, and whose witnesses from members on were removed.
func serving(t *testing.T, witnesses int, members byte) (*world, *host) {
	w := newWorld(t, 1, witnesses, 0)
	a := w.hosts[0]
	w.hosts[1].Machine = nil
	a.SetMandate(Mandate{IsMember: func(key Key) bool { return key[0] <= members }})
	w.isolate(a, w.witnesses...)
	w.run(time.Minute)
	a.SetSole(Sole{Epoch: 5, Duty: Witnessed, Setups: []*Setup{&w.want}, Witnesses: w.want.Witnesses, Stamps: func() []byte { return nil }})
	for _, key := range w.want.Witnesses {
		a.Met(key, 7, true)
	}
	return w, a
}

func (h *host) hearReceipts(from ...int) {
	for _, i := range from {
		m := h.bare[i]
		h.HearWitness(h.world.witnesses[i].key, &Message{Kind: Report, Flags: Bare | Led, Process: 7, Nonce: m.Process, Sent: m.Sent, Position: m.Position, Standing: Voting}, true)
	}
}

func (t *Ticket) isDone() bool {
	progress, _, _ := t.Step()
	return progress == Done
}

func TestASoleMachineWakesOnlyTheWriterAndOnlyOnce(t *testing.T) {
	w, a := serving(t, 6, 6)
	a.hearReceipts(0, 1, 2, 3, 4, 5)
	w.run(time.Minute)
	wakes, appends := 0, a.Stats().Appends
	ticket := a.Confirm(func() { wakes++ })
	w.must("a wait", !ticket.isDone())
	a.hearReceipts(0, 1, 2, 3, 4)
	w.must("that it lingers", wakes == 0)
	a.hearReceipts(5)
	w.must("one wake, and no job", wakes == 1 && ticket.isDone() && a.wakesAt == never)
	w.run(time.Minute)
	w.must("one message to each witness", a.Stats().Appends == appends+6)
}

func TestASoleMachineNeedsAWholeQuorumThoughWitnessesWereRemoved(t *testing.T) {
	w, a := serving(t, 6, 3)
	ticket := a.Confirm(func() {})
	ticket.isDone()
	a.hearReceipts(0, 1, 2)
	w.run(2 * lingerTime)
	w.must("no quorum", !ticket.isDone() && a.Stats().Rounds == 0)
}

func TestAWriteThatWaitsNeedsTheWitnessesOfANewPledge(t *testing.T) {
	w, a := serving(t, 2, 2)
	ticket, next := a.Confirm(func() {}), a.sole
	ticket.isDone()
	next.Setups = []*Setup{{Witnesses: w.want.Witnesses[1:]}}
	a.SetSole(next)
	a.hearReceipts(0)
	w.must("no quorum", a.Stats().Rounds == 0)
}

func TestABareRoundProvesTheClaimAsOfItsStart(t *testing.T) {
	w, a := serving(t, 2, 2)
	began := w.clock()
	w.run(200 * time.Millisecond)
	a.hearReceipts(0)
	w.must("the start", (a.Status().Proven.Mono-began.Mono).Abs() < time.Microsecond)
}

func TestALateReceiptOfABareAppendSaysNothingToAPair(t *testing.T) {
	w, a := serving(t, 2, 2)
	a.instruct()
	a.hearReceipts(0, 1)
	w.must("that no witness counts as heard", !a.witnesses[0].heard.exists() && a.Status().State == Following)
}
