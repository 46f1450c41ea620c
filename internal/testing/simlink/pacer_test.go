package simlink

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/links"
	"tidewater/internal/transport/link"
)

// oneThinLine returns a machine with that uplink, among seven on fast lines.
func oneThinLine(t *testing.T, up float64, limits link.Limits) (*world, *machine) {
	w := newWorld(t, "thin,unlimited,lossless", 3, make([]links.NAT, 8)...)
	w.lines.Machines[0].Up = up
	owner := w.start(0, limits)
	w.startRest()
	w.run(5 * time.Second)
	return w, owner
}

// outcome is what came of some asks.
type outcome struct {
	answered, dropped float64 // shares of the asks, and of the owner's packets
	sent              float64 // the owner's bytes a second
}

// demand has the others ask at random times for answers of 20 KB, which add up to a rate.
func (w *world) demand(owner *machine, rate float64, d time.Duration) outcome {
	const size, step = 20_000, time.Millisecond
	owner.answer = make([]byte, size)
	before, asks, answers := w.network.Hosts[0].Line.Up, 0, 0
	for end := w.now + d; w.now < end; w.run(step) {
		if w.random.Float64() < rate/size*step.Seconds() {
			w.machines[1+w.random.IntN(len(w.machines)-1)].ask(owner)
			asks++
		}
	}
	sent := w.network.Hosts[0].Line.Up.Plus(-1, before)
	w.run(deadline)
	for _, m := range w.machines {
		answers, m.answers[owner.id] = answers+m.answers[owner.id], 0
	}
	o := outcome{float64(answers) / float64(asks), float64(sent.Dropped) / float64(sent.Packets), float64(sent.Bytes) / d.Seconds()}
	w.Logf("a demand of %.1f Mbit/s: %+v, with a rate of %.1f", rate/mbit, o, owner.rate()/mbit)
	return o
}

func (m *machine) rate() float64 { return float64(m.Path(m.id).Rate) }

func TestAMachineFindsItsUplinkAndStaysUsefulBeyondIt(t *testing.T) {
	for _, up := range []float64{1 * mbit, 5 * mbit, 30 * mbit} {
		w, owner := oneThinLine(t, up, link.Limits{})
		w.demand(owner, 2*up, 3*time.Second)
		if o := w.demand(owner, 2*up, 20*time.Second); o.dropped > .02 || o.answered < .35 || owner.rate() < .7*up || owner.rate() > 1.4*up {
			t.Errorf("at twice a line of %v: %+v, with a rate of %v", up, o, owner.rate())
		}
		if o := w.demand(owner, up/3, 20*time.Second); o.dropped > .005 || o.answered < .9 {
			t.Errorf("at a third of a line of %v: %+v", up, o)
		}
	}
}

func TestTheRateFollowsALineThatChanges(t *testing.T) {
	w, owner := oneThinLine(t, 0, link.Limits{})
	for _, up := range []float64{3 * mbit, 20 * mbit, 4 * mbit} {
		w.lines.Machines[0].Up = up
		if w.demand(owner, 1.5*up, 10*time.Second); owner.rate() < .7*up || owner.rate() > 1.4*up {
			t.Errorf("a line of %v has a rate of %v", up, owner.rate())
		}
	}
}

func TestNeitherBusyProcessesNorOthersDownlinksPassForAThinUplink(t *testing.T) {
	w, owner := oneThinLine(t, 0, link.Limits{})
	nearest := 1
	for i := 2; i < len(w.machines); i++ {
		if w.lines.RoundTrip(0, i) < w.lines.RoundTrip(0, nearest) {
			nearest = i
		}
	}
	w.lines.Machines[nearest].Down = mbit
	owner.answer = make([]byte, 20_000)
	for range 2000 {
		m := w.machines[w.random.IntN(len(w.machines))]
		if m.pausedUntil < w.now {
			m.ask(owner)
			m.pausedUntil = w.now + time.Duration(w.random.IntN(120))*time.Millisecond
		}
		if w.run(10 * time.Millisecond); owner.rate() != 0 {
			t.Fatalf("at %v it found a rate of %v", w.now, owner.rate())
		}
	}
}

