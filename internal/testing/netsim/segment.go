package netsim

import (
	"cmp"
	"io"
	"time"

	"tidewater/internal/testing/links"
)

// segment is the TCP part of a packet. Those with data are numbered one by one, and not by their bytes.
type segment struct {
	// sender and receiver stand for the ports and sequence numbers by which a kernel knows its connections. A SYN has no receiver.
	sender, receiver *Stream
	flag             flag
	// Of a SYN, and but for the service of its answer:
	service  Service
	serial   uint32
	identity *identity

	number uint32
	chunks []chunk // those that end in it
	sent   time.Duration

	// The sender has all before acked, and those from sackFrom up to sackTo. The newest that it has was sent at echo.
	acked, sackFrom, sackTo uint32
	echo                    time.Duration
}

type flag uint8

const (
	bare flag = iota // only acknowledges
	data
	syn
	synAck
	probe // asks for an acknowledgement
	reset
)

// chunk is a TLS record, a flight of the handshake, or the end of the stream. The reader gets none of it until all has come.
type chunk struct {
	data []byte
	size int // on the wire
	kind NoticeKind
}

const (
	// ackDelay is how long an acknowledgement waits for data that it can go with.
	ackDelay = 40 * time.Millisecond
	// unreadLimit is the bytes that wait for a process before the kernel takes no more.
	unreadLimit = 1 << 20
)

// inbound is the receiving half of a stream.
type inbound struct {
	expected uint32 // the number of the first segment that has not come
	unread   int32
	echo     time.Duration
	ackAt    time.Duration // when the acknowledgement that is owed must go, or zero
	heardAt  time.Duration
	more     *inboundRest
}

// inboundRest is what few streams need.
type inboundRest struct {
	early map[uint32][]chunk // segments that came after a gap
	// They have no gap from runFrom up to runTo, which is where the last one came.
	runFrom, runTo uint32
	held           []Notice
}

func (s *Stream) extra() *inboundRest {
	if s.more == nil {
		s.more = &inboundRest{early: map[uint32][]chunk{}}
	}
	return s.more
}

// emit sends a segment, which also acknowledges all that has come.
func (s *Stream) emit(use Use, size int, seg segment) {
	h := s.process.host
	seg.sender, seg.receiver, seg.sent, seg.acked, seg.echo = s, s.other, s.now(), s.expected, s.echo
	if m := s.more; m != nil && m.runTo > s.expected {
		seg.sackFrom, seg.sackTo = m.runFrom, m.runTo
	}
	p := h.newPacket(links.TCP, tcpHeader+size)
	p.segment, s.ackAt = seg, 0
	h.send(p, use, s.port, s.remote.addrPort())
}

// sendOpening sends a SYN, or the answer to one. Either is repeated each second.
func (s *Stream) sendOpening() {
	const options = 8
	seg := segment{flag: syn, service: s.service, serial: s.serial, identity: &s.process.Config}
	if s.state == accepting {
		seg.flag = synAck
	}
	s.emit(Control, options, seg)
	s.out.due = s.now() + time.Second
	s.arm()
}

func (h *Host) receiveSegment(p *packet, port uint16) {
	s := p.receiver
	if listener := h.listener(port); p.flag == syn && listener != nil {
		if s = listener.accepting[p.sender]; s == nil {
			s = listener.newStream(port, p.from, p.service, p.serial)
			s.state, s.other, s.peer, listener.accepting[p.sender] = accepting, p.sender, p.identity, s
		}
		s.echo = p.sent
		s.sendOpening()
		return
	}
	// A NAT that has forgotten a stream may send its packets from another port.
	known := s != nil && s.process.host == h && s.exists() && s.remote == addressOf(p.from) && s.port == port
	switch {
	case p.flag == reset && known && s.state == connecting:
		s.end(ErrRefused)
	case p.flag == reset && known:
		s.end(ErrReset)
	case p.flag == reset:
	case !known:
		h.refuse(p, port)
	default:
		s.receive(p)
	}
}

func (h *Host) refuse(p *packet, port uint16) {
	const size = 40
	out := h.newPacket(links.TCP, size)
	out.segment = segment{flag: reset, receiver: p.sender}
	h.send(out, Control, port, p.from)
}

func (s *Stream) receive(p *packet) {
	s.heardAt = s.now()
	switch {
	case s.state == connecting && p.flag != synAck:
		return
	case s.state != established:
		s.establish(p)
	}
	s.takeAck(&p.segment)
	switch {
	case s.state == gone:
		return
	case p.flag == data:
		s.takeData(p)
	case p.flag != bare:
		s.emit(Control, 0, segment{})
	}
	if s.state != gone {
		s.transmit()
	}
}

func (s *Stream) establish(p *packet) {
	delete(s.process.accepting, s.other)
	s.state, s.out = established, nil
	s.measure(s.now() - p.echo)
	if !s.dialled {
		return
	}
	s.other, s.peer, s.echo = p.sender, p.identity, p.sent
	if s.process.KeepAlive > 0 {
		s.process.host.timeline.At(s.now()+s.process.KeepAlive, (*keepAlive)(s))
	}
	s.process.notify(Notice{Kind: Connected, Stream: s})
}

func (s *Stream) takeData(p *packet) {
	gap := s.more != nil && len(s.more.early) > 0
	switch {
	case s.unread > unreadLimit && p.number >= s.expected:
		return // a real kernel would have closed its window, to the same effect
	case p.number > s.expected:
		m := s.extra()
		if m.early[p.number] = p.chunks; p.number != m.runTo {
			m.runFrom = p.number
		}
		m.runTo = p.number + 1
	case p.number == s.expected:
		for chunks, ok := p.chunks, true; ok && s.state != gone; chunks, ok = s.takeEarly() {
			s.expected++
			s.deliver(chunks)
		}
	}
	if s.state == gone {
		return
	}
	if s.echo = p.sent; gap || p.number+1 != s.expected || s.ackAt != 0 {
		s.emit(Control, 0, segment{})
	} else {
		s.ackAt = s.now() + ackDelay
	}
}

func (s *Stream) takeEarly() (chunks []chunk, ok bool) {
	if s.more != nil {
		chunks, ok = s.more.early[s.expected]
		delete(s.more.early, s.expected)
	}
	return chunks, ok
}

func (s *Stream) deliver(chunks []chunk) {
	for _, c := range chunks {
		switch {
		case c.kind == Ended:
			s.emit(Control, 0, segment{})
			s.end(io.EOF)
		case s.use == closed:
			s.emit(Control, 0, segment{flag: reset})
			s.forget()
			return
		default:
			s.unread += int32(len(c.data))
			s.process.notify(Notice{Kind: c.kind, Stream: s, Data: c.data})
		}
	}
}

// keepAlive is the timer that probes an idle stream, and ends it if nothing comes back in time.
type keepAlive Stream

func (k *keepAlive) Fire() {
	s := (*Stream)(k)
	if !s.exists() {
		return
	}
	p, now := s.process, s.now()
	next, patience := s.heardAt+p.KeepAlive, cmp.Or(p.ProbeTimeout, p.AckTimeout)
	switch {
	case now >= next+patience:
		s.end(ErrTimeout)
		return
	case now >= next:
		s.emit(Control, 0, segment{flag: probe})
		next += patience
	}
	p.host.timeline.At(next, k)
}
