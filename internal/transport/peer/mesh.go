// Package peer carries messages between members, over one mutual-TLS connection
// for each pair. Short requests and their replies go as datagrams instead, where those get
// through. An idle link has no timer and no buffer of ours.
package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/dial"
	"tidewater/internal/transport/wire"
)

// keepAlive is how long a dialled connection may be idle before the kernel sends a probe. A node behind NAT cannot
// be dialled, so it must keep the router from forgetting its connections, and find those whose other end has gone.
const keepAlive = time.Minute

// Config is what a Mesh needs. Every field but Listener, TwinUnchecked, GiveWay, IsRequest and Parted is required.
type Config struct {
	Key ed25519.PrivateKey
	// Chain gives the first roster, and the steps for nodes that are behind. SetRoster must follow its growth.
	Chain *roster.Chain
	// CatchUp stores a step that came from a node with which there is no link.
	CatchUp func(entry []byte) error
	// Parted takes what a removed member has passed to Part.
	Parted func(from wire.NodeID, body []byte)
	// Listen is the address to accept on. If it names a host, dials leave from that host too.
	Listen string
	// Listener, if set, is a socket on Listen that is open already.
	Listener net.Listener
	// TwinUnchecked says that CheckAlone could not be done. Run then does it before any dial, and returns its error.
	TwinUnchecked bool
	// Handle takes each message. body is valid only during the call. While it
	// runs, that one connection is not read, or for a datagram no other datagram.
	// Up to 65 calls may overlap, so it must not wait for another message.
	Handle func(from wire.MachineID, kind wire.Kind, body []byte)
	// IsRequest reports whether a message will soon be answered by one other: an Ask by an Answer, and
	// the rest by their own kind. Such pairs may go as datagrams. A wrong guess costs only time.
	IsRequest func(kind wire.Kind, body []byte) bool
	// GiveWay comes before each step of a handshake, and may wait for more urgent work.
	GiveWay func()
	// LinkDown reports that a connection broke or a dial failed, so messages to
	// and from that peer may be lost. It never runs inside a call to the Mesh.
	LinkDown func(wire.MachineID)
	Log      *slog.Logger
}

// Mesh is one node's links to all other members. It implements wire.Net.
type Mesh struct {
	cfg      Config
	self     wire.MachineID
	tls      *tls.Config
	speaks   versions
	listener net.Listener
	dialer   dial.Dialer
	began    time.Time

	port    *port // nil if there can be no datagrams
	replies replies
	awaited atomic.Int64 // open requests that are not overdue

	// ctx ends with Run, which then waits for tasks.
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	changing sync.Mutex // serialises replacements of table
	table    atomic.Pointer[table]
	joined   chan struct{} // tells the warmer of new members

	// process tells this run of the node from others, and tickets orders its dials and accepts.
	process uint64
	tickets atomic.Uint64

	alone          chan struct{} // closed once dials may begin
	dials, accepts gate
	// turn is held by the one handshake that may compute. A node that starts makes hundreds at once, and if
	// all were runnable, each step of a search would wait for them all. A handshake writes too little to block.
	turn *turn
	// congestion is how much longer than the network alone recent dials took.
	congestion   atomic.Int64
	lastReached  atomic.Pointer[time.Time]
	introduced   atomic.Bool
	warmingSince atomic.Pointer[time.Time]
	readers      *readers
	lag          ratelimit.Mean
	counters
}

// table is immutable. links is indexed by MachineID.Index. A node has one to every other
// member's node and to every mirror, and a mirror has one to every node. The rest are nil.
type table struct {
	roster *roster.Roster
	links  []*link
}

// ownID returns the ID of the node or mirror that has key.
func ownID(r *roster.Roster, key ed25519.PrivateKey) (wire.MachineID, error) {
	if id, ok := r.MachineOf(key.Public().(ed25519.PublicKey)); ok {
		return id, nil
	}
	_, err := r.Own(key)
	return 0, err
}

