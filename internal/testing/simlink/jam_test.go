package simlink

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/netsim"
)

var (
	farmSize = flag.Int("members", 200, "the members of the farm, each with a mirror")
	trouble  = flag.Duration("trouble", 20*time.Second, "how long the trouble lasts")
	healing  = flag.Duration("healing", 20*time.Second, "how long to go on after it")
	farmSeed = flag.Uint64("seed", 1, "the seed of the farm")
)

// period is what passed the watched server of a farm in some time. Counts are for each second of it.
type period struct {
	packets     [netsim.Uses]float64 // that were offered to the tunnel, both ways
	answered    float64              // the share of the asks that were, in time
	connections float64              // that were made
	// These are as they were at its end.
	queued int // packets
	down   int // ends of links
}

func (p period) offered() (sum float64) {
	for _, n := range p.packets {
		sum += n
	}
	return sum
}

func (p period) String() string {
	return fmt.Sprintf("%5.1f%% answered; %6.0f packets a second (datagrams, stream, resent, control: %6.0f); %4.0f connections; %5d queued, %5d down",
		100*p.answered, p.offered(), p.packets, p.connections, p.queued, p.down)
}

func (f *farm) connections() (sum float64) {
	for _, p := range f.tenants {
		if p.server == 0 {
			sum += float64(p.Stats().Connected)
		}
	}
	return sum
}

func (f *farm) watch(d time.Duration) (got period) {
	in, out, before := &f.watched.In, &f.watched.Out, f.connections()
	clear(in.Offered[:])
	clear(out.Offered[:])
	f.Advance(d)
	for use := range got.packets {
		got.packets[use] = float64(in.Offered[use]+out.Offered[use]) / d.Seconds()
	}
	asked := 0
	for _, p := range f.tenants {
		asked, got.answered, p.asked, p.answered = asked+p.asked, got.answered+float64(p.answered), 0, 0
		for _, other := range f.tenants {
			if p.crosses(other) && p.Path(other.Self()).State == wire.Down {
				got.down++
			}
		}
	}
	got.answered, got.connections, got.queued = got.answered/float64(asked), (f.connections()-before)/d.Seconds(), in.Waiting()+out.Waiting()
	return got
}

const step = 5 * time.Second

func busyFarm(t *testing.T) (f *farm, usual period) {
	f = newFarm(t, *farmSize, *farmSeed)
	f.Advance(time.Minute)
	for _, p := range f.tenants {
		p.work()
	}
	f.watch(step)
	return f, f.watch(2 * step)
}

func TestAShortStallOfAServersNetworkCostsOnlyTheAsksThatItMeets(t *testing.T) {
	t.Parallel()
	f, usual := busyFarm(t)
	f.watched.Depth = int(5 * usual.offered())
	for _, stall := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		f.watched.Rate = 100
		f.watch(stall)
		f.watched.Rate = int(3 * usual.offered())
		f.watch(2 * deadline)
		after := f.watch(step)
		if t.Log(stall, after); after.answered < 0.99 || after.connections > 0 {
			t.Error("too few were answered, or connections were lost")
		}
	}
}

func TestPausedProcessesCostTheOthersOfTheirServerNothing(t *testing.T) {
	t.Parallel()
	f, _ := busyFarm(t)
	for _, p := range f.tenants {
		p.paused = p.server == 0 && p.port%2 == 0
	}
	f.watch(deadline)
	if got := f.watch(4 * step); got.answered < 0.998 {
		t.Error(got)
	}
}

func TestAServerWhoseDatagramsAreBlockedGoesOnByStreams(t *testing.T) {
	t.Parallel()
	f, _ := busyFarm(t)
	f.network.Hosts[0].DropsDatagrams = true
	f.watch(3 * step) // in which each process finds that it is no queue that loses its soundings
	if got := f.watch(2 * step); got.answered < 0.99 || got.down > 0 {
		t.Error(got)
	}
}

// With -members 1000 -trouble 1m -v it prints the figures of journal/jams.md.
func TestAServersNetworkDoesNotStayJammed(t *testing.T) {
	for _, c := range []struct {
		name string
		// The tunnel carries these multiples of the usual traffic, during the trouble and after it.
		during, after     float64
		starved, cut, off bool
	}{
		{name: "tight", during: 1.3, after: 3, starved: true},
		{name: "starved", during: 0.7, after: 3, starved: true},
		{name: "stalled", during: 0.05, after: 3},
		{name: "cut", during: 3, after: 3, cut: true},
		{name: "off", during: 6, after: 6, off: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f, usual := busyFarm(t)
			log := fmt.Sprintln("\nusual ", usual)
			watch := func(when string, d time.Duration) (last period, offered float64) {
				for range d / step {
					last = f.watch(step)
					log, offered = log+fmt.Sprintln(when, last), offered+last.offered()/float64(d/step)
				}
				return last, offered / usual.offered()
			}
			eachWay := usual.offered() / 2
			f.watched.Rate, f.watched.Depth, f.starved = int(c.during*eachWay), int(10*eachWay), c.starved
			f.network.Blocks = func(from, to int) bool { return c.cut && (from == 0 || to == 0) }
			if c.off {
				f.powerOff()
			}
			if _, offered := watch("during", *trouble); offered > max(1, min(c.during, 1.5)) {
				t.Errorf("the trouble raised the traffic to %.2f times the usual", offered)
			}
			f.watched.Rate, f.starved, f.network.Blocks = int(c.after*eachWay), false, nil
			f.powerOn(t)
			if last, _ := watch("after ", *healing); last.answered < 0.98 || last.down > 0 {
				t.Error("it has not healed:", last)
			}
			t.Log(log)
		})
	}
}
