package link

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/wire"
)

// crossedWait is how long a declined dial leaves for the peer's own to arrive.
const crossedWait = 200 * time.Millisecond

var (
	errHasTwin   = errors.New("the peer is linked to another process with this key")
	errDeclined  = errors.New("the peer prefers another connection")
	errCancelled = errors.New("the dial is no longer needed")
)

// resolve says what the failure of a dial means.
type resolve uint8

const (
	firm      resolve = iota // the link is down
	tentative                // a cold link stays cold, since the peer may just be starting
)

// Dial is one try at connecting a link, up to the end of the greetings. It takes the host's reports of that try.
// It counts only while it is link.dial, and link.mu guards it.
type Dial struct {
	link    *link
	resolve resolve
	bypass  bool       // it goes round a cut; see seekWayRound
	errand  *errand    // nil if it is to connect the link
	plan    []approach // those that are left, with the one under way first

	began, reached time.Duration // reached is when TCP connected
	unanswered     bool          // its straight approach had no answer at all
	// server gave that approach its admission, and may be nil. left is when the host was asked to connect.
	server    *server
	admission admission
	left      time.Duration
	// greeted says that the greeting has gone out. From then on the peer may be using the connection.
	greeted bool
	// stopLocked ends whatever the dial is waiting for: the host, the greetings, or crossedWait.
	stopLocked func()
}

// dialLocked starts a dial unless there is no need, and reports whether it did.
func (l *link) dialLocked(r resolve) bool {
	if l.retired || l.conn != nil || l.dial != nil {
		return false
	}
	l.startLocked(&Dial{resolve: r, plan: l.planLocked()})
	return true
}

func (l *link) startLocked(d *Dial) {
	l.dial, d.link, d.began = d, l, l.core.now()
	l.core.warmer.recent.add(d)
	d.approachLocked()
}

// finishLocked makes the dial count no more.
func (d *Dial) finishLocked() {
	d.link.dial = nil
	d.link.core.warmer.recent.remove(d)
	d.server.release(d)
}

// failSoonLocked has the approach fail in an event of its own.
func (d *Dial) failSoonLocked(cause error) {
	failure := d.link.core.cfg.Host.AfterFunc(0, func() { d.Failed(cause) })
	d.stopLocked = func() { failure.Stop() }
}

// Leaving reports that a host which made the dial wait now begins to connect. That wait says nothing of the peer.
func (d *Dial) Leaving() {
	d.link.mu.Lock()
	defer d.link.mu.Unlock()
	now := d.link.core.now()
	d.link.core.warmer.recent.postpone(d, d.began+now-d.left)
	d.left = now
}

// Connected reports that TCP's handshake is over.
func (d *Dial) Connected() {
	d.link.mu.Lock()
	defer d.link.mu.Unlock()
	d.reached = d.link.core.now()
	d.link.core.warmer.lastReached.Store(int64(d.reached))
	if d.plan[0] == straight {
		d.server.heard(d.reached-d.left, d.reached, byStream)
	}
}

// Secured reports that TLS's handshake is over. After an error the stream is still the host's, which closes it and calls Failed.
func (d *Dial) Secured(s Stream, peer Peer) error {
	l := d.link
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.dial != d:
		return errCancelled
	case !d.wants(peer):
		return fmt.Errorf("another node answers at %s", l.addr)
	case d.errand != nil && d.errand.test:
		return errTested
	case peer.Unsupported:
		return l.agree(0)
	}
	c, err := l.openLocked(s, peer, &handshake{key: peer.Key, dial: d, next: (*Conn).takeAnswer}, d.reached+HandshakeTimeout-l.core.now())
	if err != nil {
		return err
	}
	own := c.nextGreetingLocked()
	if d.errand != nil {
		own.parting = d.errand.body
	}
	d.greeted, d.stopLocked = true, func() { c.endLocked(errCancelled) }
	c.greetLocked(own)
	return nil
}

func (d *Dial) wants(peer Peer) bool {
	if d.errand != nil {
		return d.errand.key.Equal(peer.Key)
	}
	return d.link.core.identify(peer.Key) == d.link
}

// Failed reports that the try is over.
func (d *Dial) Failed(cause error) {
	switch counts, down := d.fail(cause); {
	case counts && d.errand != nil:
		d.errand.finish(cause)
	case down:
		d.link.reportDown(cause)
	}
}

// fail reports whether the dial still counted and has now ended, and whether that puts the link down.
func (d *Dial) fail(cause error) (ended, down bool) {
	l := d.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dial != d {
		return false, false
	}
	if errors.Is(cause, errDeclined) && l.core.now()-d.began < HandshakeTimeout {
		d.retryLocked()
		return false, false
	}
	if d.noteFailureLocked(); d.nextApproachLocked() {
		return false, false
	}
	if d.finishLocked(); d.errand != nil {
		return true, false
	}
	if l.conn != nil {
		l.straightenLocked(l.core.now())
		return true, false
	}
	l.core.failedDials.Add(1)
	if d.resolve == tentative && l.state() == wire.Cold {
		if l.backlog != nil { // sent after this dial began, so the peer may have started since
			l.dialLocked(firm)
		}
		return true, false
	}
	l.dropBacklogLocked()
	l.markDownLocked(d.setbackLocked())
	return true, true
}

func (d *Dial) setbackLocked() setback {
	switch {
	case d.unanswered:
		return noAnswer
	case d.reached != 0 && d.link.core.now()-d.reached >= HandshakeTimeout:
		return noHandshake
	}
	return broke
}

// retryLocked dials again after crossedWait, unless the peer's own connection has come by then.
func (d *Dial) retryLocked() {
	l := d.link
	wait := l.core.cfg.Host.AfterFunc(crossedWait, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.dial == d {
			d.approachLocked()
		}
	})
	d.stopLocked = func() { wait.Stop() }
}

// takeAnswer takes the greeting that answers a dial's own, and installs the connection if that accepts it.
func (c *Conn) takeAnswer(b []byte) error {
	l, d := c.link, c.handshake.dial
	if err := c.readGreeting(b); err != nil {
		return err
	}
	if c.peer.ticket == refusal {
		return c.takeRefusal()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case d.errand != nil: // the member dials back when this hangs up, and is then sent the steps
		return errors.New("the member does not know of the removal")
	case c.peer.hasTwin:
		if declined := l.core.cfg.Declined; declined != nil {
			declined(l.id)
		}
		return errHasTwin
	case c.peer.ticket == 0:
		d.greeted = false
		return errDeclined
	case c.cause != nil:
		return c.cause
	}
	d.finishLocked()
	l.installLocked(c)
	l.core.warmer.noteHandshake(l.core.now()-d.reached, l.roundTrip())
	return nil
}
