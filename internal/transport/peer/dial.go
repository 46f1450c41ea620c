package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/transport/wire"
)

// crossedWait is how long a declined dial leaves for the peer's own to arrive.
const crossedWait = 200 * time.Millisecond

var errDeclined = errors.New("the peer prefers another connection")

// attempt is one try at connecting. It counts only while it is link.attempt.
type attempt struct {
	cancel context.CancelFunc
	// greeted is set under link.mu before the greeting goes out. From then on
	// the peer may be using the connection.
	greeted bool
}

// dialLocked starts a dial unless there is no need, and reports whether it did.
// A tentative dial that fails does not make a cold link down.
func (l *link) dialLocked(tentative bool) bool {
	if l.retired || l.conn != nil || l.attempt != nil {
		return false
	}
	ctx, cancel := context.WithCancel(l.mesh.ctx)
	a, addr := &attempt{cancel: cancel}, l.addr
	l.attempt = a
	l.mesh.tasks.Go(func() {
		defer cancel()
		if err := l.dialUntilAnswered(ctx, a, addr); err != nil && l.dialFailed(a, tentative) {
			l.reportDown(err)
		}
	})
	return true
}

func (l *link) dialUntilAnswered(ctx context.Context, a *attempt, addr string) error {
	select {
	case <-l.mesh.alone:
	case <-ctx.Done():
		return ctx.Err()
	}
	leave, ok := l.mesh.dials.enter(ctx)
	if !ok {
		return ctx.Err()
	}
	defer leave()
	for began := time.Now(); ; {
		err := l.dial(ctx, a, addr)
		if !errors.Is(err, errDeclined) || time.Since(began) >= handshakeTimeout {
			return err
		}
		l.mu.Lock()
		a.greeted = false
		l.mu.Unlock()
		if !clock.Sleep(ctx, crossedWait) {
			return err
		}
	}
}

func (l *link) dialFailed(a *attempt, tentative bool) (down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.attempt != a {
		return false
	}
	l.attempt = nil
	l.mesh.failedDials.Add(1)
	if tentative && l.state() == wire.Cold {
		if l.backlog != nil { // sent after this dial began, so the peer may have started since
			l.dialLocked(false)
		}
		return false
	}
	l.dropBacklogLocked()
	l.markDownLocked()
	return true
}

// dial makes one connection and installs it.
func (l *link) dial(ctx context.Context, a *attempt, addr string) (err error) {
	m := l.mesh
	tcp, err := m.dialer.Dial(ctx, addr)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = tcp.Close() })
	defer func() {
		if err != nil && keep() {
			_ = tcp.Close()
		}
	}()
	began := time.Now()
	m.lastReached.Store(&began)
	c, err := m.secure(tcp, tls.Client)
	if err != nil {
		return fmt.Errorf("handshake with %s: %w", addr, err)
	}
	if c.link != l {
		return fmt.Errorf("another node answers at %s", addr)
	}
	c.dialled = true
	if err := l.greet(c, a); err != nil {
		return fmt.Errorf("greet %s: %w", addr, err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.attempt != a || !keep() {
		return context.Canceled
	}
	c.socket.endHandshake()
	l.installLocked(c)
	c.tryLocked()
	m.noteHandshake(time.Since(began), time.Duration(l.rtt.Load()))
	return nil
}

func (l *link) greet(c *conn, a *attempt) error {
	l.mu.Lock()
	current, own := l.attempt == a, l.mesh.nextGreeting()
	a.greeted = true
	l.mu.Unlock()
	if !current {
		return context.Canceled
	}
	if err := c.writeGreeting(own); err != nil {
		return err
	}
	if err := c.readGreeting(); err != nil {
		return err
	}
	switch c.peer.ticket {
	case 0:
		return errDeclined
	case refusal:
		return l.mesh.takeRefusal(c)
	}
	return nil
}
