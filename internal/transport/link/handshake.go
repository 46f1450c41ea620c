package link

import (
	"container/list"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"
)

// handshake is the state of a connection between TLS's handshake and its first frame. Until then the stream
// carries items, which are greetings and steps of the roster, with no regard for the ends of records:
//
//	| length u16, little endian | bytes |
type handshake struct {
	key  ed25519.PublicKey // the peer's
	dial *Dial             // nil if the peer dialled
	// next takes the next item. It is nil once this end is only waiting to hang up.
	next   func(c *Conn, item []byte) error
	unread []byte // the start of that item
	// roster is the number that this end gave in a refusal, and then the least that each new step must lead to.
	roster uint64
	// spare is how many more steps the peer may send that this end has already.
	spare uint64

	stopTimeout func()
	place       *list.Element // in Core.handshakes

	// Guarded by link.mu.
	unsent [][]byte // records that wait for Refill
	last   error    // why to hang up once they are sent
}

var errSlowHandshake = errors.New("the greetings took too long")

// Accept takes a stream that a peer has dialled. After an error it is still the host's, which closes it.
func (m *Core) Accept(s Stream, peer Peer) error {
	l, h := m.identify(peer.Key), &handshake{key: peer.Key, next: (*Conn).takeGreeting}
	if l == nil || peer.Unsupported {
		m.refused.Add(1)
	}
	if l == nil {
		l, h.next = &link{core: m}, (*Conn).refuse
	}
	if peer.Unsupported {
		return l.agree(0)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.openLocked(s, peer, h, HandshakeTimeout)
	return err
}

func (l *link) openLocked(s Stream, peer Peer, h *handshake, within time.Duration) (*Conn, error) {
	c := &Conn{link: l, stream: s, dialled: h.dial != nil, circuit: peer.Circuit, handshake: h}
	if h.place = l.core.handshakes.add(func() { c.interrupt(h, errRetired) }); h.place == nil {
		return nil, errRetired
	}
	h.stopTimeout = l.core.awaitGreetings(within, func() { c.interrupt(h, errSlowHandshake) })
	s.Start(c)
	return c, nil
}

func (m *Core) awaitGreetings(left time.Duration, giveUp func()) (stop func()) {
	if m.cfg.AwaitGreetings != nil {
		return m.cfg.AwaitGreetings(left, giveUp)
	}
	timer := m.cfg.Host.AfterFunc(left, giveUp)
	return func() { timer.Stop() }
}

// interrupt ends a connection that is still in its handshake.
func (c *Conn) interrupt(h *handshake, cause error) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.handshake == h {
		c.endLocked(cause)
	}
}

// endHandshake lets go of what waits for its end.
func (c *Conn) endHandshake() {
	c.handshake.stopTimeout()
	c.link.core.handshakes.remove(c.handshake.place)
}

func (c *Conn) receiveHandshake(record []byte) error {
	h := c.handshake
	if h.next == nil {
		return nil
	}
	for h.unread = append(h.unread, record...); len(h.unread) >= 2 && h.next != nil; {
		end := 2 + int(binary.LittleEndian.Uint16(h.unread))
		if len(h.unread) < end {
			break
		}
		item := h.unread[2:end:end]
		h.unread = h.unread[end:]
		if err := h.next(c, item); err != nil {
			return err
		}
		if c.handshake == nil && len(h.unread) > 0 { // a frame has a record of its own
			return ErrBadFrame
		}
	}
	return nil
}

func appendItem(dst, item []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(dst, uint16(len(item))), item...)
}

// sayLocked sends items.
func (c *Conn) sayLocked(items []byte) {
	records := slices.Collect(slices.Chunk(items, MaxRecord))
	c.link.core.sent.add(forHandshake, 1, len(records), len(items)+len(records)*RecordOverhead)
	if h := c.handshake; c.busy {
		h.unsent = append(h.unsent, records...)
	} else if c.cause == nil {
		c.writeLocked(records, false)
	}
}

// hangUpLocked ends the connection once all that it has said has entered the socket.
func (c *Conn) hangUpLocked(cause error) {
	if c.handshake.next, c.handshake.last = nil, cause; !c.busy {
		c.endLocked(cause)
	}
}

// refillHandshakeLocked is Refill for a connection that is not yet the link's.
func (c *Conn) refillHandshakeLocked() (records [][]byte) {
	h := c.handshake
	if records, h.unsent = h.unsent, nil; records == nil && h.last != nil {
		c.endLocked(h.last)
	}
	return records
}

// takeGreeting installs a connection that a member has dialled, unless the pair has a better one.
func (c *Conn) takeGreeting(b []byte) error {
	l, err := c.link, c.readGreeting(b)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case errors.Is(err, errUnsupported):
		c.sayLocked(appendItem(nil, greeting{}.encode(versions{}))) // with no version, so that the dialler knows too
		c.hangUpLocked(err)
	case err != nil:
		return err
	case l.retired:
		return errRetired
	case c.peer.defers && l.sessionLocked() != nil && (l.conn.peer.outboundOnly || c.peer.yields) && l.conn.peer.process != c.peer.process:
		// A copy of a machine that can be dialled is let in, since it may need the roster to find its original and exit.
		l.sessionLocked().nudgeLocked() // which ends that connection if its process has gone
		c.greetLocked(greeting{hasTwin: true})
		c.hangUpLocked(errDeclined)
	case l.declinesLocked(c.peer):
		l.core.crossed.Add(1)
		c.greetLocked(greeting{})
		c.hangUpLocked(errDeclined)
	default:
		if c.greetLocked(c.nextGreetingLocked()); c.cause == nil {
			l.installLocked(c)
		}
	}
	return nil
}

// declinesLocked makes both ends of crossed dials keep the same connection.
//
// A dial that has not greeted can be dropped unseen, so the incoming one wins.
// When both have greeted, the dial of the lower ID wins. The loser's greeting
// may arrive after the winner is installed, and is then known by its older
// ticket. Any other greeting means that the peer has lost the connection that
// we hold, or has restarted, so it replaces ours at once.
func (l *link) declinesLocked(g greeting) bool {
	if l.conn != nil && g.process == l.conn.peer.process && g.ticket < l.conn.peer.ticket {
		return true
	}
	return l.dial != nil && l.dial.greeted && l.core.self < l.id
}

// handshakes lists how to end each handshake and parting that is under way, since Close cannot find them through a link.
type handshakes struct {
	mu     sync.Mutex
	ends   list.List // of func()
	closed bool
}

// add returns nil once the core is closed.
func (hs *handshakes) add(end func()) *list.Element {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.closed {
		return nil
	}
	return hs.ends.PushBack(end)
}

func (hs *handshakes) remove(place *list.Element) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.ends.Remove(place)
}

func (hs *handshakes) count() int {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.ends.Len()
}

func (hs *handshakes) close() {
	var ends []func()
	hs.mu.Lock()
	hs.closed = true
	for e := hs.ends.Front(); e != nil; e = e.Next() {
		ends = append(ends, e.Value.(func()))
	}
	hs.mu.Unlock()
	for _, end := range ends {
		end()
	}
}