// New opens the listening socket. Run, which closes it, or Abandon must follow.
func New(cfg Config) (*Mesh, error) {
	r := cfg.Chain.Current()
	self, err := ownID(r, cfg.Key)
	if err != nil {
		return nil, err
	}
	m := &Mesh{
		cfg: cfg, self: self, speaks: spoken, lag: ratelimit.Mean{Memory: lagMemory}, process: rand.Uint64(), joined: make(chan struct{}, 1),
		began: time.Now(), alone: make(chan struct{}), dials: newGate(), accepts: newGate(), turn: &turn{make(chan struct{}, 1), cfg.GiveWay}, readers: newReaders(),
	}
	if m.tls, err = m.newTLSConfig(); err != nil {
		return nil, err
	}
	if m.listener = cfg.Listener; m.listener == nil {
		if m.listener, err = Listen(cfg.Listen); err != nil {
			return nil, err
		}
	}
	m.dialer.TCP = net.Dialer{KeepAlive: -1, Timeout: connectTimeout}
	local := m.listener.Addr().(*net.TCPAddr)
	if !local.IP.IsUnspecified() {
		m.dialer.TCP.LocalAddr, m.dialer.TCP.Control = &net.TCPAddr{IP: local.IP, Zone: local.Zone}, shareSourcePorts
	}
	if !local.IP.IsLoopback() {
		m.dialer.TCP.KeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: keepAlive, Interval: ackTimeout}
	}
	if m.port, err = openPort(local); err != nil {
		cfg.Log.Warn("cannot open the peer port for UDP, so all messages take TCP", "cause", err)
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.congestion.Store(int64(assumedCongestion))
	m.table.Store(&table{})
	m.SetRoster(r)
	return m, nil
}

// Listen opens a socket that suits a Mesh.
func Listen(addr string) (net.Listener, error) {
	listen := net.ListenConfig{KeepAlive: -1}
	listen.SetMultipathTCP(false) // it lacks the options that tune sets
	listener, err := listen.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	return listener, nil
}

// Run accepts connections and warms links until ctx ends. When it returns,
// every connection is closed and no callback is running.
func (m *Mesh) Run(ctx context.Context) error {
	m.tasks.Go(m.acceptAll)
	m.tasks.Go(m.warmAll)
	if m.port != nil {
		m.tasks.Go(func() { m.port.receive(m.receiveDatagram) })
	}
	err := m.checkAloneLate(ctx)
	if err == nil {
		<-ctx.Done()
	}

	m.stop()
	err = errors.Join(err, m.listener.Close())
	m.changing.Lock()
	for _, l := range m.table.Load().links {
		l.retire()
	}
	m.changing.Unlock()
	m.port.close()
	m.tasks.Wait()
	m.readers.close()
	return err
}

// SetRoster lets in new members, cuts off removed ones and redials those that
// moved. A roster without this node cuts off everyone. An older one is ignored.
func (m *Mesh) SetRoster(r *roster.Roster) {
	m.changing.Lock()
	defer m.changing.Unlock()
	old := m.table.Load()
	if m.ctx.Err() != nil || old.roster != nil && r.Number <= old.roster.Number {
		return
	}
	links := make([]*link, wire.MaxMachines*r.Slots())
	copy(links, old.links)
	own, err := ownID(r, m.cfg.Key)
	stays := err == nil && own == m.self
	for member := range wire.NodeID(r.Slots()) {
		for ordinal := range wire.MaxMachines {
			id := member.Machine(ordinal)
			l := &links[id.Index()]
			machine, ok := r.Machine(id)
			if wanted := ok && stays && id != m.self && (id.IsFirst() || m.self.IsFirst()); !wanted || *l != nil && rekeyed(old.roster, machine) {
				(*l).retire()
				if *l = nil; !wanted {
					continue
				}
			}
			if *l == nil {
				*l = &link{mesh: m, id: id, addr: machine.Addr()}
			}
			(*l).move(machine.Addr())
		}
	}
	m.table.Store(&table{r, links})
	select {
	case m.joined <- struct{}{}:
	default:
	}
}

// rekeyed reports whether a machine is a mirror that has replaced another since the old roster.
func rekeyed(old *roster.Roster, is roster.Machine) bool {
	was, _ := old.Machine(is.ID)
	return !is.ID.IsFirst() && !was.Key.Equal(is.Key)
}

// Link reports what is known of the way to a peer. It takes no lock.
func (m *Mesh) Link(to wire.MachineID) wire.Link {
	l := m.linkTo(to)
	if l == nil {
		return wire.Link{State: wire.Down}
	}
	state := l.state()
	return wire.Link{State: state, RTT: time.Duration(l.rtt.Load()), Unsupported: state != wire.Up && l.unsupported.Load()}
}

func (m *Mesh) linkTo(id wire.MachineID) *link {
	if links := m.table.Load().links; id.Index() < len(links) {
		return links[id.Index()]
	}
	return nil
}

// Abandon closes the sockets of a mesh that will never run.
func (m *Mesh) Abandon() error {
	m.stop()
	m.port.close()
	return m.listener.Close()
}
