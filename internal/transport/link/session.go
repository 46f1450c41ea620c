package link

import (
	"net"
	"net/netip"
	"strconv"
	"time"

	"tidewater/internal/base/wire"
)

// session is what a link's connection has beyond its messages: all that is said in chunks. link.mu guards it.
type session struct {
	conn *Conn
	link *link
	core *Core

	out *outlet // nil if there can be no datagrams
	in  inlet
	route
	width width
	trials
	pathLosses
	review
	asking
	answering
	queued []*parcel // in the pacer
	legs

	// A link is seldom used twice while it is in the cache, so all that an exchange touches is in one allocation.
	storage struct {
		out  outlet
		keys [1]key
		open [2]*request
		owed [1]debt
	}
}

func newSession(c *Conn) *session {
	s := &session{conn: c, link: c.link, core: c.link.core}
	if s.core.cfg.Port == nil {
		return s
	}
	if first, err := deriveKey(c.stream, 0); err == nil {
		s.out, s.in.keys, s.open, s.owed = &s.storage.out, append(s.storage.keys[:0], first), s.storage.open[:0], s.storage.owed[:0]
		s.out.conn, s.out.key = c, first
		s.widestLocked(c.since)
		s.out.from, s.out.listed = c.datagramAddrsLocked()
	}
	return s
}

// datagramAddrsLocked returns the connection's own two addresses, so that a firewall rule which cuts it cuts the datagrams too, and the roster's port.
func (c *Conn) datagramAddrsLocked() (from netip.Addr, to netip.AddrPort) {
	_, service, _ := net.SplitHostPort(c.link.addr)
	number, _ := strconv.Atoi(service) // the roster has checked it
	local, remote := c.stream.Addrs()
	return local, netip.AddrPortFrom(remote, uint16(number))
}

// sessionLocked returns that of the link's connection, or nil.
func (l *link) sessionLocked() *session {
	if l.conn == nil {
		return nil
	}
	return l.conn.session
}

// withSession calls f under the link's lock, and reports false if there is no session. The link may be nil.
func (l *link) withSession(f func(*session)) bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.sessionLocked()
	if s != nil {
		f(s)
	}
	return s != nil
}

// endLocked goes with the end of the connection, whose LinkDown covers all that is open.
func (s *session) endLocked() {
	now := s.core.now()
	for len(s.open) > 0 {
		s.closeLocked(s.open[0], now)
	}
	for len(s.queued) > 0 {
		s.unqueueLocked(s.queued[0])
	}
	s.owed, s.drafts = nil, nil
	s.planReviewLocked()
}

// way is how chunks came.
type way uint8

const (
	byStream way = iota
	byDatagram
	byEnvelope
	// byStranger is a datagram that is the peer's, from another address than its connection has. Only a pong is sent there,
	// so nobody can aim replies at a third party.
	byStranger
)

// arrival says how and when chunks came.
type arrival struct {
	way     way
	from    netip.AddrPort // of a datagram
	via     *link          // the relay of an envelope
	at, now time.Duration
}

// ReceiveDatagram takes whatever came to the port, with its source and the host's time at which it reached the machine.
// It changes the datagram, and keeps none of it.
func (m *Core) ReceiveDatagram(datagram []byte, from netip.AddrPort, arrived time.Duration) {
	now := m.now()
	m.receiveDatagram(datagram, &arrival{way: byDatagram, from: from, at: min(max(arrived, now-AckTimeout), now), now: now})
}

func (m *Core) receiveDatagram(datagram []byte, in *arrival) {
	h, ok := parseHeader(datagram)
	l := m.linkTo(h.from)
	if !ok || l == nil {
		return
	}
	l.mu.Lock()
	s := l.sessionLocked()
	var chunks []byte
	if s != nil && s.out != nil && h.dialler != s.conn.dialled {
		highest := s.in.packets.top
		if chunks, ok = s.in.open(s.conn.stream, h.packet, datagram); ok {
			s.countLocked(h.packet, highest, in.now)
			s.observeLocked(in, h.packet == s.in.packets.top)
		}
	}
	l.mu.Unlock()
	if len(chunks) > 0 {
		m.noteWait(in.now, in.now-in.at)
		_ = s.receive(chunks, in) // a bad datagram is as if lost
	}
}

// delivery is a message for the node. The zero value is none.
type delivery struct {
	kind     wire.Kind
	body     []byte
	exchange uint64
	draft    *draft // that holds the body, or nil
}

// receive takes a run of chunks. It is called with no lock held.
func (s *session) receive(chunks []byte, in *arrival) error {
	for r := wire.NewReader(chunks); r.Len() > 0; {
		t, value := chunkType(r.Byte()), r.Bytes()
		ok := r.Err() == nil
		switch {
		case !ok || t == 0 || t > missedChunk:
		case t <= statusChunk:
			ok = s.receiveExchange(t, value, in)
		case t <= loadChunk, t == missedChunk:
			ok = s.receiveOfPath(t, value, in)
		case t <= forwardedChunk:
			ok = in.way == byDatagram && s.receiveEnvelope(t, value, in)
		case t <= dialledChunk:
			ok = in.way == byStream && s.receiveOfReach(t, value, in.now)
		default:
			ok = in.way == byStream && s.receiveOfCircuit(t, value, in.now)
		}
		if !ok {
			return ErrBadFrame
		}
	}
	return nil
}

func (s *session) receiveExchange(t chunkType, value []byte, in *arrival) (ok bool) {
	var got delivery
	s.link.mu.Lock()
	switch {
	case s.conn.cause != nil:
		ok = true
	case t == againChunk:
		ok = s.takeAgainLocked(value, in)
	case t == statusChunk:
		ok = s.takeStatusLocked(value, in)
	default:
		var p piece
		if p, ok = parsePiece(t, value); ok && t == requestChunk {
			got = s.takeRequestLocked(&p, in)
		} else if ok {
			got = s.takeReplyLocked(&p, in)
		}
	}
	s.link.mu.Unlock()
	s.core.deliver(wire.ReturnAddress{Machine: s.link.id, Exchange: got.exchange, Waited: in.now - in.at}, got.kind, got.body)
	got.draft.release()
	return ok
}

// sayLocked sends one chunk as a datagram. It does not wait for the pacer.
func (s *session) sayLocked(now time.Duration, u use, t chunkType, tail []byte, numbers ...uint64) {
	if via, ok := s.routeLocked(now); ok {
		b := newBatch()
		defer batches.Put(b)
		b.add(t, tail, numbers...)
		s.core.sent.add(u, 1, 1, len(b.bytes))
		s.transmitLocked(b, via, now)
	}
}

// writeLocked sends chunks on the stream, or else breaks the connection.
func (s *session) writeLocked(kind wire.Kind, u use, chunks []byte) {
	s.conn.streamOwnLocked(message{kind: kind, use: u, body: chunks})
}

// nudgeLocked has TCP find out whether the connection still leads anywhere.
func (s *session) nudgeLocked() { s.writeLocked(controlKind, forTrial, nil) }