func TestALongerRouteDoesNotPassForAThinUplinkForLong(t *testing.T) {
	w, owner := oneThinLine(t, 50*mbit, link.Limits{})
	w.demand(owner, 5*mbit, 10*time.Second)
	w.lines.Machines[0].Access += 120 * time.Millisecond
	w.demand(owner, 5*mbit, 15*time.Second)
	if o := w.demand(owner, 5*mbit, 10*time.Second); o.answered < .99 {
		t.Errorf("%+v, with a rate of %v", o, owner.rate())
	}
}

// stutter is a virtual machine whose host takes its time. Its process stands still, and its packets are held up on their way out.
type stutter struct {
	*machine
	stolen float64       // of its time
	held   time.Duration // a packet, on average
}

func (s stutter) Fire() {
	w := s.world
	spell := time.Duration(w.random.ExpFloat64() * float64(40*time.Millisecond))
	w.lines.Machines[s.id].Access = time.Duration(w.random.ExpFloat64() * float64(2*s.held))
	if w.random.Float64() < s.stolen {
		s.pausedUntil = w.now + spell
	}
	w.At(w.now+spell+time.Millisecond, s)
}

func TestAMachineThatStuttersIsNotHeldToARate(t *testing.T) {
	const ms = time.Millisecond
	for _, s := range []stutter{{stolen: .2, held: 12 * ms}, {stolen: .5, held: 30 * ms}, {stolen: .7, held: 42 * ms}, {held: 30 * ms}, {held: 60 * ms}} {
		for _, loss := range []float64{0, .02} {
			w, owner := oneThinLine(t, 0, link.Limits{})
			w.lines.Machines[0].Loss, s.machine = loss, owner
			w.At(w.now, s)
			w.demand(owner, mbit, 20*time.Second)
			if o := w.demand(owner, 16*mbit, 20*time.Second); o.answered < .85 {
				t.Errorf("with %v stolen, %v held and %v lost: %+v, and a rate of %v", s.stolen, s.held, loss, o, owner.rate())
			}
		}
	}
}

func TestACapHoldsAndShortRepliesPassLongMessages(t *testing.T) {
	const limit = 2 * mbit
	w, owner := oneThinLine(t, 0, link.Limits{Uplink: limit})
	asker := w.machines[1]
	for _, m := range w.machines[1:] {
		owner.Send(m.id, wire.ForLayer, make([]byte, 1<<20))
	}
	for i := range 20 {
		asker.ask(owner)
		w.within(w.lines.RoundTrip(0, 1)+50*time.Millisecond, "a short reply comes", func() bool { return asker.answers[owner.id] > i })
	}
	if o := w.demand(owner, 2*limit, 10*time.Second); o.sent > 1.02*limit || o.sent < .9*limit || owner.sent("retry") > owner.sent("ask_reply")/20 {
		t.Errorf("%+v, and %+v", o, owner.Stats())
	}
	w.within(time.Minute, "the long messages arrive", func() bool { return owner.Stats().QueuedBytes == 0 && len(asker.inbox) == 1 })
}

func TestWhatSocketsOnceTookDoesNotHoldTheRateUp(t *testing.T) {
	const up = 2 * mbit
	w, owner := oneThinLine(t, 0, link.Limits{})
	for _, m := range w.machines[1:] {
		owner.Send(m.id, wire.ForLayer, make([]byte, 4<<20))
	}
	w.run(10 * time.Second)
	w.lines.Machines[0].Up = up
	w.demand(owner, 2*up, 5*time.Second)
	if o := w.demand(owner, 2*up, 5*time.Second); o.dropped > .02 {
		t.Errorf("%+v, with a rate of %v", o, owner.rate())
	}
}
