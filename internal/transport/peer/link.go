package peer

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/transport/wire"
)

// Reasons for ending a connection.
var (
	errReplaced = errors.New("the peer made a new connection")
	errMoved    = errors.New("the peer has a new address")
	errRetired  = errors.New("the link is no longer needed")
)

// link is the way to one member, and outlives its connections. A link that is
// not retired is connected, dialling, waiting to redial, or cold and left to the warmer.
type link struct {
	mesh *Mesh
	id   wire.MachineID
	// status and rtt are written under mu, and read without it.
	status atomic.Uint32
	rtt    atomic.Int64
	// unsupported says that the last handshake found no version that both ends speak.
	unsupported atomic.Bool
	// readFrom is the uptime until which the connection is left unread, or zero.
	readFrom atomic.Int64

	// mu guards the rest and the connection's TLS state. It is never held
	// across a wait or a callback.
	mu      sync.Mutex
	conn    *conn
	backlog *backlog // nil when nothing waits
	attempt *attempt // the dial under way; nil while conn is set
	outage  *outage  // nil unless Down
	addr    string
	retired bool
}

// outage paces the redials of a link that is down.
type outage struct {
	since    time.Time
	failures int
	// quietUntil is the earliest that a Send may cause a dial.
	quietUntil time.Time
	redial     *time.Timer
}

// The wait between redials doubles from these, up to a limit in proportion to
// the alliance. That bounds the dials that a dead member draws from all others
// together. A member that restarts dials them itself.
const (
	firstDemandWait     = 20 * time.Millisecond
	demandWaitPerMember = 2 * time.Millisecond
	firstIdleWait       = 100 * time.Millisecond
	idleWaitPerMember   = 30 * time.Millisecond
)

func (l *link) state() wire.LinkState { return wire.LinkState(l.status.Load()) }

// installLocked makes c the link's connection, and sends what has waited for one.
func (l *link) installLocked(c *conn) {
	if l.conn != nil {
		l.disconnectLocked(errReplaced)
	}
	l.stopDialingLocked()
	l.conn = c
	l.status.Store(uint32(wire.Up))
	l.rtt.Store(int64(c.socket.roundTrip()))
	l.mesh.connected.Add(1)
	c.startWatching()
	if l.backlog != nil {
		c.startFlushLocked(nil)
	}
}

// disconnectLocked gives up the connection and all that waits for it. The
// connection's watcher then closes it and calls LinkDown.
func (l *link) disconnectLocked(cause error) {
	l.conn.cause = cause
	l.conn.socket.interrupt()
	l.conn.endExchangesLocked()
	l.conn = nil
	l.dropBacklogLocked()
}

// breakLocked handles the failure of c, which may have been replaced already.
func (l *link) breakLocked(c *conn, cause error) {
	if l.conn == c {
		l.disconnectLocked(cause)
		l.markDownLocked()
	}
}

func (l *link) markDownLocked() {
	l.status.Store(uint32(wire.Down))
	o := l.outage
	if o == nil {
		o = &outage{since: time.Now()}
		l.outage = o
	} else {
		o.redial.Stop()
	}
	members, doublings := time.Duration(l.mesh.table.Load().roster.Slots()), min(o.failures, 16)
	o.failures++
	if doublings > 0 {
		o.quietUntil = time.Now().Add(min(firstDemandWait<<doublings, max(members*demandWaitPerMember, 100*time.Millisecond)))
	}
	l.redialLocked(o, min(firstIdleWait<<doublings, max(members*idleWaitPerMember, time.Second)))
}

// redialLocked dials within wait, though nothing needs the link yet. Like the warmer it gives way to
// congestion: when many members return at once, their handshakes would otherwise all time out together.
func (l *link) redialLocked(o *outage, wait time.Duration) {
	o.redial = time.AfterFunc(wait/2+rand.N(wait/2), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		switch {
		case l.outage != o:
		case l.mesh.pausing():
			o.redial.Stop()
			l.redialLocked(o, wait)
		default:
			l.dialLocked(false)
		}
	})
}

func (l *link) stopDialingLocked() {
	if l.attempt != nil {
		l.attempt.cancel()
		l.attempt = nil
	}
	if l.outage != nil {
		l.outage.redial.Stop()
		l.outage = nil
	}
}

func (l *link) dropBacklogLocked() {
	if l.backlog != nil {
		l.mesh.queued.Add(-int64(l.backlog.size()))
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
	l.dialLocked(false)
}

// retire ends the link for good, and does nothing to a nil one. A retired link
// starts no goroutine, which is what lets Run wait for them all.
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
func (m *Mesh) DownFor(id wire.MachineID) time.Duration {
	l := m.linkTo(id)
	if l == nil || l.state() != wire.Down {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outage == nil {
		return 0
	}
	return time.Since(l.outage.since)
}

// reportDown is called without the lock.
func (l *link) reportDown(cause error) {
	if m := l.mesh; m.ctx.Err() == nil {
		m.cfg.Log.Debug("link down", "member", l.id, "cause", cause)
		m.cfg.LinkDown(l.id)
	}
}
