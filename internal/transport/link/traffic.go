package link

import (
	"sync/atomic"

	"tidewater/internal/base/wire"
)

// use is what bytes are sent for: a caller's purpose, a reply with that purpose, or something of the link's own.
type use uint8

const firstReplyUse = use(wire.Purposes)

const (
	forHandshake = 2*firstReplyUse + iota // greetings and steps of the roster
	forTrial                              // pings and pongs
	forParity
	forRetry    // datagrams that repeat a request or a reply, or ask after one
	forChase    // the same on the stream
	forEnvelope // what passing through a relay adds to this machine's own datagrams and frames
	forCircuit  // its circuits of OtherService
	forRelay    // what it carries for others
	uses
)

func replyUse(p wire.Purpose) use { return firstReplyUse + use(p) }

func (u use) String() string {
	switch {
	case u < firstReplyUse:
		return wire.Purpose(u).String()
	case u < forHandshake:
		return wire.Purpose(u-firstReplyUse).String() + "_reply"
	}
	return [...]string{"handshake", "trial", "parity", "retry", "chase", "envelope", "circuit", "relay"}[u-forHandshake]
}

// Traffic is what has been sent for one purpose.
type Traffic struct {
	// Purpose is the name of a wire.Purpose, that with "_reply" after it, or of one of the link's own uses.
	Purpose string
	// Messages counts those that have left whole, or for parity its datagrams. Bytes is what they took in the sockets, with framing
	// and encryption. The headers of IP, TCP and UDP, what TCP sends again and TLS's handshake are left out.
	Messages, Bytes uint64
	// Packets counts its datagrams, and its frames on streams. A frame fills at most one packet of 1,500 bytes.
	Packets uint64
}

type traffic [uses]struct{ messages, packets, bytes atomic.Uint64 }

func (t *traffic) add(u use, messages, packets, bytes int) {
	t[u].packets.Add(uint64(packets))
	t[u].messages.Add(uint64(messages))
	t[u].bytes.Add(uint64(bytes))
}

// read lists the uses for which anything has been sent.
func (t *traffic) read() (sent []Traffic) {
	for u := range uses {
		if bytes := t[u].bytes.Load(); bytes > 0 {
			sent = append(sent, Traffic{u.String(), t[u].messages.Load(), bytes, t[u].packets.Load()})
		}
	}
	return sent
}
