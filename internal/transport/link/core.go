package link

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/wire"
)

// Node is what the links serve. Every field but Parted is required.
// Its functions are called from a Host's events, with no lock held.
type Node struct {
	Key ed25519.PrivateKey
	// Chain gives the first roster, and the steps for nodes that are behind. SetRoster must follow its growth.
	Chain *roster.Chain
	// CatchUp stores a step that came from a node with which there is no link.
	CatchUp func(entry []byte) error
	// Parted takes what a removed member has passed to Part.
	Parted func(from wire.NodeID, body []byte)
	// Handle takes each message. body is valid only during the call. While it
	// runs, that one connection is not read, or for a datagram no other datagram.
	// A host runs only so many calls at once, so it must not wait for another message.
	Handle func(from wire.ReturnAddress, kind wire.Kind, body []byte)
	// LinkDown reports that a connection broke or a dial failed, so messages to
	// and from that peer may be lost. It never runs inside a call of wire.Net.
	LinkDown func(wire.MachineID)
	Log      *slog.Logger
}

// Config is what a Core needs.
type Config struct {
	Node
	Host Host
	// Port is nil if there can be no datagrams.
	Port Port
	// Random is for the core alone. It must differ between runs of a machine.
	Random *rand.Rand
}

// Core is one machine's links to all others. It implements wire.Net, and is safe for concurrent use.
type Core struct {
	cfg    Config
	self   wire.MachineID
	speaks versions

	changing sync.Mutex // serialises replacements of table
	table    atomic.Pointer[table]
	closed   atomic.Bool

	// process tells this run of the node from others, and tickets orders its dials and accepts.
	process uint64
	tickets atomic.Uint64
	random  random

	handshakes handshakes
	warmer     warmer

	requests sync.Pool // of *request, each with its timer
	replies  replies
	awaited  atomic.Int64 // open requests that are not overdue

	lag ratelimit.Mean
	counters
}

// table is immutable. links is indexed by MachineID.Index. A node has one to every other
// member's node and to every mirror, and a mirror has one to every node. The rest are nil.
type table struct {
	roster *roster.Roster
	links  []*link
}

// OwnID returns the ID of the machine that has key.
func OwnID(r *roster.Roster, key ed25519.PrivateKey) (wire.MachineID, error) {
	if id, ok := r.MachineOf(key.Public().(ed25519.PublicKey)); ok {
		return id, nil
	}
	_, err := r.Own(key)
	return 0, err
}

// New returns a core whose links are all cold. Until Start it dials only for a message or for a machine that has moved.
func New(cfg Config) (*Core, error) {
	r := cfg.Chain.Current()
	self, err := OwnID(r, cfg.Key)
	if err != nil {
		return nil, err
	}
	m := &Core{
		cfg: cfg, self: self, speaks: spoken, process: cfg.Random.Uint64(), random: random{source: cfg.Random},
		requests: sync.Pool{New: func() any { return new(request) }}, lag: ratelimit.Mean{Memory: lagMemory},
	}
	m.warmer.init(m)
	m.table.Store(&table{})
	m.SetRoster(r)
	return m, nil
}

// Self returns this machine's ID.
func (m *Core) Self() wire.MachineID { return m.self }

// Start begins to connect to every machine.
func (m *Core) Start() { m.warmer.start() }

// Close closes every stream and cancels every dial. Once it has returned, the core starts no other, and reports no link down.
func (m *Core) Close() {
	m.changing.Lock()
	defer m.changing.Unlock()
	m.closed.Store(true)
	m.warmer.stop()
	for _, l := range m.table.Load().links {
		l.retire()
	}
	m.handshakes.close()
}

// SetRoster lets in new members, cuts off removed ones and redials those that
// moved. A roster without this node cuts off everyone. An older one is ignored.
func (m *Core) SetRoster(r *roster.Roster) {
	m.changing.Lock()
	defer m.changing.Unlock()
	old := m.table.Load()
	if m.closed.Load() || old.roster != nil && r.Number <= old.roster.Number {
		return
	}
	links := make([]*link, wire.MaxMachines*r.Slots())
	copy(links, old.links)
	own, err := OwnID(r, m.cfg.Key)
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
				*l = &link{core: m, id: id, addr: machine.Addr()}
			}
			(*l).move(machine.Addr())
		}
	}
	m.table.Store(&table{r, links})
	m.warmer.rosterChanged()
}

// rekeyed reports whether a machine is a mirror that has replaced another since the old roster.
func rekeyed(old *roster.Roster, is roster.Machine) bool {
	was, _ := old.Machine(is.ID)
	return !is.ID.IsFirst() && !was.Key.Equal(is.Key)
}

// Path reports what is known of the way to a peer. It takes no lock.
func (m *Core) Path(to wire.MachineID) wire.Path {
	l := m.linkTo(to)
	if l == nil {
		return wire.Path{State: wire.Down}
	}
	state := l.state()
	return wire.Path{State: state, RTT: l.roundTrip(), Offers: wire.Offers(l.offers.Load()), Unsupported: state != wire.Up && l.unsupported.Load()}
}

func (m *Core) linkTo(id wire.MachineID) *link {
	if links := m.table.Load().links; id.Index() < len(links) {
		return links[id.Index()]
	}
	return nil
}

// identify returns the link to the machine with this key, or nil.
func (m *Core) identify(key ed25519.PublicKey) *link {
	t := m.table.Load()
	if id, ok := t.roster.MachineOf(key); ok {
		return t.links[id.Index()]
	}
	return nil
}

func (m *Core) now() time.Duration { return m.cfg.Host.Now() }

// random makes Config.Random safe for concurrent use.
type random struct {
	mu     sync.Mutex
	source *rand.Rand
}

// within returns a time from half of d up to d.
func (r *random) within(d time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return d/2 + time.Duration(r.source.Int64N(int64(d/2)))
}

func (r *random) shuffle(links []*link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.source.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
}
