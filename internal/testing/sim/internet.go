package sim

import (
	"math/rand/v2"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/netsim"
	"tidewater/internal/testing/simlink"
	"tidewater/internal/transport/link"
)

// A world may have an internet. Members then talk through the real link logic, over packets, in place of network.go.
// Cuts and the weather's losses strike packets. A mirror's pipe stays as it is, and only takes the distance from there.

// internet is the packet network of a world.
type internet struct {
	*netsim.Network
	lines  *links.World
	choked map[*links.Machine]links.Machine // as each was before
}

// internetMembers is how many members it has machines for. Faults admit far fewer.
const internetMembers = 64

// connect gives an internet to a world in which nothing has run, and a mirror to every third founder. The founders get lines of all classes.
func (w *World) connect(seed uint64) {
	// Pauses stand in for freezes. No search could wait for a geostationary line.
	profile, err := links.Parse(pick(w, []string{"profile", "thin", "thin,cut=8"}) + ",healthy,ashore,open,nat-idle=5m")
	if err != nil {
		panic(err)
	}
	lines := profile.World(seed, w.rng.Perm(internetMembers))
	for range max(len(w.Nodes)-2, 1) { // so that there are two relays
		lines.Machines[w.rng.IntN(len(w.Nodes))].NAT = pick(w, []links.NAT{links.Open, links.Firewall, links.Cone, links.Symmetric})
	}
	w.internet = &internet{Network: netsim.New(lines, func(int) netsim.Timeline { return timeline{w, nil} }), lines: lines, choked: map[*links.Machine]links.Machine{}}
	w.internet.Blocks = func(from, to int) bool {
		_, cut := w.cuts[direction{machineIDOf(from), machineIDOf(to)}]
		return cut || w.chance(w.Weather.Loss)
	}
	w.maxExcess *= w.eventsAMessage()
	w.logf("the links are %v", profile)
	w.refound(func(i int) bool { return i%3 == 1 })
}

// eventsAMessage is about how many events one message takes, with its packets, their acknowledgements and its timers.
func (w *World) eventsAMessage() uint64 {
	if w.internet == nil {
		return 1
	}
	return 5
}

// number returns that of a node or a mirror in the internet.
func (n *Node) number() int {
	if n.of != nil {
		return internetMembers + int(n.ID)
	}
	return int(n.ID)
}

func machineIDOf(number int) wire.MachineID {
	return wire.NodeID(number % internetMembers).Machine(number / internetMembers)
}

// addr returns the address that the roster gets for a machine. Only an internet has a use for it.
func (w *World) addr(number int, otherwise string) string {
	if w.internet == nil {
		return otherwise
	}
	return simlink.Addr(number)
}

// timeline is the world's events: those of a process or, with none, those of the machines' kernels.
type timeline struct {
	world   *World
	process *process
}

func (t timeline) Now() time.Duration                           { return t.world.now }
func (t timeline) Send(_ int, at time.Duration, e netsim.Event) { t.At(at, e) }

func (t timeline) At(at time.Duration, e netsim.Event) {
	t.world.after(max(at-t.world.now, 0), t.process, e.Fire)
}

// network returns what a new process sends by, and how long its messages wait.
func (p *process) network() (_ wire.Net, lag func() time.Duration) {
	if p.node.world.internet == nil {
		return wire.Over(p), func() time.Duration { return p.lag.At(p.node.world.now) }
	}
	p.sockets = new(simlink.Sockets)
	return p.sockets.Net(), p.sockets.Lag
}

// listen opens the peer port of a process that has opened its folder.
func (p *process) listen() {
	if n := p.node; p.sockets != nil {
		p.sockets.Open(&n.world.internet.Hosts[n.number()], timeline{n.world, p}, n.identity())
		p.followRoster()
	}
}

