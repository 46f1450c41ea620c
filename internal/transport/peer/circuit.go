package peer

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/transport/link"
)

// DialCircuit connects to a machine through a relay. That machine's Config.AcceptCircuit gets the other end.
// The relay can read and change the bytes, and could answer itself, so the two ends must run TLS over them.
func (m *Mesh) DialCircuit(ctx context.Context, to wire.MachineID) (net.Conn, error) {
	type outcome struct {
		circuit *link.Circuit
		err     error
	}
	done := make(chan outcome)
	m.Call(to, link.OtherService, func(c *link.Circuit, err error) {
		select {
		case done <- outcome{c, err}:
		case <-ctx.Done():
			if err == nil {
				c.Close()
			}
		}
	})
	select {
	case o := <-done:
		if o.err != nil {
			return nil, o.err
		}
		return newCircuitConn(o.circuit), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// circuitConn makes a net.Conn of a circuit. A Write never waits if the circuit carries a link, whose stream has a flusher for that.
type circuitConn struct {
	circuit          *link.Circuit
	reading, writing waiter
}

func newCircuitConn(circuit *link.Circuit) *circuitConn {
	c := &circuitConn{circuit: circuit}
	c.reading.changed, c.writing.changed = make(chan struct{}, 1), make(chan struct{}, 1)
	circuit.Notify(func() {
		c.reading.wake()
		c.writing.wake()
	})
	return c
}

func (c *circuitConn) Read(p []byte) (n int, err error) {
	err = c.reading.until(func() (bool, error) {
		n, err = c.circuit.Read(p)
		return n > 0 || len(p) == 0, err
	})
	return n, err
}

func (c *circuitConn) Write(p []byte) (int, error) {
	n, err := c.circuit.Write(p)
	if err == nil && c.circuit.Service() != link.LinkService {
		err = c.drain()
	}
	return n, err
}

// drain waits until all that has been written has credit.
func (c *circuitConn) drain() error {
	return c.writing.until(func() (bool, error) {
		unsent, err := c.circuit.Unsent()
		return unsent == 0, err
	})
}

func (c *circuitConn) Close() error       { c.circuit.Close(); return nil }
func (*circuitConn) LocalAddr() net.Addr  { return relayed{} }
func (*circuitConn) RemoteAddr() net.Addr { return relayed{} }

func (c *circuitConn) SetReadDeadline(t time.Time) error  { c.reading.setDeadline(t); return nil }
func (c *circuitConn) SetWriteDeadline(t time.Time) error { c.writing.setDeadline(t); return nil }

func (c *circuitConn) SetDeadline(t time.Time) error {
	c.reading.setDeadline(t)
	return c.SetWriteDeadline(t)
}

// relayed is the address of both ends of a circuit.
type relayed struct{}

func (relayed) Network() string { return "circuit" }
func (relayed) String() string  { return "a relay" }

// waiter is where one direction of a circuitConn waits.
type waiter struct {
	turn    sync.Mutex // held by the one that waits
	changed chan struct{}

	mu       sync.Mutex
	deadline time.Time
}

func (w *waiter) wake() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

func (w *waiter) setDeadline(t time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.deadline = t
	w.wake()
}

// until calls try after each change, until that is done or fails, or the deadline passes.
func (w *waiter) until(try func() (done bool, err error)) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	for {
		w.mu.Lock()
		deadline := w.deadline
		w.mu.Unlock()
		if !deadline.IsZero() && time.Until(deadline) <= 0 {
			return os.ErrDeadlineExceeded
		}
		if done, err := try(); done || err != nil {
			return err
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-w.changed:
		case <-expired:
		}
	}
}
