package shelflink

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/transport/dial"
	"tidewater/internal/transport/mtls"
)

const (
	// redialAfter is how long calls fail at once after a connection could not be made.
	redialAfter = 100 * time.Millisecond
	// deafAfter is how long a quick lane may bring no reply before the connections to its shelf are made anew. TCP's own
	// retries can be minutes apart after a long cut.
	deafAfter = 12 * time.Second
	// A quick call that finds crowdedAt others open is unhurried too. A lone client never waits, and from about 200 calls a second all share their packets.
	crowdedAt = 2
)

// Host is the shelf.Host of a real process. It opens no socket and starts no goroutine until it is used.
type Host struct {
	key     ed25519.PrivateKey
	began   time.Time
	dialer  dial.Dialer
	ctx     context.Context
	hangUp  context.CancelFunc
	running sync.WaitGroup
	work    chan func() // to one of the idle goroutines
	idle    atomic.Int32

	mu    sync.RWMutex
	lines map[route]*line
}

type route struct {
	key  layout.Key
	addr string
	lane shelf.Lane
}

// NewHost returns a host that calls under a key. The caller closes it.
func NewHost(key ed25519.PrivateKey) *Host {
	h := &Host{key: key, began: time.Now(), work: make(chan func()), lines: map[route]*line{}}
	h.dialer.TCP = net.Dialer{Timeout: handshakeTime, KeepAliveConfig: keepAlive}
	h.ctx, h.hangUp = context.WithCancel(context.Background())
	return h
}

// Close fails all calls, now and from now on, and waits for the functions that Go has started.
func (h *Host) Close() {
	h.mu.Lock()
	h.hangUp()
	h.mu.Unlock()
	h.running.Wait()
}

// Go implements shelf.Host. It reuses some goroutines, since each ask would otherwise grow a new stack.
func (h *Host) Go(f func()) {
	select {
	case h.work <- f:
	default:
		h.running.Go(func() { h.runAll(f) })
	}
}

func (h *Host) runAll(f func()) {
	const mostIdle = 32
	for f(); h.idle.Add(1) <= mostIdle; f() {
		select {
		case f = <-h.work:
			h.idle.Add(-1)
		case <-h.ctx.Done():
			return
		}
	}
	h.idle.Add(-1)
}

// NewSignal implements shelf.Host.
func (*Host) NewSignal() shelf.Signal { return make(signal, 1) }

// Now implements shelf.Host.
func (h *Host) Now() time.Duration { return time.Since(h.began) }

// Call implements shelf.Host.
func (h *Host) Call(to *layout.Shelf, lane shelf.Lane, request []byte, done func([]byte, error)) (cancel func()) {
	now, r := h.Now(), route{to.Key, to.Addr, lane}
	if lane == shelf.Unhurried {
		r.lane = shelf.Quick
	}
	l := h.lineFor(r, now)
	call, err := l.send(request, lane, done, now)
	if l.out.send(); err != nil {
		done(nil, err)
	}
	return func() {
		if l.take(call) != nil {
			l.out.putCall(call, nil)
			l.out.send()
		}
	}
}

func (h *Host) lineFor(r route, now time.Duration) *line {
	h.mu.RLock()
	l := h.lines[r]
	h.mu.RUnlock()
	if l != nil && l.state(r.lane, now) == usable {
		return l
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lines[r] != l {
		return h.lines[r]
	}
	if l != nil && l.state(r.lane, now) == deaf {
		for lane := range shelf.Lanes {
			if other := h.lines[route{r.key, r.addr, lane}]; other != nil {
				other.hangUp()
			}
		}
	}
	ctx, hangUp := context.WithCancel(h.ctx)
	l = &line{out: newOutbox(), open: map[uint64]func([]byte, error){}, hangUp: hangUp}
	if h.lines[r] = l; ctx.Err() != nil {
		l.fail(ctx.Err(), now)
	} else {
		h.running.Go(func() { h.run(ctx, r, l) })
	}
	return l
}

func (h *Host) run(ctx context.Context, r route, l *line) {
	defer l.hangUp()
	began := h.Now()
	conn, err := h.connect(ctx, r)
	if err == nil {
		defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
		err = l.out.exchange(conn, l.receive)
	}
	l.fail(err, began+redialAfter)
}

func (h *Host) connect(ctx context.Context, r route) (*tls.Conn, error) {
	cfg, err := mtls.Config(h.key, protocol, func(key ed25519.PublicKey) bool { return layout.Key(key) == r.key })
	if err != nil {
		return nil, err
	}
	raw, err := h.dialer.Dial(ctx, r.addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	socket, err := newSocket(raw)
	conn := tls.Client(socket, cfg)
	if err == nil {
		err = conn.HandshakeContext(ctx)
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// line is one connection to a shelf, from its dial to its failure.
type line struct {
	out    outbox
	hangUp context.CancelFunc

	mu       sync.Mutex
	last     uint64
	open     map[uint64]func([]byte, error)
	askedAt  time.Duration // when the first call since the last reply was made, or zero
	err      error
	redialAt time.Duration
}

type lineState uint8

const (
	usable lineState = iota
	ended            // it has failed, and another may be dialled
	deaf
)

func (l *line) state(lane shelf.Lane, now time.Duration) lineState {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.err != nil && now >= l.redialAt:
		return ended
	case l.err == nil && lane == shelf.Quick && l.askedAt != 0 && now-l.askedAt > deafAfter:
		return deaf
	}
	return usable
}

func (l *line) send(request []byte, lane shelf.Lane, done func([]byte, error), now time.Duration) (call uint64, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return 0, l.err
	}
	if l.last = l.last&^1 + 2; lane == shelf.Unhurried || lane == shelf.Quick && len(l.open) >= crowdedAt {
		l.last++
	}
	if !l.out.putCall(l.last, request) {
		return 0, errors.Join(shelf.ErrUnreachable, shelf.ErrBusy)
	}
	if l.open[l.last] = done; l.askedAt == 0 {
		l.askedAt = now
	}
	return l.last, nil
}

// take ends a call, and returns its function if it was open.
func (l *line) take(call uint64) func([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	done := l.open[call]
	delete(l.open, call)
	return done
}

func (l *line) receive(call uint64, reply []byte) {
	l.mu.Lock()
	l.askedAt = 0
	l.mu.Unlock()
	if done := l.take(call); done != nil {
		done(reply, nil)
	}
}

func (l *line) fail(cause error, redialAt time.Duration) {
	err := fmt.Errorf("%w: %s", shelf.ErrUnreachable, cause.Error())
	l.mu.Lock()
	open := l.open
	l.open, l.err, l.redialAt = nil, err, redialAt
	l.mu.Unlock()
	for _, done := range open {
		done(nil, err)
	}
}
