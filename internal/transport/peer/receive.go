package peer

import (
	"bytes"
	"errors"
	"runtime"

	"tidewater/internal/transport/wire"
)

const (
	// Unfinished messages may take assemblyReserve on each link. Beyond that a
	// link may hold one message of the largest size and a little more, while
	// all links together hold under assemblyLimit.
	assemblyReserve   = 64 << 10
	linkAssemblyLimit = wire.MaxBody + queueLimit
	assemblyLimit     = 4 * wire.MaxBody
)

var errTooMuch = errors.New("unfinished messages take too much memory")

// startWatching starts the goroutine that waits for the connection to be
// readable, until it fails or is given up. That goroutine is a new one and
// allocates nothing, so it keeps the smallest stack.
//
// It stays inside one call of RawConn.Read. Each new call would forget the
// poller's readiness, and so need a read that finds nothing before it could wait.
func (c *conn) startWatching() {
	var failure error
	readable := func(fd uintptr) bool {
		for failure = errUnread; errors.Is(failure, errUnread); {
			c.awaitReading()
			failure = c.link.mesh.readers.drain(c, fd)
		}
		return failure != nil
	}
	c.link.mesh.tasks.Go(func() {
		err := c.socket.raw.Read(readable)
		c.finish(failure, err)
	})
}

func (c *conn) finish(failure, pollErr error) {
	l := c.link
	if errors.Is(failure, errBadFrame) || errors.Is(failure, errTooMuch) {
		l.mesh.violations.Add(1)
	}
	l.mu.Lock()
	l.breakLocked(c, errors.Join(failure, pollErr))
	cause := c.cause
	l.mu.Unlock()
	if c.partial != nil {
		l.mesh.assembling.Add(-int64(c.partial.size))
	}
	l.reportDown(cause)
	_ = c.socket.Close()
}

// drain handles all that has arrived. In between, the socket holds only a
// record that was cut short.
func (c *conn) drain(r *reader) error {
	s := c.socket
	if err := c.handleRecords(r); err != nil { // those that came with the greeting
		return err
	}
	for {
		held := copy(r.raw[:], s.unread)
		n, more, arrived, err := readNow(r.fd, r.raw[held:])
		if err != nil {
			return err
		}
		if arrived != 0 {
			c.link.mesh.noteArrival(arrived)
		}
		s.unread = r.raw[:held+n]
		if err := c.handleRecords(r); err != nil {
			return err
		}
		if !more {
			s.unread = detach(s.unread)
			return nil
		}
		if c.link.unreadFor() > 0 && !c.givenUp() {
			s.unread = detach(s.unread)
			return errUnread
		}
		if held+n == len(r.raw) {
			runtime.Gosched() // a flood must not keep other links waiting
		}
	}
}

// detach copies b. Unlike a clone, it lets go of the array when b is empty.
func detach(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return bytes.Clone(b)
}

func (c *conn) handleRecords(r *reader) error {
	for {
		if whole, err := c.socket.nextRecord(); !whole {
			return err
		}
		frame, err := c.open(r.plain[:])
		if err != nil {
			return err
		}
		if err := c.handleFrame(frame); err != nil {
			return err
		}
	}
}

// open decrypts the socket's current record. It takes the lock because
// crypto/tls may write from inside a read.
func (c *conn) open(buffer []byte) ([]byte, error) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.cause != nil {
		return nil, c.cause
	}
	n, err := c.tls.Read(buffer)
	return buffer[:n], err
}

func (c *conn) handleFrame(frame []byte) error {
	if len(frame) == 0 {
		return errBadFrame
	}
	m := c.link.mesh
	kind, more, body := wire.Kind(frame[0]&^moreFlag), frame[0]&moreFlag != 0, frame[1:]
	if kind == 0 || more && len(body) == 0 {
		return errBadFrame
	}
	if more || c.partial.unfinished(kind) {
		var err error
		if body, err = c.assemble(kind, body, more); err != nil || more {
			return err
		}
	}
	if kind != noteKind {
		m.deliver(c.link.id, kind, body)
	} else if err := c.receiveNote(body); err != nil {
		return err
	}
	if c.partial != nil && c.partial.size == 0 {
		assemblies.Put(c.partial)
		c.partial = nil
	}
	return nil
}

// deliver hands a message over, unless its kind is of a later release.
func (m *Mesh) deliver(from wire.MachineID, kind wire.Kind, body []byte) {
	if knownKind(kind) {
		m.received[kind].Add(1)
		m.cfg.Handle(from, kind, body)
	}
}

func (c *conn) assemble(kind wire.Kind, payload []byte, more bool) ([]byte, error) {
	if c.partial == nil {
		c.partial = assemblies.Get().(*assembly)
	}
	before := c.partial.size
	body, err := c.partial.add(kind, payload, more)
	held := c.partial.size
	total := c.link.mesh.assembling.Add(int64(held - before))
	if held > linkAssemblyLimit || held > assemblyReserve && total > assemblyLimit {
		return nil, errTooMuch
	}
	return body, err
}
