package link

import "time"

// route is what a session knows of the ways for its datagrams.
type route struct {
	// back is the relay by which the peer's last datagram came, or nil if it came straight. That way is open until backUntil.
	back      *link
	backUntil time.Duration
	// turn says which of the peer's homes is tried first.
	turn uint8
}

// observeLocked learns from an authentic datagram. Only the highest so far may change the way back.
func (s *session) observeLocked(in *arrival, highest bool) {
	if in.way == byDatagram && in.from.Addr().Unmap() != s.out.listed.Addr().Unmap().WithZone("") {
		in.way = byStranger
	}
	if !highest || in.way == byStranger {
		return
	}
	if s.back, s.backUntil = in.via, in.at+mappingLife; in.way == byDatagram {
		s.out.observe(in.from.Port(), in.at)
	}
}

// routeLocked returns the outlet of the relay that a datagram should pass through, or nil if it can go straight.
// It reports false if there is no way.
func (s *session) routeLocked(now time.Duration) (via *outlet, ok bool) {
	switch c := s.conn; {
	case s.out == nil || c.cause != nil:
		return nil, false
	case c.reachable(), now < s.backUntil && s.back == nil:
		return nil, true
	case now < s.backUntil:
		if via = s.back.outlet.Load(); via != nil {
			return via, true
		}
	}
	homes := s.conn.peer.homes
	for i := range homes {
		if via = s.core.linkTo(homes[(int(s.turn)+i)%len(homes)]).provenOutlet(); via != nil {
			return via, true
		}
	}
	if s.conn.circuit == nil {
		return nil, s.out.mapped(now)
	}
	via = s.conn.circuit.session.link.provenOutlet()
	return via, via != nil
}

// reachable reports whether the peer takes datagrams that it has not asked for.
func (c *Conn) reachable() bool { return c.circuit == nil && (c.dialled || !c.peer.outboundOnly) }

// provenOutlet returns nil unless datagrams are known to get straight to the peer. The link may be nil.
func (l *link) provenOutlet() *outlet {
	if l == nil || !l.proven.Load() {
		return nil
	}
	return l.outlet.Load()
}

// rerouteLocked has the next datagram take another way, if there is one.
func (s *session) rerouteLocked() { s.backUntil, s.turn = 0, s.turn+1 }

// transmitLocked sends a batch by a route, and reports whether the socket took it all.
func (s *session) transmitLocked(b *batch, via *outlet, now time.Duration) (ok bool) {
	if via == nil {
		ok = s.out.send(b, now)
	} else if _, ok = s.out.seal(b, now); ok {
		envelopes := newBatch()
		defer batches.Put(envelopes)
		for _, d := range b.datagrams {
			envelopes.add(forwardChunk, d, uint64(s.link.id))
		}
		s.core.sent.add(forEnvelope, len(b.datagrams), 0, len(envelopes.bytes)-len(b.bytes))
		ok = via.send(envelopes, now)
	}
	if !ok {
		s.width.segment = 0 // the path may have narrowed
	}
	return ok
}
