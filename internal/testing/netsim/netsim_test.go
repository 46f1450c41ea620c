package netsim

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"tidewater/internal/testing/links"
	"tidewater/internal/testing/lockstep"
)

const ms, port = time.Millisecond, 7701

// pair is two machines that are 80 ms apart, each with a process that notes all that it hears.
type pair struct {
	*lockstep.Engine
	*Network
	ends [2]*end
}

type end struct {
	*Process
	frozen   bool
	heard    []Notice
	received []byte
	stream   *Stream
	unsent   []byte
}

func newPair(t *testing.T, seed uint64, change func(m []links.Machine)) *pair {
	profile, err := links.Parse("sites")
	if err != nil {
		t.Fatal(err)
	}
	w := profile.World(seed, []int{0, 1})
	change(w.Machines)
	p := &pair{Engine: lockstep.New(len(w.Machines), 40*ms)}
	p.Network = New(w, func(machine int) Timeline { return &p.Timelines[machine] })
	p.start(0)
	p.start(1)
	return p
}

func (p *pair) start(i int) {
	e, timeline := new(end), &p.Timelines[i]
	e.Process = p.Hosts[i].Open(Config{
		Port: port, Key: ed25519.PublicKey{byte(i)}, AckTimeout: 6 * time.Second, KeepAlive: time.Minute, UnsentLimit: 64 << 10,
		Wake: func() { timeline.At(0, lockstep.Func(e.read)) },
	})
	p.ends[i] = e
}

func (e *end) read() {
	for !e.frozen {
		n, ok := e.Next()
		if !ok {
			return
		}
		if n.Kind == Connected {
			continue
		}
		if e.heard, e.received = append(e.heard, n), append(e.received, n.Data...); n.Kind == Opened {
			e.stream = n.Stream
		}
		e.write(nil)
	}
}

func (e *end) write(more []byte) {
	for e.unsent = append(e.unsent, more...); len(e.unsent) > 0 && e.stream.Room() > 0 && e.last().Kind != Ended; {
		n := min(len(e.unsent), 20_000)
		e.stream.Write(e.unsent[:n])
		e.unsent = e.unsent[n:]
	}
}

func (e *end) last() (n Notice) {
	if len(e.heard) > 0 {
		n = e.heard[len(e.heard)-1]
	}
	return n
}

func at(machine int) netip.AddrPort { return netip.AddrPortFrom(links.Addr(machine), port) }

func (p *pair) connect(t *testing.T) (a, b *end) {
	t.Helper()
	a, b = p.ends[0], p.ends[1]
	a.Dial(at(1), 3)
	if p.Advance(5 * time.Second); a.stream == nil || b.stream == nil {
		t.Fatalf("no stream opened: %+v, %+v", a.heard, b.heard)
	}
	return a, b
}

// send returns how long some bytes take to arrive whole.
func (p *pair) send(t *testing.T, size int) time.Duration {
	t.Helper()
	a, b, began, data := p.ends[0], p.ends[1], p.Now(), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	b.received = nil
	for a.write(data); len(b.received) < size && p.Now() < began+5*time.Minute; {
		p.Advance(40 * ms)
	}
	if !bytes.Equal(b.received, data) {
		t.Fatalf("%d of %d bytes came, or others: %+v", len(b.received), size, a.last().Err)
	}
	return b.last().Arrived - began
}

func sound([]links.Machine) {}

func TestAStreamOpensAfterTwoRoundTripsAndKnowsItsPeer(t *testing.T) {
	a, b := newPair(t, 1, sound).connect(t)
	if a.heard[0].Arrived != 160*ms || b.heard[0].Arrived != 200*ms {
		t.Errorf("opened at %v and %v", a.heard[0].Arrived, b.heard[0].Arrived)
	}
	if a.stream.PeerKey()[0] != 1 || b.stream.PeerKey()[0] != 0 || b.stream.Service() != 3 ||
		a.stream.Serial() != b.stream.Serial() || b.stream.Remote() != a.stream.Local() || a.stream.RoundTrip() != 80*ms {
		t.Errorf("%+v\n%+v", a.stream, b.stream)
	}
}

func TestSlowStartTakesFourFlightsFor150KBAndBeginsAgainAfterAPause(t *testing.T) {
	p := newPair(t, 1, sound)
	p.connect(t)
	first := p.send(t, 150_000)
	p.Advance(120 * ms)
	warm := p.send(t, 50_000)
	p.Advance(10 * time.Second)
	if idle := p.send(t, 150_000); first != 280*ms || warm != 40*ms || idle != first {
		t.Errorf("at first %v, then %v, and after a pause %v", first, warm, idle)
	}
}

func TestAStreamFillsAThinLineAndNoMore(t *testing.T) {
	p := newPair(t, 1, func(m []links.Machine) { m[0].Up, m[0].Buffer = 1e6, 100*ms })
	p.connect(t)
	if took := p.send(t, 20e6); took < 20*time.Second*links.MTU/SegmentSize || took > 23*time.Second || p.Hosts[0].Line.Up.Dropped == 0 {
		t.Errorf("20 MB took %v at 1 MB/s: %+v", took, p.Hosts[0].Line.Up)
	}
}

