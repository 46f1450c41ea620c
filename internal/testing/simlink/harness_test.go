package simlink

import (
	"bytes"
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/netsim"
	"tidewater/internal/transport/link"
)

const mbit = 1e6 / 8

// world runs links, and nothing above them, on a network of packets.
type world struct {
	*testing.T
	*rostertest.Alliance
	lines    *links.World
	network  *netsim.Network
	random   *rand.Rand
	machines []*machine // nil where none runs

	now    time.Duration
	events []event // the latest first
}

type event struct {
	at time.Duration
	netsim.Event
	of *machine // nil for a kernel's
}

// newWorld has a machine behind each router, and starts none.
func newWorld(t *testing.T, profile string, seed uint64, routers ...links.NAT) *world {
	p, err := links.Parse(profile)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), machines: make([]*machine, len(routers))}
	w.lines = p.World(seed, w.random.Perm(len(routers)))
	var addrs []string
	for i, router := range routers {
		addrs, w.lines.Machines[i].NAT = append(addrs, Addr(i)), router
	}
	w.Alliance, w.network = rostertest.NewAt(addrs, 1), netsim.New(w.lines, func(int) netsim.Timeline { return w })
	return w
}

func (w *world) Now() time.Duration                           { return w.now }
func (w *world) At(at time.Duration, e netsim.Event)          { w.add(event{at, e, nil}) }
func (w *world) Send(_ int, at time.Duration, e netsim.Event) { w.At(at, e) }

func (w *world) add(e event) {
	e.at = max(e.at, w.now)
	i, _ := slices.BinarySearchFunc(w.events, e.at, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.events = slices.Insert(w.events, i, e)
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[len(w.events)-1].at <= end {
		e := w.events[len(w.events)-1]
		switch w.events, w.now = w.events[:len(w.events)-1], e.at; {
		case e.of != nil && w.machines[e.of.id] != e.of:
		case e.of != nil && e.of.pausedUntil > w.now:
			e.at = e.of.pausedUntil
			w.add(e)
		default:
			e.Fire()
		}
	}
	w.now = end
}

// within runs until something holds, and returns how long that took.
func (w *world) within(limit time.Duration, what string, holds func() bool) time.Duration {
	w.Helper()
	began := w.now
	for ; !holds(); w.run(10 * time.Millisecond) {
		if w.now-began > limit {
			w.Fatalf("not within %v: %s", limit, what)
		}
	}
	return w.now - began
}

// machine answers each ask with answer, or else with the ask.
type machine struct {
	*link.Core
	world       *world
	id          wire.MachineID
	sockets     Sockets
	pausedUntil time.Duration

	answer  []byte
	answers map[wire.MachineID]int // that it has got
	inbox   [][]byte               // of other kinds
	downs   int
}

func (m *machine) Now() time.Duration                  { return m.world.now }
func (m *machine) At(at time.Duration, e netsim.Event) { m.world.add(event{at, e, m}) }

func (w *world) start(id int, limits link.Limits) *machine {
	m := w.startCold(id, limits)
	m.Start()
	return m
}

// startCold starts a machine that dials only for a message.
func (w *world) startCold(id int, limits link.Limits) *machine {
	m := &machine{world: w, id: wire.MachineID(id), answers: map[wire.MachineID]int{}}
	w.machines[id] = m
	m.sockets.Open(&w.network.Hosts[id], m, rostertest.Public(w.Keys[id]))
	node := link.Node{
		Key: w.Keys[id], Chain: w.Chain(vfs.NewMem()), Log: slog.New(slog.DiscardHandler), Limits: limits, Handle: m.handle, LinkDown: func(wire.MachineID) { m.downs++ },
	}
	core, err := link.New(link.Config{Node: node, Host: host{&m.sockets}, Port: port{m.sockets.kernel}, Random: rand.New(rand.NewPCG(w.random.Uint64(), 0))})
	if err != nil {
		w.Fatal(err)
	}
	m.Core, m.sockets.Links = core, core
	return m
}

// startRest starts those that are not running.
func (w *world) startRest() {
	for id, m := range w.machines {
		if m == nil {
			w.start(id, link.Limits{})
		}
	}
}

func (m *machine) handle(from wire.ReturnAddress, kind wire.Kind, body []byte) {
	switch {
	case kind == wire.Ask && m.answer != nil:
		m.Reply(from, wire.ForAsk, m.answer)
	case kind == wire.Ask:
		m.Reply(from, wire.ForAsk, body)
	case kind == wire.Answer:
		m.answers[from.Machine]++
	default:
		m.inbox = append(m.inbox, bytes.Clone(body))
	}
}

const deadline = 750 * time.Millisecond

func (m *machine) ask(to *machine) {
	m.Request(wire.Request{To: to.id, Purpose: wire.ForAsk, Within: deadline}, []byte("ask"))
}

func (m *machine) sent(purpose string) (bytes int) {
	for _, t := range m.Stats().Sent {
		if t.Purpose == purpose {
			bytes = int(t.Bytes)
		}
	}
	return bytes
}

// everyPair reports whether something holds from each running machine to each other one. It always visits all.
func (w *world) everyPair(holds func(from, to *machine) bool) bool {
	all := true
	for _, from := range w.machines {
		for _, to := range w.machines {
			all = (from == nil || to == nil || from == to || holds(from, to)) && all
		}
	}
	return all
}

func isUp(from, to *machine) bool { return from.Path(to.id).State == wire.Up }

// allTalk sends one message over every link, and reports whether all come within a second. So it fails for a link that is dead and has not been replaced.
func (w *world) allTalk() bool {
	up := w.everyPair(func(from, to *machine) bool {
		to.inbox = nil
		return isUp(from, to) && from.Send(to.id, wire.ForGossip, []byte{byte(from.id)})
	})
	w.run(time.Second)
	return up && w.everyPair(func(from, to *machine) bool {
		return slices.ContainsFunc(to.inbox, func(body []byte) bool { return body[0] == byte(from.id) })
	})
}
