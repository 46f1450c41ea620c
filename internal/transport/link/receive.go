package link

import (
	"errors"

	"tidewater/internal/base/wire"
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

func (c *Conn) receiveFrame(frame []byte) error {
	if len(frame) == 0 {
		return ErrBadFrame
	}
	kind, more, body := wire.Kind(frame[0]&^moreFlag), frame[0]&moreFlag != 0, frame[1:]
	if more && len(body) == 0 && isLongKind(kind) && c.partial.unfinished(kind) {
		c.link.core.assembling.Add(-int64(c.partial.abandon(kind)))
		return nil
	}
	if kind == 0 || more && len(body) == 0 {
		return ErrBadFrame
	}
	if more || c.partial.unfinished(kind) {
		var err error
		if body, err = c.assemble(kind, body, more); err != nil || more {
			return err
		}
	}
	if err := c.receiveMessage(kind, body); err != nil {
		return err
	}
	if c.partial != nil && c.partial.size == 0 {
		assemblies.Put(c.partial)
		c.partial = nil
	}
	return nil
}

func (c *Conn) receiveMessage(kind wire.Kind, body []byte) error {
	m := c.link.core
	if isLongKind(kind) {
		kind = longKinds[kind-firstLongKind]
	}
	if c.session != nil && holdsChunks(kind) {
		now := m.now()
		return c.session.receive(body, &arrival{way: byStream, at: now, now: now})
	}
	m.deliver(wire.ReturnAddress{Machine: c.link.id}, kind, body)
	return nil
}

// deliver hands a message over, unless its kind is of a later release.
func (m *Core) deliver(from wire.ReturnAddress, kind wire.Kind, body []byte) {
	if knownKind(kind) {
		m.received[kind].Add(1)
		m.cfg.Handle(from, kind, body)
	}
}

func (c *Conn) assemble(kind wire.Kind, payload []byte, more bool) ([]byte, error) {
	if c.partial == nil {
		c.partial = assemblies.Get().(*assembly)
	}
	before := c.partial.size
	body, err := c.partial.add(kind, payload, more)
	held := c.partial.size
	total := c.link.core.assembling.Add(int64(held - before))
	if held > linkAssemblyLimit || held > assemblyReserve && total > assemblyLimit {
		return nil, errTooMuch
	}
	return body, err
}