func TestStreamsAreWholeUnderLoss(t *testing.T) {
	for seed := range uint64(30) {
		p := newPair(t, seed, func(m []links.Machine) {
			for i := range m {
				m[i].Up, m[i].Buffer, m[i].Loss, m[i].BurstLoss, m[i].Jitter = 2e5, 50*ms, .02, .02, 3*ms
			}
		})
		a, b := p.connect(t)
		b.write(make([]byte, 100_000))
		p.send(t, 300_000)
		p.send(t, 10)
		p.Advance(30 * time.Second)
		a.stream.Close()
		if p.Advance(10 * time.Second); len(a.received) != 100_000 || !errors.Is(b.last().Err, io.EOF) || len(a.streams)+len(b.streams) > 0 || p.Hosts[0].Sent[Retransmits] == 0 {
			t.Errorf("seed %d: %d bytes came back, the end was %v, and %d streams are left", seed, len(a.received), b.last().Err, len(a.streams)+len(b.streams))
		}
	}
}

func TestALostTailIsSentAgainAfterATimeout(t *testing.T) {
	p := newPair(t, 1, sound)
	p.connect(t)
	lose := true
	p.Blocks = func(from, _ int) (lost bool) {
		if from == 0 {
			lost, lose = lose, false
		}
		return lost
	}
	if took := p.send(t, 100); took < 40*ms+80*ms+leastTimeout || took > 400*ms {
		t.Errorf("it took %v", took)
	}
}

func TestHowStreamsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		fault    func(p *pair)
		want     error
		from, by time.Duration
	}{
		"the process exits": {func(p *pair) { p.ends[1].Exit() }, io.EOF, 0, 50 * ms},
		"the power fails":   {func(p *pair) { p.Hosts[1].PowerOff(); p.ends[0].write([]byte{1}) }, ErrTimeout, 6 * time.Second, 7 * time.Second},
		"so it does, idle":  {func(p *pair) { p.Hosts[1].PowerOff() }, ErrTimeout, 55 * time.Second, 66 * time.Second},
		"it has restarted":  {func(p *pair) { p.Hosts[1].PowerOff(); p.start(1); p.ends[0].write([]byte{1}) }, ErrReset, 80 * ms, 80 * ms},
		"nothing listens":   {func(p *pair) { p.ends[0].Dial(netip.AddrPortFrom(links.Addr(1), 1), 0) }, ErrRefused, 80 * ms, 80 * ms},
	} {
		p := newPair(t, 1, sound)
		a, _ := p.connect(t)
		began := p.Now()
		c.fault(p)
		if p.Advance(3 * time.Minute); !errors.Is(a.last().Err, c.want) || a.last().Arrived < began+c.from || a.last().Arrived > began+c.by {
			t.Errorf("%s: %v after %v", name, a.last().Err, a.last().Arrived-began)
		}
	}
}

func TestAFrozenProcessFinishesNoHandshakeButLosesNothing(t *testing.T) {
	p := newPair(t, 1, sound)
	a, b := p.ends[0], p.ends[1]
	b.frozen = true
	a.Dial(at(1), 0)
	a.Send(at(1), []byte("early"))
	if p.Advance(20 * time.Second); len(a.heard) > 0 {
		t.Fatalf("%+v", a.heard)
	}
	b.frozen = false
	b.read()
	if p.Advance(time.Second); a.stream == nil || b.heard[0].Arrived != 40*ms || string(b.received) != "early" {
		t.Errorf("%+v, %+v", a.heard, b.heard)
	}
}

func TestAHeldStreamStopsItsSender(t *testing.T) {
	p := newPair(t, 1, sound)
	a, b := p.connect(t)
	b.stream.Hold(true)
	a.write(make([]byte, 8*unreadLimit))
	if p.Advance(3 * time.Second); len(b.received) > 0 || len(a.unsent) == 0 {
		t.Fatalf("%d bytes were read, and %d are not written", len(b.received), len(a.unsent))
	}
	b.stream.Hold(false)
	if p.Advance(time.Minute); len(b.received) != 8*unreadLimit {
		t.Errorf("%d bytes came", len(b.received))
	}
}

func TestDatagramsFitOnePacketAndOverflowAQueue(t *testing.T) {
	p := newPair(t, 1, func(m []links.Machine) { m[1].Down, m[1].Buffer = 1.518e6, 100*ms })
	a, b := p.ends[0], p.ends[1]
	for range 300 {
		a.Send(at(1), make([]byte, MaxDatagram))
	}
	if p.Advance(time.Second); a.Send(at(1), make([]byte, MaxDatagram+1)) || len(b.heard) != 101 || (b.last().Arrived-141*ms).Abs() > ms/10 {
		t.Errorf("%d came, the last at %v", len(b.heard), b.last().Arrived)
	}
}

func TestBehindNATAMachineDialsButIsNotDialled(t *testing.T) {
	for _, kind := range []links.NAT{links.Firewall, links.Cone, links.Symmetric} {
		p := newPair(t, 1, func(m []links.Machine) { m[0].NAT = kind })
		p.ends[1].Dial(at(0), 0)
		if p.Advance(10 * time.Second); !errors.Is(p.ends[1].last().Err, ErrTimeout) {
			t.Errorf("kind %d: a dial gave %+v", kind, p.ends[1].heard)
		}
		a, b := p.connect(t)
		a.Send(at(1), nil)
		p.Advance(time.Second)
		seen := b.last().From
		b.Send(seen, []byte("reply, "))
		p.Advance(time.Second)
		b.write([]byte("in time"))
		p.Advance(35 * time.Second)
		b.Send(seen, []byte("too late"))
		b.write([]byte("too late"))
		if p.Advance(10 * time.Second); string(a.received) != "reply, in time" || !errors.Is(b.last().Err, ErrTimeout) {
			t.Errorf("kind %d: %q came, and then %v", kind, a.received, b.last().Err)
		}
	}
}
