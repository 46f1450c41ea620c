// Package peer carries messages between members, over one mutual-TLS connection
// for each pair. An idle link has no timer, no buffer of ours and no traffic.
package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/pace"
	"tidewater/internal/roster"
	"tidewater/internal/wire"
)

// Config is what a Mesh needs. Every field is required.
type Config struct {
	Key ed25519.PrivateKey
	// Chain gives the first roster, and the steps for nodes that are behind. SetRoster must follow its growth.
	Chain *roster.Chain
	// CatchUp stores a step that came from a node with which there is no link.
	CatchUp func(entry []byte) error
	// Listen is the address to accept on. If it names a host, dials leave from that host too.
	Listen string
	// Handle takes each message. body is valid only during the call. While it
	// runs, that one link is not read. Calls for up to 64 links may overlap, so
	// it must not wait for another message.
	Handle func(from wire.NodeID, kind wire.Kind, body []byte)
	// LinkDown reports that a connection broke or a dial failed, so messages to
	// and from that peer may be lost. It never runs inside a call to the Mesh.
	LinkDown func(wire.NodeID)
	Log      *slog.Logger
}

// Mesh is one node's links to all other members. It implements wire.Net.
type Mesh struct {
	cfg      Config
	self     wire.NodeID
	tls      *tls.Config
	speaks   versions
	listener net.Listener
	dialer   net.Dialer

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

	dials, accepts gate
	// congestion is how much longer than the network alone recent dials took.
	congestion  atomic.Int64
	lastReached atomic.Pointer[time.Time]
	introduced  atomic.Bool
	readers     *readers
	lag         pace.Mean
	counters
}

// table is immutable. links is indexed by ID, and nil for all but other members.
type table struct {
	roster *roster.Roster
	links  []*link
}

// New opens the listening socket. Run, which closes it, or Abandon must follow.
func New(cfg Config) (*Mesh, error) {
	r := cfg.Chain.Current()
	self, err := r.Own(cfg.Key)
	if err != nil {
		return nil, err
	}
	m := &Mesh{
		cfg: cfg, self: self.ID, speaks: spoken, lag: pace.Mean{Memory: lagMemory}, process: rand.Uint64(), joined: make(chan struct{}, 1),
		dials: newGate(), accepts: newGate(), readers: newReaders(),
	}
	if m.tls, err = m.newTLSConfig(); err != nil {
		return nil, err
	}
	listen := net.ListenConfig{KeepAlive: -1}
	listen.SetMultipathTCP(false) // it lacks the options that tune sets
	if m.listener, err = listen.Listen(context.Background(), "tcp", cfg.Listen); err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	m.dialer = net.Dialer{KeepAlive: -1, Timeout: connectTimeout}
	if local, ok := m.listener.Addr().(*net.TCPAddr); ok && !local.IP.IsUnspecified() {
		m.dialer.LocalAddr, m.dialer.Control = &net.TCPAddr{IP: local.IP, Zone: local.Zone}, shareSourcePorts
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	m.congestion.Store(int64(assumedCongestion))
	m.table.Store(&table{})
	m.SetRoster(r)
	return m, nil
}

// Run accepts connections and warms links until ctx ends. When it returns,
// every connection is closed and no callback is running.
func (m *Mesh) Run(ctx context.Context) error {
	m.tasks.Go(m.acceptAll)
	m.tasks.Go(m.warmAll)
	<-ctx.Done()

	m.stop()
	err := m.listener.Close()
	m.changing.Lock()
	for _, l := range m.table.Load().links {
		l.retire()
	}
	m.changing.Unlock()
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
	links := make([]*link, r.Slots())
	copy(links, old.links)
	_, stillMember := r.ByID(m.self)
	for i, l := range links {
		switch member, ok := r.ByID(wire.NodeID(i)); {
		case !ok || !stillMember || member.ID == m.self:
			l.retire()
			links[i] = nil
		case l == nil:
			links[i] = &link{mesh: m, id: member.ID, addr: member.Addr}
		default:
			l.move(member.Addr)
		}
	}
	m.table.Store(&table{r, links})
	select {
	case m.joined <- struct{}{}:
	default:
	}
}

// Link reports what is known of the way to a peer. It takes no lock.
func (m *Mesh) Link(to wire.NodeID) wire.Link {
	l := m.linkTo(to)
	if l == nil {
		return wire.Link{State: wire.Down}
	}
	state := l.state()
	return wire.Link{State: state, RTT: time.Duration(l.rtt.Load()), Unsupported: state != wire.Up && l.unsupported.Load()}
}

func (m *Mesh) linkTo(id wire.NodeID) *link {
	if links := m.table.Load().links; int(id) < len(links) {
		return links[id]
	}
	return nil
}

// Abandon closes the socket of a mesh that will never run.
func (m *Mesh) Abandon() error {
	m.stop()
	return m.listener.Close()
}
