// Package netsim is a network of packets in virtual time, over the lines and routers of a links.World. Each machine has a
// kernel with UDP, and with TCP under TLS as Linux and Go would run them. It encrypts nothing, but counts those bytes.
//
// A machine's state is touched only by its own events, so machines may run in parallel.
package netsim

import (
	"net/netip"
	"time"

	"tidewater/internal/testing/links"
)

// Event is something that happens at one machine.
type Event = interface{ Fire() }

// Timeline is one machine's clock and events. Events of one moment keep the order in which one machine scheduled them.
type Timeline interface {
	Now() time.Duration
	// At schedules an event at this machine, and Send at another.
	At(at time.Duration, e Event)
	Send(machine int, at time.Duration, e Event)
}

// Network is the machines of one world.
type Network struct {
	Hosts []Host
	// Blocks, if set, reports whether packets from one machine to another vanish.
	Blocks func(from, to int) bool

	world *links.World
}

// New returns a network whose machines are on, and run no process.
func New(w *links.World, timeline func(machine int) Timeline) *Network {
	n := &Network{Hosts: make([]Host, len(w.Machines)), world: w}
	for i := range n.Hosts {
		n.Hosts[i] = Host{Line: w.Line(i), Router: w.Router(i), network: n, number: i, timeline: timeline(i)}
	}
	return n
}

// Host is one machine's kernel.
type Host struct {
	Line   *links.Line
	Router *links.Router
	Tunnel Tunnel
	// DropsDatagrams says that a firewall lets none in.
	DropsDatagrams bool
	// DropsSegments is the same for TCP.
	DropsSegments bool
	// Sent is the bytes of its packets, with their headers, by use, and Packets their number.
	Sent, Packets [Uses]int64

	network   *Network
	number    int
	timeline  Timeline
	off       bool
	boots     uint32 // a stream of an earlier one no longer exists
	processes []*Process
	dials     uint32
	entering  int // packets that the line has taken in, and not yet handed over
	spare     []*packet
}

// Use is what a packet is for.
type Use uint8

// The uses.
const (
	Datagrams   Use = iota
	StreamData      // sent for the first time
	Retransmits     // of stream data
	Control         // bare acknowledgements, probes, and the packets that open and reset connections
	Uses            // how many there are
)

// The sizes of headers, with IPv4's. TCP's has timestamps.
const udpHeader, tcpHeader = 28, 52

// The most that a datagram can carry, and that one packet of a stream does.
const (
	MaxDatagram = links.MTU - udpHeader
	SegmentSize = links.MTU - tcpHeader
)

// PowerOff ends the processes and all their streams without a word. The machine is silent until the next Open.
func (h *Host) PowerOff() {
	for _, p := range h.processes {
		p.ended = true
	}
	h.off, h.processes, h.boots = true, nil, h.boots+1
}

// packet is on its way, and is the event of its arrival: first at a line, and then at the kernel behind it.
type packet struct {
	host     *Host // the one that it goes to
	from, to netip.AddrPort
	size     int
	protocol links.Protocol
	use      Use
	entered  bool

	data []byte // of a datagram
	segment
}

func (h *Host) newPacket(protocol links.Protocol, size int) (p *packet) {
	if last := len(h.spare) - 1; last >= 0 {
		p, h.spare = h.spare[last], h.spare[:last]
	} else {
		p = new(packet)
	}
	p.protocol, p.size = protocol, size
	return p
}

func (h *Host) recycle(p *packet) {
	const mostSpare = 256
	if *p = (packet{}); len(h.spare) < mostSpare {
		h.spare = append(h.spare, p)
	}
}

// send sends a packet from one of the machine's ports.
func (h *Host) send(p *packet, use Use, port uint16, to netip.AddrPort) {
	n, now := h.network, h.timeline.Now()
	h.Sent[use] += int64(p.size)
	h.Packets[use]++
	machine, ok := n.world.At(to.Addr())
	if ok && machine == h.number { // no line is on the way
		p.host, p.from, p.to = h, netip.AddrPortFrom(to.Addr(), port), to
		h.timeline.At(now, (*looped)(p))
		return
	}
	if !ok {
		h.recycle(p)
		return
	}
	p.host, p.from, p.to, p.use = &n.Hosts[machine], h.Router.Out(now, p.protocol, port, to), to, use
	h.Tunnel.Out.take(h, p, (*Host).leave)
}

// leave puts a packet on the line.
func (h *Host) leave(p *packet) {
	n, machine := h.network, p.host.number
	at, ok := h.Line.Leave(h.timeline.Now(), machine, p.size)
	if !ok || n.Blocks != nil && n.Blocks(h.number, machine) {
		h.recycle(p)
		return
	}
	h.timeline.Send(machine, at, p)
}

// looped is a packet from a machine to itself.
type looped packet

func (l *looped) Fire() { l.host.receive((*packet)(l), l.to.Port()) }

// negligible is a wait on a line that is not worth an event.
const negligible = 50 * time.Microsecond

func (p *packet) Fire() {
	h := p.host
	now := h.timeline.Now()
	if p.entered {
		h.entering--
	} else if at, ok := h.Line.Enter(now, p.size); !ok {
		h.recycle(p)
		return
	} else if at > now+negligible || h.entering > 0 {
		p.entered, h.entering = true, h.entering+1
		h.timeline.At(at, p)
		return
	}
	h.Tunnel.In.take(h, p, (*Host).enter)
}

// enter takes a packet from the line.
func (h *Host) enter(p *packet) {
	if port, ok := h.Router.In(h.timeline.Now(), p.protocol, p.from, p.to); ok {
		h.receive(p, port)
	}
	h.recycle(p)
}

func (h *Host) receive(p *packet, port uint16) {
	switch {
	case h.off, p.protocol == links.TCP && h.DropsSegments:
	case p.protocol == links.TCP:
		h.receiveSegment(p, port)
	case !h.DropsDatagrams:
		if listener := h.listener(port); listener != nil {
			listener.receiveDatagram(p)
		}
	}
}

// listener returns the process that has a port, or nil.
func (h *Host) listener(port uint16) *Process {
	for _, p := range h.processes {
		if p.Port == port {
			return p
		}
	}
	return nil
}
