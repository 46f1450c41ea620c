package peer

import (
	"encoding/binary"
	"errors"
	"io"

	"tidewater/internal/transport/wire"
)

// versions is a range of versions of the link, ends included. A pair speaks the highest that both have.
// A new field, message or part needs no new version: only a change that cannot be skipped does.
type versions struct{ oldest, newest int }

// spoken is what this build speaks.
var spoken = versions{3, 3}

var errUnsupported = errors.New("the peer's release shares no version of the link with this one")

// A greeting goes each way after the TLS handshake, the dialler's first. No
// message is sent before both, so giving up a connection loses nothing until then.
//
//	| length u16, little endian | fields |
//
// A reply with ticket 0 declines the connection in favour of another. For a refusal, see catchup.go.
type greeting struct {
	process, ticket uint64
	roster          uint64 // in an acceptor's refusal, the version of its roster
	parting         string // in a removed node's greeting; see parting.go
}

const (
	tagProcess = (iota+1)*wire.Field | wire.Required
	tagTicket
	tagOldest
	tagNewest
)

const (
	tagRoster  = 5*wire.Field | wire.Number
	tagParting = 6*wire.Field | wire.Blob
)

func (m *Mesh) nextGreeting() greeting { return greeting{process: m.process, ticket: m.tickets.Add(1)} }

func (c *conn) writeGreeting(g greeting) error {
	b := wire.AppendUint(make([]byte, 2, 32), tagProcess, g.process)
	b = wire.AppendUint(b, tagTicket, g.ticket)
	b = wire.AppendUint(b, tagOldest, c.speaks.oldest)
	b = wire.AppendUint(b, tagNewest, c.speaks.newest)
	b = wire.AppendUint(b, tagRoster, g.roster)
	if g.parting != "" {
		b = wire.AppendBlob(b, tagParting, []byte(g.parting))
	}
	binary.LittleEndian.PutUint16(b, uint16(len(b)-2))
	_, err := c.tls.Write(b)
	return err
}

// readGreeting returns errUnsupported if the two ends cannot talk.
func (c *conn) readGreeting() error {
	b, err := c.readSized()
	if err != nil {
		return err
	}
	var theirs versions
	c.peer = greeting{}
	f := wire.NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagProcess:
			c.peer.process = f.Uint()
		case tagTicket:
			c.peer.ticket = f.Uint()
		case tagOldest:
			theirs.oldest = f.Bounded(1 << 16)
		case tagNewest:
			theirs.newest = f.Bounded(1 << 16)
		case tagRoster:
			c.peer.roster = f.Uint()
		case tagParting:
			c.peer.parting = string(f.Blob())
		default:
			f.Unknown()
		}
	}
	version := min(theirs.newest, c.speaks.newest)
	switch err := f.Err(); {
	case errors.Is(err, wire.ErrMalformed):
		return err
	case err != nil || version < max(theirs.oldest, c.speaks.oldest):
		version = 0
	}
	return c.agree(version)
}

// agree notes on the link which version the pair speaks, or with 0 that there is none.
func (c *conn) agree(version int) error {
	if c.link != nil {
		c.link.unsupported.Store(version == 0)
	}
	if version == 0 {
		return errUnsupported
	}
	return nil
}

// readSized reads bytes that follow their length, a little-endian u16.
func (c *conn) readSized() ([]byte, error) {
	var size uint16
	if err := binary.Read(c.tls, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	b := make([]byte, size)
	_, err := io.ReadFull(c.tls, b)
	return b, err
}
