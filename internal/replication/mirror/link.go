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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/transport/mtls"
)

// Each connection of a link is mutual TLS after one plain byte, the Preamble, and begins with a label. On the first,
// each message follows its length, a little-endian u32. An empty one shows only that its sender is running.
const (
	// Preamble begins no TLS handshake, so a mirror can share its port with the other members' links.
	Preamble = 'M'
	// A link that agrees on laneless has no labels and no lanes.
	protocol, laneless = "tidewater-mirror/3", "tidewater-mirror/2"
	errandsProtocol    = "tidewater-errands/1"
	// Each end sends an empty message every pingEvery, and hangs up once nothing has moved for silence.
	pingEvery = time.Second
	silence   = 5 * time.Second
	// ConnectTimeout is how long the mirror has to accept a connection.
	ConnectTimeout = silence
	// overdue is how long nothing must have come for a ping to be missing.
	overdue = pingEvery * 5 / 4
)

// Keys are those of the two ends of a link. Each lets in only the other's.
type Keys struct {
	Own   ed25519.PrivateKey
	Other ed25519.PublicKey
}

var errHandshake = errors.New("secure the link, for which both machines need the same release and each other's key")

func (k Keys) secure(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, protocols ...string) (*tls.Conn, error) {
	config, err := mtls.Config(k.Own, protocols[0], func(shown ed25519.PublicKey) bool { return shown.Equal(k.Other) }, protocols[1:]...)
	if err != nil {
		return nil, err
	}
	secure := side(&watched{Conn: raw}, config)
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", errHandshake, err)
	}
	return secure, nil
}

func hasLanes(conn *tls.Conn) bool { return conn.ConnectionState().NegotiatedProtocol != laneless }

// Endpoint is told of a link's connections and their messages. No method may block.
type Endpoint interface {
	// Opened says that a connection has been made, and that the other end has the right key.
	Opened(Conn)
	Received(conn Conn, body []byte)
	// Closed says that a connection has ended or, if conn is nil, could not be made.
	Closed(conn Conn, cause error)
}

// Link is one machine's end of a link to the other. Either may dial it. It is safe for concurrent use.
type Link struct {
	Keys Keys
	End  Endpoint
	// Alive, if set, is called about once a second while the other machine is connected.
	Alive func()
	// KeepsFirst says that a connection which is still heard gives way to no other. A node sets it, since two copies of its mirror may both dial it.
	KeepsFirst bool
	// Detour, if set, reaches the other machine through a relay. Only a node has one.
	Detour Dialer

	present  atomic.Pointer[carried] // the newest connection, until that ends
	straight atomic.Int32            // connections that pass through no relay
	open     atomic.Int32            // connections
	heard    atomic.Uint64           // messages, empty ones included
	links    sync.Map                // the *lanes of each that the other machine has dialled, by its name
}

// carried is a link's first connection.
type carried struct {
	net.Conn
	ended chan struct{}
}

// Up reports whether the link has a connection.
func (k *Link) Up() bool { return k.open.Load() > 0 }

// Silence returns how long the link has been waiting for a sign of the other machine.
func (k *Link) Silence() time.Duration {
	present := k.present.Load()
	if present == nil {
		return silence
	}
	if since := present.Conn.(*watched).silentSince(); since != nil {
		return time.Since(*since)
	}
	return 0
}

func (k *Link) protocols() []string {
	if _, ok := k.End.(*Errands); ok {
		return []string{errandsProtocol}
	}
	return []string{protocol, laneless}
}

// Serve carries a connection that the other machine has dialled for one of some links, until that or ctx ends. The error
// says why the dialler was refused.
func Serve(ctx context.Context, raw net.Conn, links ...*Link) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	if _, err := io.ReadFull(&watched{Conn: raw}, make([]byte, 1)); err != nil {
		return err
	}
	var protocols []string
	for _, k := range links {
		protocols = append(protocols, k.protocols()...)
	}
	conn, err := links[0].Keys.secure(ctx, raw, tls.Server, protocols...)
	if err != nil {
		return err
	}
	k := links[max(slices.IndexFunc(links, func(k *Link) bool { return slices.Contains(k.protocols(), conn.ConnectionState().NegotiatedProtocol) }), 0)]
	if !hasLanes(conn) {
		k.carry(conn, nil)
		return nil
	}
	var l label
	if err := binary.Read(conn, binary.LittleEndian, &l); errors.Is(err, io.EOF) { // the dialler no longer needs it
		return nil
	} else if err != nil {
		return err
	}
	if !l.Lane {
		if k.KeepsFirst && k.staysUp(ctx) {
			return errSecondMirror
		}
		ls := newLanes(ctx, hangUp)
		k.links.Store(l.Link, ls)
		defer k.links.Delete(l.Link)
		if k.Detour != nil {
			var watching sync.WaitGroup
			watching.Go(func() { k.hangUpIfStale(ctx, conn, nil, hangUp) })
			defer watching.Wait()
			defer hangUp()
		}
		k.carry(conn, ls)
	} else if found, ok := k.links.Load(l.Link); ok {
		ls := found.(*lanes)
		defer context.AfterFunc(ls.ctx, hangUp)()
		ls.carry(conn)
	}
	return nil
}

