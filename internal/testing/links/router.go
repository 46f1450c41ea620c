package links

import (
	"maps"
	"net/netip"
	"time"
)

// NAT says who can reach a machine.
type NAT uint8

// The kinds. All but Open let a packet in only from an address and port that the machine has lately sent to.
const (
	Open      NAT = iota
	Firewall      // changes no packet
	Cone          // has an outside address of its own, and keeps the machine's ports
	Symmetric     // has one too, and takes a new port for each destination
)

// MarshalText gives its name.
func (n NAT) MarshalText() ([]byte, error) {
	return []byte([...]string{"open", "firewall", "cone", "symmetric"}[n]), nil
}

// Protocol is the number of a transport protocol.
type Protocol uint8

// The protocols.
const (
	TCP Protocol = 6
	UDP Protocol = 17
)

// Router is what stands between a machine and its line.
type Router struct {
	kind    NAT
	outside netip.Addr
	idle    time.Duration

	mappings map[flow]mapping // by the outside port
	ports    map[flow]uint16  // of a Symmetric one: the outside port, by the inside one
	lastPort uint16
	sweepAt  time.Duration
}

// flow is a port at this end, and whom it talks to.
type flow struct {
	remote           [4]byte
	remotePort, port uint16
	protocol         Protocol
}

type mapping struct {
	expires time.Duration
	inside  uint16
}

// firstPort is the lowest that a Symmetric router takes.
const firstPort = 1024

// Router returns a machine's router, with no mappings.
func (w *World) Router(machine int) *Router {
	r := &Router{kind: w.Machines[machine].NAT, outside: Addr(machine), idle: w.natIdle, mappings: map[flow]mapping{}, ports: map[flow]uint16{}}
	r.Renumber()
	return r
}

// Renumber gives a NAT another outside address, as its provider does now and then, and so ends all mappings.
func (r *Router) Renumber() {
	if r.kind == Cone || r.kind == Symmetric {
		b := r.outside.As4()
		b[1] = max(b[1]+1, ownNet+1)
		r.outside = netip.AddrFrom4(b)
		clear(r.mappings)
		clear(r.ports)
	}
}

// Out returns the source that a packet from one of the machine's ports has outside.
func (r *Router) Out(now time.Duration, protocol Protocol, port uint16, to netip.AddrPort) netip.AddrPort {
	if r.kind == Open {
		return netip.AddrPortFrom(r.outside, port)
	}
	r.sweep(now)
	f := flow{to.Addr().As4(), to.Port(), port, protocol}
	if r.kind == Symmetric {
		f.port = r.portFor(now, f)
	}
	r.mappings[f] = mapping{now + r.idle, port}
	return netip.AddrPortFrom(r.outside, f.port)
}

func (r *Router) portFor(now time.Duration, inside flow) uint16 {
	f := inside
	f.port = r.ports[inside]
	if m := r.mappings[f]; now < m.expires && m.inside == inside.port {
		return f.port
	}
	r.lastPort = max(r.lastPort+1, firstPort)
	r.ports[inside] = r.lastPort
	return r.lastPort
}

// In returns the port of the machine that a packet from outside goes to, if it is let in.
func (r *Router) In(now time.Duration, protocol Protocol, from, to netip.AddrPort) (port uint16, ok bool) {
	if r.kind == Open || to.Addr() != r.outside {
		return to.Port(), to.Addr() == r.outside
	}
	f := flow{from.Addr().As4(), from.Port(), to.Port(), protocol}
	m := r.mappings[f]
	if now >= m.expires {
		return 0, false
	}
	r.mappings[f] = mapping{now + r.idle, m.inside}
	return m.inside, true
}

// sweep frees the memory of expired mappings.
func (r *Router) sweep(now time.Duration) {
	if now < r.sweepAt {
		return
	}
	r.sweepAt = now + r.idle
	maps.DeleteFunc(r.mappings, func(_ flow, m mapping) bool { return now >= m.expires })
	maps.DeleteFunc(r.ports, func(f flow, outside uint16) bool {
		f.port = outside
		return now >= r.mappings[f].expires
	})
}