// followRoster starts the links once the roster has this machine, and tells them of each later one.
func (p *process) followRoster() {
	n, w := p.node, p.node.world
	if p.sockets == nil || p.chain == nil || n.process != p {
		return
	}
	if p.sockets.Links != nil {
		p.sockets.Links.SetRoster(p.chain.Current())
		return
	}
	if _, admitted := n.machineIn(p.chain.Current()); !admitted {
		return
	}
	node := link.Node{Key: n.key, Chain: p.chain, Log: p.node.logger(), Handle: p.handle, LinkDown: func(wire.MachineID) {}, CatchUp: func(entry []byte) error {
		p.reached = true
		return p.catchUp(entry)
	}}
	if p.Member != nil {
		node.Key, node.LinkDown = w.alliance.Keys[n.ID], p.LinkDown
		node.Parted = func(from wire.NodeID, body []byte) { p.Witness.Parted(p.clock(), from, body) }
	}
	if err := p.sockets.Link(node, rand.New(rand.NewPCG(w.rng.Uint64(), 0))); err != nil {
		w.violate("%s has no links: %v", n.Archive, err)
	}
}

// handle takes a message from the links. The world learns of it only now, where network.go tells it at the sending.
func (p *process) handle(from wire.ReturnAddress, kind wire.Kind, body []byte) {
	if p.dead {
		return
	}
	if sender := p.machineAt(from.Machine).process; sender != nil {
		sender.noteSending(kind, body)
	}
	if err := p.role.Receive(from, kind, body); err != nil {
		p.failed(err)
	}
}

// partByLinks is one try at giving a member this node's parting.
func (p *process) partByLinks(to *roster.Member, body []byte, failed func()) {
	p.sockets.Links.Part(to, body, func(_ uint64, err error) {
		if err != nil {
			failed()
		}
	})
}

// unplug makes the machine silent, so that no stream is closed.
func (n *Node) unplug() {
	if n.world.internet != nil {
		n.world.internet.Hosts[n.number()].PowerOff()
	}
}

// strikeInternet draws from the faults that leave each key with one process at one address.
func (f *faults) strikeInternet() {
	either := f.either
	f.draw(
		either(f.kill), either(f.crash), either(f.crashMidway), either(f.pause), either(f.isolate), f.restartAll, f.partition, f.storm, f.skew,
		f.join, f.leaveSparingRelays, f.reset, f.reconfigure, f.joinUnseen, f.choke, f.choke, f.renumber,
	)
}

// leaveSparingRelays is leave, unless members behind NAT would then have only one relay, which checkAbsence may stop.
func (f *faults) leaveSparingRelays(n *Node) {
	closed, open := 0, 0
	for _, other := range f.Nodes {
		switch {
		case other == n || other.removed:
		case f.internet.lines.Machines[other.number()].NAT == links.Open:
			open++
		default:
			closed++
		}
	}
	if closed < 2 || open >= 2 {
		f.leave(n)
	}
}

// choke leaves a node's line so slow that its queues overflow.
func (f *faults) choke(n *Node) {
	m := &f.internet.lines.Machines[n.number()]
	if _, choked := f.internet.choked[m]; !choked {
		f.logf("the line of %s is choked", n.Archive)
		f.internet.choked[m] = *m
		m.Up, m.Down, m.Buffer = chokedRate, chokedRate, pick(f.World, []time.Duration{100 * time.Millisecond, 5 * time.Second})
		f.later(f.unchoke)
	}
}

// unchoke gives every line its rate back.
func (w *World) unchoke() {
	if w.choked() {
		w.logf("no line is choked")
		for m, was := range w.internet.choked {
			*m = was
		}
		clear(w.internet.choked)
		w.roughAt = w.now
	}
}

func (w *World) choked() bool { return w.internet != nil && len(w.internet.choked) > 0 }

// chokedRate is in bytes a second.
const chokedRate = 2000

// renumber gives every NAT a new outside address.
func (f *faults) renumber(*Node) {
	f.logf("the NATs are renumbered")
	for i := range f.internet.Hosts {
		f.internet.Hosts[i].Router.Renumber()
	}
}
