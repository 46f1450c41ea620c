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
	// A node that has no session tries again after a pause that doubles from minPause. Writes are refused meanwhile, so
	// it stops at maxPause while the mirror cannot be reached. It goes on to refusedPause while sessions end at once.
	minPause     = 100 * time.Millisecond
	maxPause     = 400 * time.Millisecond
	refusedPause = 3 * time.Second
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

// watched fails a read once nothing has come for silence. So no message needs a time limit, however large.
type watched struct {
	net.Conn
	// reads is set for a lane, which may be idle. It then only counts the reads.
	reads *atomic.Uint64
	// waitingSince is when the read that is under way began, or nil.
	waitingSince atomic.Pointer[time.Time]
}

func (w *watched) Read(p []byte) (int, error) {
	if w.reads != nil {
		defer w.reads.Add(1)
	} else if err := w.SetReadDeadline(time.Now().Add(silence)); err != nil {
		return 0, err
	}
	w.waitingSince.Store(new(time.Now()))
	defer w.waitingSince.Store(nil)
	return w.Conn.Read(p)
}

// hangUpIfStale ends a link whose other end can be reached although nothing comes from it. After a cut, TCP may wait
// for seconds before it sends again, where a new connection works at once. It returns when ctx ends.
func (w *watched) hangUpIfStale(ctx context.Context, reach func() error, hangUp func()) {
	const quiet, probeEvery, grace = pingEvery * 3 / 2, 150 * time.Millisecond, 100 * time.Millisecond
	var probing sync.WaitGroup
	defer probing.Wait()
	for pause := quiet; clock.Sleep(ctx, pause); {
		since := w.waitingSince.Load()
		if pause = quiet; since != nil {
			pause -= time.Since(*since)
		}
		if pause <= 0 {
			pause = probeEvery
			probing.Go(func() {
				if reach() != nil {
					return
				}
				// A mirror that was only paused sends on the old connection too.
				if clock.Sleep(ctx, grace); w.waitingSince.Load() == since {
					hangUp()
				}
			})
		}
	}
}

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

	open  atomic.Int32  // connections
	heard atomic.Uint64 // messages, empty ones included
	links sync.Map      // the *lanes of each that the other machine has dialled, by its name
}

// Up reports whether the link has a connection.
func (k *Link) Up() bool { return k.open.Load() > 0 }

func (k *Link) protocols() []string {
	if _, ok := k.End.(*Errands); ok {
		return []string{errandsProtocol}
	}
	return []string{protocol, laneless}
}

// Dialer reaches the other machine. It gives up by itself, ConnectTimeout after it has an address.
type Dialer func(context.Context) (net.Conn, error)

// DialBack is Dial for a mirror. It begins only once the node has failed to connect for a while, as to a mirror behind NAT.
func (k *Link) DialBack(ctx context.Context, dial Dialer) {
	for wasOpen := false; clock.Sleep(ctx, refusedPause/2); {
		open := k.Up()
		if !open && !wasOpen {
			_ = k.dialOnce(ctx, dial) // the node reports why the two do not meet
		}
		wasOpen = open
	}
}

// Dial keeps the link connected until ctx ends.
func (k *Link) Dial(ctx context.Context, dial Dialer) {
	for pause := minPause; ctx.Err() == nil; pause *= 2 {
		for k.Up() && clock.Sleep(ctx, maxPause) {
		}
		began := time.Now()
		switch err := k.dialOnce(ctx, dial); {
		case errors.Is(err, errHandshake) && k.protocols()[0] == errandsProtocol: // release 0.3.0 has none
			pause = min(pause, pingEvery)
		case err != nil:
			k.End.Closed(nil, err)
			pause = min(pause, maxPause)
		case time.Since(began) > refusedPause:
			pause = minPause
		default:
			pause = min(pause, refusedPause)
		}
		clock.Sleep(ctx, pause)
	}
}

func (k *Link) dialOnce(ctx context.Context, dial Dialer) error {
	var dialing sync.WaitGroup
	defer dialing.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	name := newLabel().Link
	connect := func(l label) (*tls.Conn, error) {
		raw, err := dial(ctx)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = raw.Close() })
		if _, err := raw.Write([]byte{Preamble}); err != nil {
			return nil, err
		}
		conn, err := k.Keys.secure(ctx, raw, tls.Client, k.protocols()...)
		if err == nil && hasLanes(conn) {
			err = binary.Write(conn, binary.LittleEndian, l)
		}
		return conn, err
	}
	first, err := connect(label{name, false})
	if err != nil {
		return err
	}
	var ls *lanes
	if hasLanes(first) {
		ls = newLanes(ctx, hangUp)
		dialing.Go(func() { ls.dial(func() (*tls.Conn, error) { return connect(label{name, true}) }) })
		dialing.Go(func() {
			first.NetConn().(*watched).hangUpIfStale(ctx, func() error {
				probe, err := connect(label{newLabel().Link, true}) // a lane of no link, which the mirror closes
				if err == nil {
					_ = probe.NetConn().Close()
				}
				return err
			}, hangUp)
		})
	}
	k.carry(first, ls)
	return nil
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
	if err := binary.Read(conn, binary.LittleEndian, &l); err != nil {
		return err
	}
	if !l.Lane {
		if k.KeepsFirst && k.staysUp(ctx) {
			return errSecondMirror
		}
		ls := newLanes(ctx, hangUp)
		k.links.Store(l.Link, ls)
		defer k.links.Delete(l.Link)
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
	k.open.Add(1)
	defer k.open.Add(-1)
	out := &outbox{due: make(chan struct{}, 1)}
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
	out, ping := bufio.NewWriter(conn), time.NewTicker(pingEvery)
	defer ping.Stop()
	for closing := false; !closing; {
		var queue [][]byte
		select {
		case <-ping.C:
			queue = [][]byte{nil}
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
