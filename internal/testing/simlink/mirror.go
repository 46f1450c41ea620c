package simlink

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"os"
	"time"

	"tidewater/internal/replication/mirror"
	"tidewater/internal/testing/netsim"
)

// As on a real link to a mirror, each end sends an empty message every pingEvery, and hangs up after silence.
// A node dials again after redialAfter. There are no further lanes, which only large copies use.
const pingEvery, silence, redialAfter = time.Second, 5 * time.Second, 400 * time.Millisecond

var errWrongKey = errors.New("the other end has another key")

// mirrorEnd is one side of the link between a node and its mirror.
type mirrorEnd struct {
	port  *mirror.Port
	other ed25519.PublicKey
	addr  netip.AddrPort // of the mirror, at the node's end
}

// ServeMirror lets the node with that key connect to a mirror's port.
func (s *Sockets) ServeMirror(port *mirror.Port, node ed25519.PublicKey) {
	s.mirror = &mirrorEnd{port: port, other: node}
}

// DialMirror keeps a node's port connected to the mirror at addr.
func (s *Sockets) DialMirror(port *mirror.Port, addr string, key ed25519.PublicKey) {
	s.dialMirror(&mirrorEnd{port, key, netip.MustParseAddrPort(addr)})
}

func (s *Sockets) dialMirror(end *mirrorEnd) {
	p := &pipe{sockets: s, kernel: s.kernel.Dial(end.addr, mirroring), end: end, heardAt: s.process.Now()}
	p.kernel.Owner = p
	p.watch()
}

// pipe is one connection of that link. It implements mirror.Conn. Each message follows its length, a little-endian u32.
type pipe struct {
	sockets *Sockets
	kernel  *netsim.Stream
	end     *mirrorEnd  // nil in a process that is no mirror, and has been dialled as one
	conn    mirror.Conn // nil until it has opened
	unread  []byte
	heardAt time.Duration
	closed  bool
}

const lengthSize = 4

func (p *pipe) hear(n netsim.Notice) {
	switch p.heardAt = p.sockets.process.Now(); {
	case n.Kind == netsim.Record:
		p.receive(n.Data)
	case n.Kind == netsim.Ended:
		p.finish(n.Err)
	case n.Kind != netsim.Opened:
	case p.end == nil || !p.end.other.Equal(p.kernel.PeerKey()):
		p.finish(errWrongKey)
	default:
		p.conn = p
		if p.end.port.Opened(p); !p.kernel.Dialled() {
			p.watch()
		}
	}
}

func (p *pipe) receive(data []byte) {
	for p.unread = append(p.unread, data...); len(p.unread) >= lengthSize && !p.closed; {
		end := lengthSize + int(binary.LittleEndian.Uint32(p.unread))
		if len(p.unread) < end {
			return
		}
		body := p.unread[lengthSize:end:end]
		if p.unread = p.unread[end:]; len(body) > 0 {
			p.end.port.Received(p, body)
		}
	}
	if len(p.unread) == 0 {
		p.unread = nil
	}
}

func (p *pipe) watch() {
	p.sockets.after(pingEvery, func() {
		switch {
		case p.closed:
		case p.sockets.process.Now()-p.heardAt > silence:
			p.finish(os.ErrDeadlineExceeded)
		default:
			if p.watch(); p.conn != nil {
				p.Send(nil)
			}
		}
	})
}

func (p *pipe) Send(body []byte) {
	p.kernel.Write(append(binary.LittleEndian.AppendUint32(make([]byte, 0, lengthSize+len(body)), uint32(len(body))), body...))
}

func (p *pipe) Close() { p.finish(io.ErrClosedPipe) }

func (p *pipe) finish(cause error) {
	if p.closed {
		return
	}
	p.closed = true
	if p.kernel.Close(); p.conn != nil || p.kernel.Dialled() {
		p.sockets.after(0, func() { p.end.port.Closed(p.conn, cause) })
	}
	if p.kernel.Dialled() {
		p.sockets.after(redialAfter, func() { p.sockets.dialMirror(p.end) })
	}
}
