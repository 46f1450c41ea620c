package link

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// Node is what the links serve. Every field but Parted and the limits is required.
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
	// Defers, if set, reports that this process is to take no link from another with its key. It must not block.
	// A copy of a machine that cannot be dialled does not find its original at any address.
	Defers func() bool
	// Yields is like Defers, and holds even beside a process that can be dialled.
	Yields func() bool
	// Declined, if set, is told each time that a peer keeps its link to another process in place of this one. It must not block.
	Declined func(by wire.MachineID)
	Log      *slog.Logger
	Limits
}

// Limits are what an operator can set, in bytes a second.
type Limits struct {
	// Uplink caps what the links send. With zero they send as fast as the line is found to carry.
	Uplink int64
	// RelayLimit caps what is relayed for others. It may be zero for the default, or NoRelay.
	RelayLimit int64
}

// Config is what a Core needs.
type Config struct {
	Node
	Host Host
	// AwaitGreetings, if set, times them in place of the Host's timer, and may allow more than the time that is left.
	AwaitGreetings func(left time.Duration, giveUp func()) (stop func())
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

	pacer   pacer
	retries retries
	replies replies
	credit  lossCredit
	awaited atomic.Int64 // open requests

	reach       reach
	homes       homes
	halts       halts
	herald      herald
	standing    atomic.Pointer[standing] // as last announced
	relayBudget relayBudget
	surveys     surveyBudget
	refresher   *alarm
	alarms      []*alarm

	lag ratelimit.Mean
	counters
}

// table is immutable. links is indexed by MachineID.Index. There is one to every other machine, and the rest are nil.
type table struct {
	roster *roster.Roster
	links  []*link
	// unlisted says that the roster has no address for this machine.
	unlisted bool
	servers  []*server
	// neighbours counts the machines at this one's host, with itself.
	neighbours int
	hosts      [][]*link // see refresh.go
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
		lag: ratelimit.Mean{Memory: lagMemory},
	}
	m.warmer.init(m)
	m.pacer.init(m)
	m.retries.init(m)
	m.reach.init(m)
	m.homes.core, m.homes.alarm = m, m.newAlarm(m.homes.ring)
	m.herald.core, m.herald.alarm = m, m.newAlarm(m.herald.ring)
	m.refresher = m.newAlarm(m.refresh)
	m.standing.Store(&standing{})
	m.table.Store(&table{})
	m.SetRoster(r)
	m.announce(m.reach.verdict() == OutboundOnly, nil)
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
	for _, a := range m.alarms {
		a.stop()
	}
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
	stays, stranded := err == nil && own == m.self, r.Stranded()
	for member := range wire.NodeID(r.Slots()) {
		for ordinal := range wire.MaxMachines {
			id := member.Machine(ordinal)
			l := &links[id.Index()]
			machine, ok := r.Machine(id)
			if wanted := ok && stays && id != m.self && !stranded[id]; !wanted || *l != nil && rekeyed(old.roster, machine) {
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
	self, _ := r.Machine(m.self)
	servers, neighbours := m.groupByServer(links, self.Addr())
	m.table.Store(&table{r, links, roster.IsNoAddr(self.Addr()), servers, neighbours, hostsToRefresh(links)})
	if now := m.now(); m.table.Load().hosts != nil {
		m.refresher.by(now, now+refreshStep)
	}
	if old.roster != nil {
		if was, _ := old.roster.Machine(m.self); stays && was.Addr() != self.Addr() {
			m.reach.doubt(m.now())
		}
	}
	m.warmer.rosterChanged()
}

// rekeyed reports whether a machine is a mirror that has replaced another since the old roster.
func rekeyed(old *roster.Roster, is roster.Machine) bool {
	was, _ := old.Machine(is.ID)
	return !is.ID.IsFirst() && !was.Key.Equal(is.Key)
}

// Path reports what is known of the way to a peer, for which it takes no lock, or of this machine's own line.
func (m *Core) Path(to wire.MachineID) wire.Path {
	l := m.linkTo(to)
	if l == nil {
		p := wire.Path{State: wire.Down}
		if to == m.self {
			is := m.standing.Load()
			p.Offers, p.OutboundOnly, p.Halting = m.offers(), is.outboundOnly, is.halting
			if p.Rate, p.Used = m.pacer.load(m.now()); p.Halting {
				p.UsualWaitMS = uint16(m.halts.usualWait(m.now()).Milliseconds())
			}
		}
		return p
	}
	state, uplink := l.state(), load(l.uplink.Load())
	if l.sparedFor() >= AckTimeout {
		state = wire.Down
	}
	p := wire.Path{
		State: state, RTT: l.roundTrip(), Rate: uplink.rate(), Offers: wire.Offers(l.offers.Load()),
		Unsupported: state != wire.Up && l.unsupported.Load(), Relayed: state == wire.Up && l.relayed.Load(), OutboundOnly: l.outboundOnly.Load(),
		Halting: l.halts(),
	}
	if p.Rate != 0 {
		p.Used = uplink.used(m.now())
	}
	return p
}

// offers returns what this machine's greetings say.
func (m *Core) offers() wire.Offers {
	offers := wire.Offered | wire.OffersRetries | wire.OffersCircuits | wire.OffersLongLane
	if m.cfg.RelayLimit != NoRelay {
		offers |= wire.OffersRelay
	}
	return offers
}

// RelayOf returns the machine through which the connection to a peer passes, if any does.
func (m *Core) RelayOf(id wire.MachineID) (relay wire.MachineID, ok bool) {
	m.linkTo(id).withSession(func(s *session) {
		if c := s.conn.circuit; c != nil {
			relay, ok = c.session.link.id, true
		}
	})
	return relay, ok
}

// linksThat returns a new list.
func (m *Core) linksThat(suit func(*link) bool) (found []*link) {
	for _, l := range m.table.Load().links {
		if l != nil && suit(l) {
			found = append(found, l)
		}
	}
	return found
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
