// Package peer runs the links of package link on this machine's sockets, with mutual TLS. It decides nothing
// about messages: it dials, accepts, encrypts, reads and writes, and bounds what those take of the process.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/sockets"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/dial"
	"tidewater/internal/transport/link"
)

// Config is what a Mesh needs. Up to 65 calls of Node.Handle may overlap.
type Config struct {
	link.Node
	// Listen is the address to accept on. If it names a host, dials leave from that host too.
	Listen string
	// Listener, if set, is a socket on Listen that is open already.
	Listener net.Listener
	// TwinUnchecked says that CheckAlone could not be done. Run then does it before any dial, and returns its error.
	TwinUnchecked bool
	// GiveWay, if set, comes before each step of a handshake, and may wait for more urgent work.
	GiveWay func()
	// AcceptCircuit, if set, gets each connection that a member makes by DialCircuit, on a goroutine that Run waits for.
	AcceptCircuit func(net.Conn)
}

// Mesh is one machine's links to all others. Run starts and closes its core.
type Mesh struct {
	*link.Core
	cfg      Config
	tls      *tls.Config
	listener net.Listener
	dialer   dial.Dialer
	port     *port // nil if there can be no datagrams
	began    time.Time

	// ctx ends with Run, which then waits for tasks.
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	alone          chan struct{} // closed once dials may begin
	dials, accepts *gate
	// turn is held by the one handshake that may compute. A node that starts makes hundreds at once, and if
	// all were runnable, each step of a search would wait for them all. A handshake writes too little to block.
	turn    *turn
	readers *readers
	// failedAccepts counts the incoming connections that failed in TLS's handshake.
	failedAccepts atomic.Uint64
}

// New opens the listening socket. Run, which closes it, or Discard must follow.
func New(cfg Config) (*Mesh, error) {
	return newMesh(cfg, func(p link.Port) link.Port { return p })
}

// newMesh lets a test stand between the core and its port.
func newMesh(cfg Config, wrap func(link.Port) link.Port) (_ *Mesh, err error) {
	m := &Mesh{
		cfg: cfg, began: time.Now(), alone: make(chan struct{}),
		dials: newGate(dialBudget), accepts: newGate(acceptBudget), turn: &turn{make(chan struct{}, 1), cfg.GiveWay}, readers: newReaders(),
	}
	if m.tls, err = newTLSConfig(cfg.Key, cfg.Chain.Current()); err != nil {
		return nil, err
	}
	if m.listener = cfg.Listener; m.listener == nil {
		if m.listener, err = Listen(cfg.Listen); err != nil {
			return nil, err
		}
	}
	m.dialer.TCP = net.Dialer{KeepAlive: -1, Timeout: link.ConnectTimeout}
	local := m.listener.Addr().(*net.TCPAddr)
	if !local.IP.IsUnspecified() {
		m.dialer.TCP.LocalAddr, m.dialer.TCP.Control = &net.TCPAddr{IP: local.IP, Zone: local.Zone}, shareSourcePorts
	}
	if !local.IP.IsLoopback() {
		m.dialer.TCP.KeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: link.KeepAlive, Interval: link.AckTimeout}
	}
	core := link.Config{Node: cfg.Node, Host: host{m}, AwaitGreetings: m.awaitGreetings, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	if m.port, err = openPort(local); err != nil {
		cfg.Log.Warn("cannot open the peer port for UDP, so all messages take TCP", "cause", err)
	} else if m.port != nil {
		core.Port = wrap(m.port)
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	if m.Core, err = link.New(core); err != nil {
		return nil, errors.Join(err, m.closeSockets())
	}
	return m, nil
}

// Listen opens a socket that suits a Mesh.
func Listen(addr string) (net.Listener, error) {
	listen := net.ListenConfig{KeepAlive: -1}
	listen.SetMultipathTCP(false) // it lacks the options that tune sets
	listener, err := sockets.ListenWith(&listen, addr)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	return listener, nil
}

// Run accepts connections and warms links until ctx ends. When it returns,
// every connection is closed and no callback is running.
func (m *Mesh) Run(ctx context.Context) error {
	m.tasks.Go(m.acceptAll)
	m.receiveDatagrams()
	err := m.checkAloneLate(ctx)
	if err == nil {
		m.Start()
		<-ctx.Done()
	}
	return errors.Join(err, m.finish())
}

func (m *Mesh) receiveDatagrams() {
	if m.port != nil {
		m.tasks.Go(func() { m.port.receive(m.began, m.ReceiveDatagram) })
	}
}

func (m *Mesh) finish() error {
	err := m.Discard()
	m.tasks.Wait()
	m.readers.close()
	return err
}

// Discard closes the sockets of a mesh that will never run.
func (m *Mesh) Discard() error {
	m.Close() // after which the core starts no task
	return m.closeSockets()
}

func (m *Mesh) closeSockets() error {
	m.stop()
	m.port.close()
	return m.listener.Close()
}

// Part waits for the outcome of [link.Core.Part]. ctx must end no later than Run's.
func (m *Mesh) Part(ctx context.Context, to *roster.Member, body []byte) (version uint64, err error) {
	type outcome struct {
		version uint64
		err     error
	}
	done := make(chan outcome, 1)
	m.Core.Part(to, body, func(version uint64, err error) { done <- outcome{version, err} })
	select {
	case o := <-done:
		return o.version, o.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// Stats adds to the core's the connections that never reached it.
func (m *Mesh) Stats() link.Stats {
	s := m.Core.Stats()
	s.Refused += m.failedAccepts.Load()
	return s
}

// host implements link.Host.
type host struct{ mesh *Mesh }

func (h host) Now() time.Duration                           { return time.Since(h.mesh.began) }
func (host) AfterFunc(d time.Duration, f func()) link.Timer { return time.AfterFunc(d, f) }

func (h host) Dial(addr string, d *link.Dial) (cancel func()) {
	ctx, cancel := context.WithCancel(h.mesh.ctx)
	h.mesh.tasks.Go(func() {
		defer cancel()
		if err := h.mesh.dial(ctx, addr, d); err != nil {
			d.Failed(err)
		}
	})
	return cancel
}
