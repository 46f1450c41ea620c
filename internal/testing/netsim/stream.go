package netsim

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"slices"
	"time"

	"tidewater/internal/testing/links"
)

// The reasons for which a stream ends, beside io.EOF.
var (
	ErrRefused = errors.New("connection refused")
	ErrReset   = errors.New("connection reset by peer")
	ErrTimeout = errors.New("connection timed out")
)

// A TLS record has at most maxRecord bytes of data, and recordOverhead more on the wire.
const maxRecord, recordOverhead = 1 << 14, 22

// Flights has the bytes of the three flights of a mutual TLS 1.3 handshake with Ed25519 keys. The dialler sends the first.
var Flights = [...]int{230, 730, 480}

// Stream is one end of a TCP connection under TLS. Millions may be idle, so it holds little until it has something to send.
type Stream struct {
	// Owner is for the process's own use.
	Owner any

	process *Process
	other   *Stream // the other end. Only that end's events may look into it
	peer    *identity
	remote  address
	port    uint16
	boot    uint32
	place   int32 // in process.streams
	serial  uint32
	service Service
	dialled bool
	state   state
	use     usage
	flights uint8 // of the handshake, sent and received so far

	control
	inbound
	out     *outbound     // nil while all is acknowledged
	timerAt time.Duration // when its timer fires, or zero
}

// Service tells apart the kinds of stream that share a port. The dialler chooses it.
type Service uint8

// identity is what a handshake proves of a process.
type identity = Config

// state is the kernel's view of a stream.
type state uint8

const (
	connecting state = iota // the dialler has sent SYN
	accepting               // the acceptor has answered it
	established
	gone
)

// usage is the process's view of a stream.
type usage uint8

const (
	shaking usage = iota
	open
	held   // open, and left unread
	closed // by the process, or it has heard of the end
)

// address is a netip.AddrPort in a fifth of the space.
type address struct {
	ip   [4]byte
	port uint16
}

func (a address) addrPort() netip.AddrPort { return netip.AddrPortFrom(netip.AddrFrom4(a.ip), a.port) }

func addressOf(a netip.AddrPort) address { return address{a.Addr().As4(), a.Port()} }

// Dial begins a stream to an IPv4 address.
func (p *Process) Dial(to netip.AddrPort, service Service) *Stream {
	const firstPort, ports = 32768, 28232 // as in Linux
	h := p.host
	h.dials++
	s := p.newStream(uint16(firstPort+h.dials%ports), to, service, h.dials*uint32(len(h.network.Hosts))+uint32(h.number))
	if s.dialled, s.state = true, connecting; p.ended {
		s.forget()
	} else {
		s.sendOpening()
	}
	return s
}

func (p *Process) newStream(port uint16, remote netip.AddrPort, service Service, serial uint32) *Stream {
	s := &Stream{process: p, remote: addressOf(remote), port: port, boot: p.host.boots, place: int32(len(p.streams)), service: service, serial: serial}
	s.control, s.out = newControl(), &outbound{waitingSince: s.now()}
	p.streams = append(p.streams, s)
	return s
}

func (s *Stream) now() time.Duration { return s.process.host.timeline.Now() }

// Local returns the address of this end, as its own machine knows it.
func (s *Stream) Local() netip.AddrPort {
	return netip.AddrPortFrom(links.Addr(s.process.host.number), s.port)
}

// Remote returns the address of the other end, as packets from there show it.
func (s *Stream) Remote() netip.AddrPort { return s.remote.addrPort() }

// Dialled reports whether this end began the stream.
func (s *Stream) Dialled() bool { return s.dialled }

// Service returns the one that was dialled.
func (s *Stream) Service() Service { return s.service }

// PeerKey returns the other end's key, once the stream has Opened.
func (s *Stream) PeerKey() ed25519.PublicKey { return s.peer.Key }

// Serial returns a number that both ends know, and that other streams do not have. It can stand for a shared secret.
func (s *Stream) Serial() uint32 { return s.serial }

// RoundTrip returns the kernel's smoothed estimate, less what delayed acknowledgements may have added to it.
func (s *Stream) RoundTrip() time.Duration {
	return max(s.least.duration(), s.smoothed.duration()-ackDelay)
}

// Room returns how many more bytes should be written. Once it has fallen to zero, a Writable notice follows.
func (s *Stream) Room() int {
	if s.out == nil {
		return s.process.UnsentLimit
	}
	return max(s.process.UnsentLimit-s.out.unsent, 0)
}

// Write sends a copy of each record, whatever the Room. The other end gets one of over 16 KiB as several.
func (s *Stream) Write(records ...[]byte) {
	if s.state != established || s.use == closed || !s.exists() {
		return
	}
	for _, record := range records {
		for part := range slices.Chunk(bytes.Clone(record), maxRecord) {
			s.queue(chunk{kind: Record, data: part, size: len(part) + recordOverhead})
		}
	}
	if s.transmit(); s.Room() == 0 {
		s.out.full = true
	}
}

// Hold stops or resumes the Records of an open stream. Those that come meanwhile fill the kernel's buffer.
func (s *Stream) Hold(hold bool) {
	switch {
	case hold && s.use == open:
		s.use = held
	case !hold && s.use == held:
		// They are older than any notice that waits.
		p, waiting := s.process, s.extra().held
		s.use, s.more.held = open, nil
		idle := p.taken == len(p.notices)
		if p.notices = slices.Insert(p.notices, p.taken, waiting...); idle && len(waiting) > 0 {
			p.Wake()
		}
	}
}

// Close ends the stream once what was written has been sent. No more notices of it follow.
func (s *Stream) Close() {
	if s.use == closed {
		return
	}
	if s.use = closed; s.state != established || !s.exists() {
		s.forget()
		return
	}
	s.queue(chunk{kind: Ended, size: 1})
	s.transmit()
}

// hear applies a notice as the process takes it, and reports whether the program should see it.
func (s *Stream) hear(n *Notice) bool {
	if s.use == held && n.Kind != Writable {
		s.extra().held = append(s.extra().held, *n)
		return false
	}
	s.unread -= int32(len(n.Data))
	switch {
	case s.use == closed:
		return false
	case n.Kind == Ended:
		known := s.use != shaking || s.dialled
		s.use = closed
		return known
	case n.Kind == Connected:
		s.sendFlight()
		return true
	case n.Kind != handshake:
		return true
	}
	s.flights++
	if s.sendFlight(); int(s.flights) < len(Flights) {
		return false
	}
	s.use, n.Kind = open, Opened
	return true
}

// sendFlight sends the next of the handshake, if there is one.
func (s *Stream) sendFlight() {
	if int(s.flights) < len(Flights) && s.state == established {
		s.queue(chunk{kind: handshake, size: Flights[s.flights]})
		s.flights++
		s.transmit()
	}
}

// end forgets the stream, and tells the process why.
func (s *Stream) end(cause error) {
	s.forget()
	s.process.notify(Notice{Kind: Ended, Stream: s, Err: cause})
}

// forget removes the stream from the kernel.
func (s *Stream) forget() {
	if s.state == gone {
		return
	}
	p := s.process
	if s.state == accepting {
		delete(p.accepting, s.other)
	}
	last := p.streams[len(p.streams)-1]
	p.streams[s.place], last.place = last, s.place
	p.streams[len(p.streams)-1], p.streams = nil, p.streams[:len(p.streams)-1]
	s.state, s.out, s.other = gone, nil, nil
}

func (s *Stream) exists() bool { return s.state != gone && s.boot == s.process.host.boots }
