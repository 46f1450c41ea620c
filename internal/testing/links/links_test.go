package links

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func world(t *testing.T, text string, members int, seed uint64) *World {
	p, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	bySize := make([]int, members)
	for i := range bySize {
		bySize[i] = i
	}
	return p.World(seed, bySize)
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within*want {
		t.Errorf("%s is %.4g, and should be %.4g", what, got, want)
	}
}

func roundTrips(w *World) (trips []float64) {
	for a := range len(w.Machines) / 2 {
		for b := range a {
			trips = append(trips, float64(w.RoundTrip(a, b)/ms))
		}
	}
	slices.Sort(trips)
	return trips
}

func TestWorldsHaveThePublishedFigures(t *testing.T) {
	w := world(t, "profile", 1000, 1)
	trips := roundTrips(w)
	// The tenth percentile is on the step between offices and slower lines.
	for percent, want := range map[int]float64{9: 45, 50: 210, 90: 350, 95: 420, 99: 870} {
		near(t, "a percentile of the round trips", trips[len(trips)*percent/100], want, .1)
	}
	var closed, slow, unsound float64
	for _, m := range w.Machines[:1000] {
		for count, is := range map[*float64]bool{&closed: m.NAT != Open, &slow: m.Class > Office, &unsound: m.Health != Sound} {
			if is {
				*count++
			}
		}
	}
	near(t, "the number that cannot be dialled", closed, 460, .1)
	near(t, "the number on slow lines", slow, 250, 0)
	near(t, "the number that freeze", unsound, 50, .3)
	near(t, "the least round trip", trips[0], float64(2*w.LeastDelay()/ms), 0)

	trips = roundTrips(world(t, "thin", 1000, 1))
	near(t, "thin's median round trip", trips[len(trips)/2], 139, .1)
}

func TestAChangeLeavesTheRestOfAWorldAsItWas(t *testing.T) {
	plain, changed := world(t, "thin", 50, 7), world(t, "thin,cut=8,fast=3,nat=100", 50, 7)
	for i, m := range plain.Machines {
		if i < 3 {
			m.Up, m.Down = 100*mbit, 100*mbit
		}
		m.Up, m.Down = m.Up/8, m.Down/8
		if got := changed.Machines[i]; (got.NAT != Open) != (i < 50) {
			t.Errorf("machine %d has NAT of kind %d", i, got.NAT)
		} else if got.NAT = Open; got != m {
			t.Errorf("machine %d is %+v, and should be %+v", i, got, m)
		}
	}
	if slices.Equal(plain.Machines, world(t, "thin", 50, 8).Machines) {
		t.Error("another seed gave the same world")
	}
}

func TestParseRefusesWhatItDoesNotKnow(t *testing.T) {
	for _, text := range []string{"", "open", "thin,", "thin,open=1", "thin,cut=0", "thin,cut=NaN", "thin,nat=101", "thin,fast=-1", "thin,nat-idle=5", "thin,sites"} {
		if _, err := Parse(text); err == nil {
			t.Errorf("%q passed", text)
		}
	}
}

func TestLinesLoseTheirShareAndHalfOfItInBursts(t *testing.T) {
	for class, want := range map[Class]float64{Poor: .01, Starlink: .015} {
		w := world(t, "profile", 1, 1)
		w.Machines[0] = onLine(class, 0)
		const packets = 300_000
		line, run, inBursts := w.Line(0), 0, 0
		for i := range time.Duration(packets) {
			if _, ok := line.Enter(i*ms, 100); !ok {
				run++
				continue
			}
			if run >= 5 {
				inBursts += run
			}
			run = 0
		}
		near(t, class.String()+"'s loss", float64(line.Down.Lost)/packets, want, .15)
		near(t, class.String()+"'s loss in bursts", float64(inBursts)/packets, want/2, .25)
	}
}

func TestAPathKeepsItsOrderAndHasNoLimitsBeforeFrom(t *testing.T) {
	w := world(t, "thin", 2, 1)
	w.From = time.Second
	line, last := w.Line(0), time.Duration(0)
	for i := range time.Duration(20_000) {
		if at, ok := line.Leave(i*ms/10, 1, MTU); ok && at < max(last, i*ms/10+w.RoundTrip(0, 1)/2) || !ok && i*ms/10 < w.From {
			t.Fatalf("packet %d: %v, %v, after one at %v", i, ok, at, last)
		} else if ok {
			last = at
		}
	}
	near(t, "what a full line carries", float64(10_000-line.Up.Dropped)*(MTU+framing), w.Machines[0].Up*1.1, .01)
}

func TestAHoleCanBePunchedUnlessANATIsSymmetric(t *testing.T) {
	const port = 7701
	for _, kind := range []NAT{Firewall, Cone, Symmetric} {
		w := world(t, "sites", 3, 1)
		w.Machines[0].NAT, w.Machines[1].NAT = kind, Cone
		a, b, helper := w.Router(0), w.Router(1), netip.AddrPortFrom(Addr(2), port)
		seenA, seenB := a.Out(0, UDP, port, helper), b.Out(0, UDP, port, helper)
		if _, ok := a.In(0, UDP, seenB, seenA); ok {
			t.Errorf("kind %d let a stranger in", kind)
		}
		b.Out(0, UDP, port, seenA)
		if inside, ok := b.In(0, UDP, a.Out(0, UDP, port, seenB), seenB); ok != (kind != Symmetric) || ok && inside != port {
			t.Errorf("kind %d: punching gave %v, at port %d", kind, ok, inside)
		}
		if _, ok := a.In(29*time.Second, UDP, helper, seenA); !ok {
			t.Errorf("kind %d forgot a mapping too soon", kind)
		}
		if _, ok := a.In(60*time.Second, UDP, helper, seenA); ok {
			t.Errorf("kind %d kept an idle mapping", kind)
		}
	}
}

func TestFreezesTakeTheirShareOfTheTime(t *testing.T) {
	for health, want := range map[Health]float64{Slow: .8, Stalling: .1} {
		w := world(t, "sites", 1, 1)
		w.Machines[0].Health, w.From = health, time.Minute
		freezes, frozen := w.Freezes(0), time.Duration(0)
		for from, until := freezes.Next(0); until < w.From+time.Hour; from, until = freezes.Next(until) {
			if frozen += until - from; from < w.From {
				t.Fatalf("a freeze at %v", from)
			}
		}
		near(t, "the share of an hour", frozen.Hours(), want, .02)
	}
}
