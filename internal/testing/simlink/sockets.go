// Package simlink is to a simulated machine what package peer is to a real one: it gives the real link logic its streams,
// datagrams and timers, here those of package netsim. It also carries the link between a node and its mirror.
package simlink

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/netsim"
	"tidewater/internal/transport/link"
)

// Port is every machine's peer port.
const Port = 7701

// Addr returns the address that the roster should have for a machine of the world.
func Addr(machine int) string { return netip.AddrPortFrom(links.Addr(machine), Port).String() }

// Process is the time and the events of one run of a program. An event waits while the process cannot run, and never comes once it has ended.
type Process interface {
	Now() time.Duration
	At(at time.Duration, e netsim.Event)
}

// Sockets is one process's part of the network. Every message is dropped until Link.
type Sockets struct {
	// Links is nil until Link.
	Links *link.Core

	process Process
	kernel  *netsim.Process
	mirror  *mirrorEnd // nil unless the process is a mirror
}

// The services that share the port.
const (
	peers netsim.Service = iota
	mirroring
)

// Open opens the peer port of a process that shows key. It comes before all but Net and Lag.
func (s *Sockets) Open(host *netsim.Host, process Process, key ed25519.PublicKey) {
	s.openAt(Port, host, process, key)
}

func (s *Sockets) openAt(port uint16, host *netsim.Host, process Process, key ed25519.PublicKey) {
	s.process = process
	s.kernel = host.Open(netsim.Config{
		Port: port, Key: key, Wake: s.wake, AckTimeout: link.AckTimeout, KeepAlive: link.KeepAlive, UnsentLimit: link.UnsentLimit,
	})
}

// Link starts the links to the other members.
func (s *Sockets) Link(node link.Node, random *rand.Rand) (err error) {
	if s.Links, err = link.New(link.Config{Node: node, Host: host{s}, Port: port{s.kernel}, Random: random}); err == nil {
		s.Links.Start()
	}
	return err
}

// Exit closes all sockets, as the end of a process does.
func (s *Sockets) Exit() { s.kernel.Exit() }

// Net returns the way to the other members.
func (s *Sockets) Net() wire.Net {
	return wire.Switch(func(wire.MachineID) wire.Net {
		if s.Links == nil {
			return wire.Nowhere()
		}
		return s.Links
	})
}

// Lag returns how long messages have lately waited for the process.
func (s *Sockets) Lag() time.Duration {
	if s.Links == nil {
		return 0
	}
	return s.Links.Lag()
}

func (s *Sockets) wake() { s.process.At(s.process.Now(), (*reading)(s)) }

// reading is the event of taking one thing from the sockets. Other work gets a turn before the next.
type reading Sockets

func (r *reading) Fire() {
	s := (*Sockets)(r)
	n, ok := s.kernel.Next()
	if s.kernel.Waiting() {
		s.wake()
	}
	switch {
	case !ok:
	case n.Kind != netsim.Datagram:
		s.ownerOf(n.Stream).hear(n)
	case s.Links != nil:
		s.Links.ReceiveDatagram(n.Data, n.From, n.Arrived)
	}
}

// owner is what a stream belongs to.
type owner interface{ hear(netsim.Notice) }

func (s *Sockets) ownerOf(k *netsim.Stream) owner {
	switch {
	case k.Owner != nil:
	case k.Service() == mirroring:
		k.Owner = &pipe{sockets: s, kernel: k, end: s.mirror}
	default:
		k.Owner = &stream{sockets: s, kernel: k}
	}
	return k.Owner.(owner)
}

// host implements link.Host.
type host struct{ *Sockets }

func (h host) Now() time.Duration { return h.process.Now() }

func (h host) AfterFunc(d time.Duration, f func()) link.Timer { return h.after(d, f) }

func (s *Sockets) after(d time.Duration, f func()) *timer {
	t := &timer{process: s.process, fire: f}
	t.Reset(d)
	return t
}

// timer is pending while its generation is odd. Each Reset schedules one event, which does nothing unless it is of that generation.
type timer struct {
	process    Process
	fire       func()
	generation uint32
}

type alarm struct {
	*timer
	of uint32
}

func (t *timer) Stop() (pending bool) {
	pending = t.generation%2 == 1
	t.generation += t.generation % 2
	return pending
}

func (t *timer) Reset(d time.Duration) (pending bool) {
	pending = t.Stop()
	t.generation++
	t.process.At(t.process.Now()+max(d, 0), alarm{t, t.generation})
	return pending
}

func (a alarm) Fire() {
	if a.generation == a.of {
		a.Stop()
		a.fire()
	}
}

// port implements link.Port.
type port struct{ kernel *netsim.Process }

func (p port) Unread() bool { return p.kernel.Datagrams() > 0 }
func (p port) Buffer() int  { return netsim.DatagramBuffer }

func (p port) Send(_ netip.Addr, to netip.AddrPort, datagrams [][]byte) (sent int) {
	for _, datagram := range datagrams {
		if p.kernel.Send(to, datagram) {
			sent++
		}
	}
	return sent
}
