package link

import (
	"crypto/cipher"
	"crypto/ed25519"
	"net/netip"
	"time"
)

// Host is all that a Core has of its machine: the time, timers and connections. Package peer is the real one.
//
// The core calls a Host, a Stream and a Port while it holds its locks. So their methods never wait, and never call
// the core: what comes of them is a later event. The events are a timer's function, the methods of [Dial] and [Conn],
// [Core.Accept] and [Core.ReceiveDatagram]. They may come from many goroutines, or all from one.
type Host interface {
	// Now is the time since some moment in the past. It never goes back.
	Now() time.Duration
	// AfterFunc calls f once d has passed.
	AfterFunc(d time.Duration, f func()) Timer
	// Dial connects to a host and port, and runs the TLS handshake. It reports to d, and ends with Secured or Failed.
	// It allows ConnectTimeout and then HandshakeTimeout, or more while it is short of CPU. After cancel it need report nothing more.
	Dial(addr string, d *Dial) (cancel func())
	// Secure takes over a circuit. For LinkService it runs the TLS handshake within HandshakeTimeout: as the caller, and
	// then it reports to d like Dial, or with a nil d as the acceptor, and then it calls Core.Accept.
	Secure(c *Circuit, d *Dial)
}

const (
	// ConnectTimeout is how long an address has to accept a connection.
	ConnectTimeout = 4 * time.Second
	// HandshakeTimeout covers TLS and the greetings. It is long because giving up on a busy peer only wastes the work done.
	HandshakeTimeout = 10 * time.Second
	// AckTimeout is how long a stream's data may stay unacknowledged before the host ends it. TCP's own
	// backoff would leave it dead for up to two minutes after a partition heals.
	AckTimeout = 6 * time.Second
	// KeepAlive is how long a dialled stream may be idle before the host sends a probe. A node behind NAT cannot be
	// dialled, so it must keep the router from forgetting its connections, and find those whose other end has gone.
	// Some routers forget after 30 s. Once a machine knows that it can be dialled, it waits for dialableKeepAlive.
	KeepAlive         = 25 * time.Second
	dialableKeepAlive = time.Minute
	// In a large alliance it waits longer still, and as long again for the answer. One probe that is lost or late ends a
	// connection, so a minute's jam would otherwise end them all. Some firewalls forget a connection after four minutes.
	keepAlivePerMember = 200 * time.Millisecond
	longestKeepAlive   = 200 * time.Second
	// UnsentLimit is how many bytes a stream's socket takes beyond those in flight. It keeps a backlog in the lanes,
	// where urgent messages can pass it.
	UnsentLimit = 64 << 10
)

// Timer has the meaning of [time.Timer].
type Timer interface {
	Reset(time.Duration) bool
	Stop() bool
}

// Peer is what a TLS handshake has shown of the other end.
type Peer struct {
	Key ed25519.PublicKey
	// Unsupported says that its release is from before greetings had versions.
	Unsupported bool
	// Circuit is what the stream runs over, or nil for a connection of its own.
	Circuit *Circuit
}

// Stream is a connection that has finished its TLS handshake. It carries records, whole and in order.
// The core's calls of one stream never overlap.
type Stream interface {
	// Start has the stream report to c from now on. It is called once, before any other method.
	Start(c *Conn)
	// Write takes all of the records, which are valid only during the call. It reports busy if some have yet to
	// enter the socket, or if more is set. The stream then calls Conn.Refill, and gets no Write until that returns false.
	Write(records [][]byte, more bool) (busy bool, err error)
	// Close leads to Conn.Closed. What has entered the socket is still sent.
	Close()
	// KeepAlive replaces the constant of that name, for a stream that was dialled, and sets how long a probe may go unanswered.
	KeepAlive(idle, patience time.Duration)

	// RoundTrip is the estimate that TCP has made. It is never zero.
	RoundTrip() time.Duration
	// SegmentSize is the most that TCP puts in one packet on this path. A datagram's header is shorter, so as much fits there.
	SegmentSize() int
	// Addrs returns the addresses of the two ends, as this one sees them.
	Addrs() (local, remote netip.Addr)
	// Cipher returns one for datagrams, with a nonce of 12 bytes and a tag of 16. Its key is exported from TLS
	// (RFC 8446, section 7.5), so only the two ends have it. This call may overlap others.
	Cipher(label string, context []byte) (cipher.AEAD, error)
}

const (
	// MaxRecord is the most that one record holds.
	MaxRecord = 16 << 10
	// RecordOverhead is what TLS adds to each.
	RecordOverhead = 22
)

// Port is the UDP socket that all links share.
type Port interface {
	// Send takes at most MaxDatagrams, and returns how many of them the socket took.
	// None is fragmented, and they are valid only during the call.
	Send(from netip.Addr, to netip.AddrPort, datagrams [][]byte) int
	// Unread reports whether a datagram has arrived that has not been passed to the core.
	Unread() bool
	// Buffer is how many bytes of those the socket holds.
	Buffer() int
}
