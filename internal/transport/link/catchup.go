package link

import (
	"errors"
	"math"
)

// A dialler whose key is not in the acceptor's roster was removed, or is a member that the acceptor
// has not heard of or has forgotten. Gossip cannot pass between the two, so before they hang up,
// each sends the steps that the other may lack. Stewards signed those, so anyone may bring them.
// HandshakeTimeout bounds it all, and what was stored by then is kept for the next dial.
//
//	acceptor, then dialler:  a greeting with its roster in place of its process, and refusal as its ticket
//	each:                    an item for each step, and an empty one
//
// Beside release 0.4.0, which does not trade, only the one with more entries sends any.
const refusal = math.MaxUint64

var (
	errStranger = errors.New("the roster does not have the peer")
	errRefused  = errors.New("the peer's roster does not have this node")
)

// refuse takes the greeting of a dialler that has no link.
func (c *Conn) refuse(b []byte) error {
	m, h := c.link.core, c.handshake
	if err := c.readGreeting(b); err != nil {
		return err
	}
	r := m.cfg.Chain.Current()
	if id, removed := r.RemovedID(h.key); removed && c.peer.parting != "" && m.cfg.Parted != nil {
		m.cfg.Parted(id, []byte(c.peer.parting))
	}
	h.roster, h.next = r.Number, (*Conn).takeRoster
	c.greet(greeting{process: r.Number, ticket: refusal, roster: r.Version(), trades: true})
	return nil
}

// takeRoster takes the refused dialler's second greeting.
func (c *Conn) takeRoster(b []byte) error {
	if err := c.readGreeting(b); err != nil {
		return err
	}
	c.catchUp()
	return nil
}

// takeRefusal answers the greeting with which the acceptor has refused.
func (c *Conn) takeRefusal() error {
	h, r := c.handshake, c.link.core.cfg.Chain.Current()
	h.roster = r.Number
	if p := h.dial.errand; p != nil && c.peer.process >= h.roster {
		p.version, p.taken = c.peer.roster, true
	}
	c.peer.trades = c.peer.trades && h.dial.errand == nil // one that parts is owed no more, and would send every member all its steps
	c.greet(greeting{process: h.roster, ticket: refusal, roster: r.Version(), trades: c.peer.trades})
	c.catchUp()
	return nil
}

// catchUp sends steps and awaits them, once each end knows the other's roster.
func (c *Conn) catchUp() {
	h := c.handshake
	if h.next = (*Conn).takeStep; !c.peer.trades && c.peer.process > h.roster {
		return
	}
	var steps []byte
	for _, entry := range c.link.core.cfg.Chain.Owed(h.key, c.peer.process, c.peer.roster) {
		steps = appendItem(steps, entry)
	}
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.sayLocked(appendItem(steps, nil)); c.peer.trades {
		h.spare = h.roster
	} else {
		c.hangUpLocked(c.whyRefused())
	}
}

func (c *Conn) takeStep(entry []byte) error {
	m, h := c.link.core, c.handshake
	if len(entry) == 0 {
		c.link.mu.Lock()
		defer c.link.mu.Unlock()
		c.hangUpLocked(c.whyRefused())
		return nil
	}
	if h.spare > 0 && m.cfg.Chain.Current().HasEntry(entry) {
		h.spare--
		return nil
	}
	if err := m.cfg.CatchUp(entry); err != nil {
		return errors.Join(c.whyRefused(), err)
	}
	// Each step must add a roster, or anyone who knows one could repeat it at the speed of the line.
	if h.roster++; m.cfg.Chain.Current().Number < h.roster {
		return errors.New("the peer repeats a step")
	}
	return nil
}

func (c *Conn) whyRefused() error {
	if c.dialled {
		return errRefused
	}
	return errStranger
}
