package mirror

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/transport/mtls"
)

// A link is mutual TLS after one plain byte, the Preamble. Each message follows its
// length, a little-endian u32. An empty one shows only that its sender is running.
const (
	// Preamble begins no TLS handshake, so a mirror can share its port with the other members' links.
	Preamble = 'M'
	protocol = "tidewater-mirror/2"
	// Each end sends an empty message every pingEvery, and hangs up once nothing has moved for silence.
	pingEvery = time.Second
	silence   = 5 * time.Second
	// A node that has no session tries again after a pause that doubles between these.
	minPause = 100 * time.Millisecond
	maxPause = 3 * time.Second
)

// Keys are those of the two ends of a link. Each lets in only the other's.
type Keys struct {
	Own   ed25519.PrivateKey
	Other ed25519.PublicKey
}

func (k Keys) secure(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (*tls.Conn, error) {
	config, err := mtls.Config(k.Own, protocol, func(shown ed25519.PublicKey) bool { return shown.Equal(k.Other) })
	if err != nil {
		return nil, err
	}
	secure := side(watched{raw}, config)
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("secure the link, for which both machines need the same release and each other's key: %w", err)
	}
	return secure, nil
}

// watched fails a read once nothing has come for silence. So no message needs a time limit, however large.
type watched struct{ net.Conn }

func (w watched) Read(p []byte) (int, error) {
	if err := w.SetReadDeadline(time.Now().Add(silence)); err != nil {
		return 0, err
	}
	return w.Conn.Read(p)
}

// Dial keeps a node's port connected to its mirror until ctx ends.
func Dial(ctx context.Context, dial func(context.Context) (net.Conn, error), keys Keys, port *Port) {
	for pause := minPause; ctx.Err() == nil; pause = min(2*pause, maxPause) {
		began := time.Now()
		if err := dialOnce(ctx, dial, keys, port); err != nil {
			port.Closed(nil, err)
		} else if time.Since(began) > maxPause {
			pause = minPause
		}
		clock.Sleep(ctx, pause)
	}
}

func dialOnce(ctx context.Context, dial func(context.Context) (net.Conn, error), keys Keys, port *Port) error {
	dialing, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	raw, err := dial(dialing)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if _, err := raw.Write([]byte{Preamble}); err != nil {
		return err
	}
	secure, err := keys.secure(ctx, raw, tls.Client)
	if err == nil {
		carry(secure, port, func() {})
	}
	return err
}

// Serve connects a mirror's port to the node that dialled raw, until either hangs up or ctx ends.
// Alive is called about once a second meanwhile. The error says why the dialler was refused.
func Serve(ctx context.Context, raw net.Conn, keys Keys, port *Port, alive func()) error {
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	if _, err := io.ReadFull(watched{raw}, make([]byte, 1)); err != nil {
		return err
	}
	secure, err := keys.secure(ctx, raw, tls.Server)
	if err == nil {
		carry(secure, port, alive)
	}
	return err
}

// link is a Conn over a socket. The cores' windows bound its queue.
type link struct {
	mu      sync.Mutex
	queue   [][]byte
	closing bool
	due     chan struct{}
}

func (l *link) Send(body []byte) { l.change(func() { l.queue = append(l.queue, body) }) }
func (l *link) Close()           { l.change(func() { l.closing = true }) }

func (l *link) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closing {
		do()
	}
	select {
	case l.due <- struct{}{}:
	default:
	}
}

// carry passes messages both ways until the connection ends.
func carry(conn *tls.Conn, port *Port, alive func()) {
	l := &link{due: make(chan struct{}, 1)}
	var writing sync.WaitGroup
	writing.Go(func() {
		l.writeAll(conn)
		_ = conn.NetConn().Close()
	})
	port.Opened(l)
	err := readAll(conn, func(body []byte) {
		if len(body) == 0 {
			alive()
		} else {
			port.Received(l, body)
		}
	})
	if errors.Is(err, io.EOF) {
		err = errors.New("the other end has hung up")
	}
	port.Closed(l, err)
	l.Close()
	_ = conn.NetConn().Close()
	writing.Wait()
}

func readAll(conn io.Reader, take func([]byte)) error {
	for size := make([]byte, 4); ; {
		if _, err := io.ReadFull(conn, size); err != nil {
			return err
		}
		body := make([]byte, binary.LittleEndian.Uint32(size))
		if _, err := io.ReadFull(conn, body); err != nil {
			return err
		}
		take(body)
	}
}

func (l *link) writeAll(conn io.Writer) {
	out, ping := bufio.NewWriter(conn), time.NewTicker(pingEvery)
	defer ping.Stop()
	for closing := false; !closing; {
		var queue [][]byte
		select {
		case <-ping.C:
			queue = [][]byte{nil}
		case <-l.due:
			l.mu.Lock()
			queue, l.queue, closing = l.queue, nil, l.closing
			l.mu.Unlock()
		}
		for _, body := range queue {
			// Flush returns the first error.
			_, _ = out.Write(binary.LittleEndian.AppendUint32(out.AvailableBuffer(), uint32(len(body))))
			_, _ = out.Write(body)
		}
		if out.Flush() != nil {
			return
		}
	}
}
