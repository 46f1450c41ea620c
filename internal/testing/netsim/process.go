package netsim

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"slices"
	"time"

	"tidewater/internal/testing/links"
)

// Config is a process's identity, and the options of its sockets.
type Config struct {
	// Port takes its datagrams and the streams that others dial.
	Port uint16
	// Key is what it shows in handshakes.
	Key ed25519.PublicKey
	// Wake says that Next has something, after it had nothing. It is called within the kernel, so it may only schedule an event.
	Wake func()
	// AckTimeout ends a stream whose data has waited that long for an acknowledgement.
	AckTimeout time.Duration
	// KeepAlive, unless it is zero, is how long a dialled stream may hear nothing before the kernel probes it.
	KeepAlive time.Duration
	// ProbeTimeout, unless it is zero, replaces AckTimeout for such a probe.
	ProbeTimeout time.Duration
	// UnsentLimit is the bytes that a stream takes beyond those that it has sent.
	UnsentLimit int
}

// Process is the sockets of one run of a program. What arrives waits in them until the program calls Next.
type Process struct {
	Config

	host      *Host
	ended     bool
	notices   []Notice
	taken     int // of the notices
	datagrams int // among the rest
	streams   []*Stream
	accepting map[*Stream]*Stream // by the dialler's end, until it has answered
}

// Notice is something that has happened at a process's sockets.
type Notice struct {
	Kind    NoticeKind
	Arrived time.Duration
	Stream  *Stream        // nil for a Datagram
	From    netip.AddrPort // of a Datagram
	Data    []byte         // which the process may keep or change
	Err     error          // why the stream Ended
}

// NoticeKind says what has happened.
type NoticeKind uint8

// The kinds. A stream that was accepted is first heard of when it has Opened, and one that was dialled may have Ended without that.
const (
	Datagram  NoticeKind = iota
	Connected            // TCP has, and TLS is yet to. Only the dialler hears of it
	Opened               // the handshake is complete
	Record               // some of what the other end wrote
	Writable             // there is Room again
	Ended                // it is the stream's last
	handshake            // the other end's flight has come
)

// DatagramBuffer is how many bytes of datagrams wait at most. The kernel reckons datagramCost for each, whatever its size.
const DatagramBuffer, datagramCost = 4 << 20, 2 << 10

// Open starts a process on the machine, which must have no other with its port.
func (h *Host) Open(cfg Config) *Process {
	p := &Process{Config: cfg, host: h, accepting: map[*Stream]*Stream{}}
	h.off, h.processes = false, append(h.processes, p)
	return p
}

// Exit ends the process. The kernel closes its streams, and refuses new ones.
func (p *Process) Exit() {
	if p.ended {
		return
	}
	for _, s := range slices.Clone(p.streams) {
		s.Close()
	}
	p.ended, p.notices, p.taken = true, nil, 0
	p.host.processes = slices.DeleteFunc(p.host.processes, func(other *Process) bool { return other == p })
}

// Send sends a copy of a datagram, and reports false if it is longer than MaxDatagram.
func (p *Process) Send(to netip.AddrPort, data []byte) bool {
	if len(data) > MaxDatagram || p.ended {
		return false
	}
	out := p.host.newPacket(links.UDP, udpHeader+len(data))
	out.data = bytes.Clone(data)
	p.host.send(out, Datagrams, p.Port, to)
	return true
}

func (p *Process) receiveDatagram(in *packet) {
	if p.datagrams < DatagramBuffer/datagramCost {
		p.datagrams++
		p.notify(Notice{Kind: Datagram, From: in.from, Data: in.data})
	}
}

func (p *Process) notify(n Notice) {
	if p.ended {
		return
	}
	n.Arrived = p.host.timeline.Now()
	if p.notices = append(p.notices, n); len(p.notices) == p.taken+1 {
		p.Wake()
	}
}

// Waiting reports whether Next may have something.
func (p *Process) Waiting() bool { return p.taken < len(p.notices) && !p.ended }

// Datagrams returns how many have arrived that Next has yet to return.
func (p *Process) Datagrams() int { return p.datagrams }

// Next returns the oldest thing that the process has not heard of. Handshakes advance only within it.
func (p *Process) Next() (_ Notice, ok bool) {
	for p.Waiting() {
		n := p.notices[p.taken]
		p.notices[p.taken] = Notice{}
		if p.taken++; p.taken == len(p.notices) || p.taken > 1024 && p.taken > len(p.notices)/2 {
			p.notices, p.taken = slices.Delete(p.notices, 0, p.taken), 0
		}
		if n.Kind == Datagram {
			p.datagrams--
			return n, true
		}
		if n.Stream.hear(&n) {
			return n, true
		}
	}
	return Notice{}, false
}
