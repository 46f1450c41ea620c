package link

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
)

// Reasons for ending a connection.
var (
	errReplaced = errors.New("the peer made a new connection")
	errMoved    = errors.New("the peer has a new address")
	errRetired  = errors.New("the link is no longer needed")
)

// link is the way to one machine, and outlives its connections. A link that is
// not retired is connected, dialling, waiting to redial, or cold and left to the warmer.
//
// A connection with a machine that has no link gets one that is in no table, for the sake of its lock.
type link struct {
	core *Core
	id   wire.MachineID
	// The atomic fields are written under mu, and read without it.
	status atomic.Uint32
	rtt    atomic.Int64
	offers atomic.Uint32
	uplink atomic.Uint64 // a load
	// relayed, outboundOnly and halting are as in wire.Path, for the last connection. reachable says
	// that the link has a session that is neither.
	relayed, outboundOnly, halting, reachable atomic.Bool
	// toldPoor says that the peer may believe this machine's uplink to be poor.
	toldPoor atomic.Bool
	// proven says that datagrams get through; see trials.
	proven atomic.Bool
	// server is nil unless the peer shares one. spared says that the link has itself gone unanswered there, or been held back.
	server atomic.Pointer[server]
	spared atomic.Bool
	// outlet is that of the connection, unless it is relayed.
	outlet atomic.Pointer[outlet]
	// sentAt is when anything last left for the peer. It is written without mu.
	sentAt atomic.Int64
	// envelopes limits what is relayed from the peer. relayBudget.mu guards it.
	envelopes ratelimit.Bucket
	// unsupported says that the last handshake found no version that both ends speak.
	unsupported atomic.Bool
	// readFrom is the time until which the connection is left unread, or zero.
	readFrom atomic.Int64

	// mu guards the rest, and is held for each call of a Stream. It is never held across a call of the Node.
	mu      sync.Mutex
	conn    *Conn    // nil until both greetings have passed
	backlog *backlog // nil when nothing waits
	dial    *Dial    // the one under way; nil while conn is set, unless that is relayed
	outage  *outage  // nil unless Down
	addr    string
	retired bool
	// connections counts those that it has had, and may wrap.
	connections uint16
	// seenAs is this machine's address, as the peer saw it at their last connection.
	seenAs netip.Addr
	// These are the earliest times for a detour that is unlikely to help, and for a dial that tests the peer's reach.
	nextDetour, nextDialBack time.Duration
}

func (l *link) state() wire.LinkState    { return wire.LinkState(l.status.Load()) }
func (l *link) roundTrip() time.Duration { return time.Duration(l.rtt.Load()) }

// installLocked makes c the link's connection, and sends what has waited for one.
func (l *link) installLocked(c *Conn) {
	if l.conn != nil {
		l.disconnectLocked(errReplaced)
	}
	l.stopDialingLocked()
	c.endHandshake()
	l.conn, c.handshake = c, nil
	l.connections++
	m, now := l.core, l.core.now()
	c.since, c.session = now, newSession(c)
	l.offers.Store(uint32(c.peer.offers))
	l.uplink.Store(uint64(newLoad(c.peer.uplink, 0, now)))
	c.setTripLocked(c.stream.RoundTrip(), now)
	l.publishLocked(now)
	l.status.Store(uint32(wire.Up))
	m.connected.Add(1)
	if seen := c.peer.seen; seen.IsValid() && c.dialled {
		if l.seenAs.IsValid() && l.seenAs != seen {
			m.reach.seenElsewhere(seen, now)
		}
		l.seenAs = seen
	}
	if l.backlog != nil && !c.busy {
		c.writeLocked(nil, true)
	}
	if c.cause == nil {
		c.beginLocked(now)
	}
}

// beginLocked does what a connection does unasked, once it is the link's.
func (c *Conn) beginLocked(now time.Duration) {
	m, s := c.link.core, c.session
	if c.circuit == nil {
		c.link.outlet.Store(s.out)
	}
	if !c.dialled {
		s.watcher().heard(c.link.roundTrip(), now, byStream)
	}
	if m.reach.connectedLocked(c, now); m.reach.verdict() == Dialable {
		s.keepAliveLocked()
	}
	if s.noteToldLocked(int64(c.saidRate), now); c.dialled {
		s.tryLocked(now)
	}
	s.noticeLocked()
}

// publishLocked follows the peer's greeting, and each notice.
func (l *link) publishLocked(now time.Duration) {
	c := l.conn
	l.relayed.Store(c.circuit != nil)
	l.outboundOnly.Store(c.peer.outboundOnly)
	l.halting.Store(c.peer.halting)
	l.reachable.Store(c.circuit == nil && !c.peer.outboundOnly)
	l.straightenLocked(now)
	c.session.planReviewLocked()
}

// disconnectLocked gives up the connection and all that waits for it. LinkDown follows once its stream has closed.
func (l *link) disconnectLocked(cause error) {
	l.conn.endLocked(cause)
	l.conn.session.endLocked()
	if l.conn.straighten != nil {
		l.conn.straighten.Stop()
	}
	if l.nextDetour = 0; l.conn.circuit == nil {
		l.nextDetour = l.core.now() + l.core.random.within(l.core.longestIdleWait())
	}
	l.outlet.Store(nil)
	l.reachable.Store(false)
	l.proven.Store(false)
	l.spared.Store(false)
	l.toldPoor.Store(false)
	l.conn = nil
	l.dropBacklogLocked()
}

func (l *link) stopDialingLocked() {
	if d := l.dial; d != nil {
		d.finishLocked()
		d.stopLocked()
	}
	if l.outage != nil {
		l.outage.redial.Stop()
		l.outage = nil
	}
}

func (l *link) dropBacklogLocked() {
	if l.backlog != nil {
		l.core.queued.Add(-int64(l.backlog.size()))
		l.backlog = nil
	}
}

// move redials if addr is new. The old connection goes even if it works, since
// it may lead to the machine that was given up.
func (l *link) move(addr string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if addr == l.addr {
		return
	}
	l.addr = addr
	if l.conn != nil {
		l.disconnectLocked(errMoved)
	}
	l.stopDialingLocked()
	l.status.Store(uint32(wire.Cold))
	l.dialLocked(firm)
}

// retire ends the link for good, and does nothing to a nil one.
func (l *link) retire() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.retired = true
	if l.conn != nil {
		l.disconnectLocked(errRetired)
	}
	l.stopDialingLocked()
	l.dropBacklogLocked()
	l.status.Store(uint32(wire.Down))
}

// DownFor returns how long the link to a peer has been down, or zero.
func (m *Core) DownFor(id wire.MachineID) time.Duration {
	l := m.linkTo(id)
	if l == nil || l.state() != wire.Down {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outage == nil {
		return 0
	}
	return m.now() - l.outage.since
}

// reportDown is called without the lock.
func (l *link) reportDown(cause error) {
	if m := l.core; !m.closed.Load() {
		m.cfg.Log.Debug("link down", "member", l.id, "cause", cause)
		m.cfg.LinkDown(l.id)
	}
}
