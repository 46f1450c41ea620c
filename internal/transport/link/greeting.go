package link

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"

	"tidewater/internal/base/wire"
)

// versions is a range of versions of the link, ends included. A pair speaks the highest that both have.
// A new field, message or part needs no new version: only a change that cannot be skipped does.
type versions struct{ oldest, newest int }

// spoken is what this build speaks.
var spoken = versions{4, 4}

var errUnsupported = errors.New("the peer's release cannot work with this one: bring a member of 0.4.0 or earlier to 0.5.0 first")

// A greeting goes each way after the TLS handshake, the dialler's first. No
// message is sent before both, so giving up a connection loses nothing until then.
//
// It is an item (handshake.go) of tagged fields. A reply with ticket 0 declines the connection in favour of another. For a refusal, see catchup.go.
type greeting struct {
	process, ticket uint64
	roster          uint64 // in a refusal, the version of the sender's roster
	trades          bool   // in a refusal: the sender both sends and reads steps
	parting         string // in a removed node's greeting; see parting.go
	offers          wire.Offers
	seen            netip.Addr // where the receiver's connection comes from
	uplink          uint32     // the sender's bytes a second, or zero
	defers          bool       // see Node.Defers
	yields          bool       // see Node.Yields
	hasTwin         bool       // in a reply that declines: the sender is linked to another process with the receiver's key
	standing
}

// standing is the part of a greeting that can change, and that a notice then repeats. It is immutable.
type standing struct {
	outboundOnly bool
	halting      bool             // see halts.go
	poorRate     uint32           // see herald.go
	homes        []wire.MachineID // that pass envelopes on to a machine that is outboundOnly
}

func (s *standing) append(dst []byte) []byte {
	var homes []byte
	for _, id := range s.homes {
		homes = binary.AppendUvarint(homes, uint64(id))
	}
	if homes != nil {
		dst = wire.AppendBlob(dst, tagHomes, homes)
	}
	dst = wire.AppendUint(dst, tagPoorRate, s.poorRate)
	return wire.AppendFlag(wire.AppendFlag(dst, tagOutboundOnly, s.outboundOnly), tagHalting, s.halting)
}

func (s *standing) read(f *wire.Fields) {
	switch f.Tag {
	case tagHomes:
		r := wire.NewReader(f.Blob())
		for r.Len() > 0 && len(s.homes) < maxHomes {
			s.homes = append(s.homes, readMachine(&r))
		}
		f.Check(r.Err())
	case tagPoorRate:
		s.poorRate = uint32(f.Bounded(math.MaxUint32))
	case tagHalting:
		s.halting = f.Flag()
	case tagOutboundOnly:
		s.outboundOnly = f.Flag()
	default:
		f.Unknown()
	}
}

const (
	tagProcess = (iota+1)*wire.Field | wire.Required
	tagTicket
	tagOldest
	tagNewest
)

const (
	tagRoster       = 5*wire.Field | wire.Number
	tagParting      = 6*wire.Field | wire.Blob
	tagOffers       = 7*wire.Field | wire.Number
	tagSeen         = 8*wire.Field | wire.Blob
	tagHomes        = 9*wire.Field | wire.Blob
	tagUplink       = 10*wire.Field | wire.Number
	tagOutboundOnly = 11*wire.Field | wire.Number
	tagDefers       = 12*wire.Field | wire.Number
	tagHalting      = 13*wire.Field | wire.Number
	tagPoorRate     = 14*wire.Field | wire.Number
	tagYields       = 15*wire.Field | wire.Number
	tagHasTwin      = 16*wire.Field | wire.Number
	tagTrades       = 21*wire.Field | wire.Number
)

func (c *Conn) nextGreetingLocked() greeting {
	m := c.link.core
	_, seen := c.stream.Addrs()
	c.said = m.standing.Load()
	c.saidRate, _ = m.pacer.load(m.now())
	return greeting{
		process: m.process, ticket: m.tickets.Add(1), offers: m.offers(), seen: seen.Unmap(), uplink: c.saidRate,
		defers: m.cfg.Defers != nil && m.cfg.Defers(), yields: m.cfg.Yields != nil && m.cfg.Yields(), standing: *c.said,
	}
}

func (c *Conn) greet(g greeting) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	c.greetLocked(g)
}

func (c *Conn) greetLocked(g greeting) { c.sayLocked(appendItem(nil, g.encode(c.link.core.speaks))) }

func (g greeting) encode(speaks versions) []byte {
	b := wire.AppendUint(make([]byte, 0, 32), tagProcess, g.process)
	b = wire.AppendUint(b, tagTicket, g.ticket)
	b = wire.AppendUint(b, tagOldest, speaks.oldest)
	b = wire.AppendUint(b, tagNewest, speaks.newest)
	b = wire.AppendFlag(wire.AppendUint(b, tagRoster, g.roster), tagTrades, g.trades)
	b = wire.AppendUint(b, tagOffers, g.offers)
	b = wire.AppendFlag(b, tagDefers, g.defers || g.yields)
	b = wire.AppendFlag(wire.AppendFlag(b, tagYields, g.yields), tagHasTwin, g.hasTwin)
	b = g.append(wire.AppendUint(b, tagUplink, g.uplink))
	if g.seen.IsValid() {
		b = wire.AppendBlob(b, tagSeen, g.seen.AsSlice())
	}
	if g.parting != "" {
		b = wire.AppendBlob(b, tagParting, []byte(g.parting))
	}
	return b
}

// readGreeting returns errUnsupported if the two ends cannot talk.
func (c *Conn) readGreeting(b []byte) error {
	speaks := c.link.core.speaks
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
		case tagTrades:
			c.peer.trades = f.Flag()
		case tagParting:
			c.peer.parting = string(f.Blob())
		case tagOffers:
			c.peer.offers = wire.Offers(f.Uint())
		case tagSeen:
			c.peer.seen, _ = netip.AddrFromSlice(f.Blob())
		case tagUplink:
			c.peer.uplink = uint32(f.Bounded(math.MaxUint32))
		case tagYields:
			c.peer.yields = f.Flag()
		case tagHasTwin:
			c.peer.hasTwin = f.Flag()
		case tagDefers:
			c.peer.defers = f.Flag()
		default:
			c.peer.read(&f)
		}
	}
	version := min(theirs.newest, speaks.newest)
	switch err := f.Err(); {
	case errors.Is(err, wire.ErrMalformed):
		return err
	case err != nil || version < max(theirs.oldest, speaks.oldest):
		version = 0
	case c.peer.offers != 0 && !c.peer.offers.Has(wire.OffersSubstitutes): // 0.4.0 speaks this version of the link too
		version = 0
	}
	return c.link.agree(version)
}

// agree notes on the link which version the pair speaks, or with 0 that there is none.
func (l *link) agree(version int) error {
	l.unsupported.Store(version == 0)
	if version == 0 {
		return errUnsupported
	}
	return nil
}