var errSecondMirror = errors.New("another process with the mirror's key is connected, so one of the two is a copy, and must be stopped")

// staysUp reports whether the link has a connection that outlasts its next ping. A process that dials again has hung up first.
func (k *Link) staysUp(ctx context.Context) bool {
	const poll = 10 * time.Millisecond
	heard := k.heard.Load()
	for end := time.Now().Add(pingEvery * 3 / 2); k.Up() && time.Now().Before(end) && clock.Sleep(ctx, poll); {
	}
	return k.Up() && k.heard.Load() > heard
}

// outbox is what waits to be written to a socket. It implements Conn. The cores' windows bound its size.
type outbox struct {
	mu      sync.Mutex
	queue   [][]byte
	closing bool
	due     chan struct{}
	socket  net.Conn
}

func (o *outbox) Send(body []byte) { o.change(func() { o.queue = append(o.queue, body) }) }
func (o *outbox) Close()           { o.change(func() { o.closing = true }) }

func (o *outbox) change(do func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.closing {
		do()
	}
	signal(o.due)
}

func (o *outbox) take() (queue [][]byte, closing bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	queue, o.queue = o.queue, nil
	return queue, o.closing
}

// carry passes messages both ways until a link's first connection ends. Its lanes may be nil.
func (k *Link) carry(conn *tls.Conn, ls *lanes) {
	present := &carried{conn.NetConn(), make(chan struct{})}
	defer close(present.ended)
	defer k.present.CompareAndSwap(present, nil)
	if !isRelayed(conn) {
		k.straight.Add(1)
		defer k.straight.Add(-1)
	}
	k.open.Add(1)
	if old := k.present.Swap(present); old != nil && (isRelayed(old) || isRelayed(conn)) {
		_ = old.Close()
	}
	defer k.open.Add(-1)
	out := &outbox{due: make(chan struct{}, 1), socket: conn.NetConn().(*watched).Conn}
	var writing sync.WaitGroup
	writing.Go(func() {
		writeAll(conn, ls, out)
		_ = conn.NetConn().Close()
	})
	k.End.Opened(out)
	out.Send(nil) // the first ping
	err := readAll(conn, ls, func(body []byte) {
		if k.heard.Add(1); len(body) > 0 {
			k.End.Received(out, body)
		} else if k.Alive != nil {
			k.Alive()
		}
	})
	if errors.Is(err, io.EOF) {
		err = errors.New("the other end has hung up")
	}
	k.End.Closed(out, err)
	out.Close()
	_ = conn.NetConn().Close()
	writing.Wait()
}

func readAll(conn io.Reader, ls *lanes, take func([]byte)) (err error) {
	for header := make([]byte, 4); ; {
		if _, err := io.ReadFull(conn, header); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(header)
		var body []byte
		if size&inLanes != 0 {
			body, err = ls.receive(int(size &^ inLanes))
		} else {
			body = make([]byte, size)
			_, err = io.ReadFull(conn, body)
			ls.count(body)
		}
		if err != nil {
			return err
		}
		take(body)
	}
}

func writeAll(conn io.Writer, ls *lanes, from *outbox) {
	out, ping := bufio.NewWriter(conn), time.NewTimer(clock.UntilTick(pingEvery))
	defer ping.Stop()
	for closing := false; !closing; {
		var queue [][]byte
		select {
		case <-ping.C:
			queue = [][]byte{nil}
			ping.Reset(clock.UntilTick(pingEvery))
		case <-from.due:
			queue, closing = from.take()
		}
		for _, body := range queue {
			size := uint32(len(body))
			if ls.send(body) {
				size, body = size|inLanes, nil
			}
			// Flush returns the first error.
			_, _ = out.Write(binary.LittleEndian.AppendUint32(out.AvailableBuffer(), size))
			_, _ = out.Write(body)
			ls.count(body)
		}
		if out.Flush() != nil {
			return
		}
	}
}
