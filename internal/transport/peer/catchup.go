package peer

import (
	"encoding/binary"
	"errors"
	"math"

	"tidewater/internal/transport/mtls"
)

// A dialler whose key is not in the acceptor's roster was removed, or is a member that the acceptor
// has not heard of or has forgotten. Gossip cannot pass between the two, so before they hang up, the
// one that is ahead sends the steps that the other lacks. Stewards signed those, so anyone may bring them.
//
//	acceptor, then dialler:  a greeting with its roster in place of its process, and refusal as its ticket
//	the one that is ahead:   | length u16 | entry | ... | 0 u16 |    (little endian)
const refusal = math.MaxUint64

var errRefused = errors.New("the peer's roster does not have this node")

func (m *Mesh) refuse(c *conn) error {
	r := m.cfg.Chain.Current()
	own := r.Number
	if err := c.readGreeting(); err != nil {
		return err
	}
	if id, removed := r.RemovedID(mtls.Key(c.tls.ConnectionState())); removed && c.peer.parting != "" && m.cfg.Parted != nil {
		m.cfg.Parted(id, []byte(c.peer.parting))
	}
	if err := c.writeGreeting(greeting{process: own, ticket: refusal, roster: r.Version()}); err != nil {
		return err
	}
	if err := c.readGreeting(); err != nil {
		return err
	}
	return errors.Join(mtls.ErrStranger, m.catchUp(c, own))
}

func (m *Mesh) takeRefusal(c *conn) error {
	own := m.cfg.Chain.Current().Number
	if err := c.writeGreeting(greeting{process: own, ticket: refusal}); err != nil {
		return err
	}
	return errors.Join(errRefused, m.catchUp(c, own))
}

// catchUp is bounded by the handshake's timeout. What was stored by then is kept for the next dial.
func (m *Mesh) catchUp(c *conn, own uint64) error {
	if theirs := c.peer.process; theirs <= own {
		_, err := c.tls.Write(encodeSteps(m.cfg.Chain.Owed(mtls.Key(c.tls.ConnectionState()), theirs, c.peer.roster)))
		return err
	}
	// Each step must add a roster, or anyone who knows one could repeat it at the speed of the line.
	for due := own; m.cfg.Chain.Current().Number >= due; due++ {
		entry, err := c.readSized()
		if err != nil || len(entry) == 0 {
			return err
		}
		if err := m.cfg.CatchUp(entry); err != nil {
			return err
		}
	}
	return errors.New("the peer repeats a step")
}

func encodeSteps(entries [][]byte) (steps []byte) {
	for _, entry := range entries {
		steps = append(binary.LittleEndian.AppendUint16(steps, uint16(len(entry))), entry...)
	}
	return append(steps, 0, 0)
}
