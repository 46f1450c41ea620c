package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/witness"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/summary/view"
	"tidewater/internal/testing/cost"
	"tidewater/internal/testing/simlink"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/transport/ask"
	"tidewater/internal/transport/link"
)

// machine is a node or a mirror, with the shell that package node would give it.
type machine struct {
	cpu
	alliance *Alliance
	number   int // in the world
	archive  int
	sockets  simlink.Sockets

	member *core.Member // nil in a mirror
	mirror *core.Mirror // nil in a node
	core   interface {
		Run(core.Task) time.Duration
		Receive(wire.ReturnAddress, wire.Kind, []byte) error
	}
	due [core.Tasks]time.Duration // of each task's next run, or zero

	stocked *manifest.Manifest // the last whose layers were put in the stock
	failure error              // the first that no sound machine would have met
}

var noLog = slog.New(slog.DiscardHandler)

func (m *machine) String() string {
	if name := m.alliance.corpus.Archives[m.archive].Name; m.number != m.archive {
		return "the mirror of " + name
	}
	return m.alliance.corpus.Archives[m.archive].Name
}

func (m *machine) fail(err error) {
	if m.failure == nil && err != nil {
		m.failure = fmt.Errorf("%v, at %v: %w", m, m.Now(), err)
	}
}

func (m *machine) clock() clock.Instant {
	return clock.Instant{Wall: abridged.Start + m.Now().Microseconds(), Mono: m.Now()}
}

// start runs the machine's process. Nothing else of the machine may be used if it fails.
func (m *machine) start() (err error) {
	a, key := m.alliance, m.alliance.keys[m.number]
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], a.seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(m.number))
	entropy, name := rand.NewChaCha8(seed), fmt.Sprint("machine ", m.number)
	m.sockets.Open(&a.network.Hosts[m.number], m, rostertest.Public(key))
	cfg := core.Config{
		Key: key, Home: emptyDisk(), Place: witness.NewPlace(name, name, "key", ""), Machine: witness.MachineOf(name), System: witness.SystemOf(name),
		Net: chargedNet{m.sockets.Net(), m}, Clock: m.clock, Lag: m.sockets.Lag, Entropy: entropy, Log: noLog, Cores: 1,
		Wake: func(task core.Task) { m.schedule(task, 0) }, Changed: func() {}, RosterChanged: func(*roster.Roster) {},
		Failed: m.fail, Stop: m.fail, Restart: func(why error) { m.fail(fmt.Errorf("it must restart: %w", why)) },
		BadReply:    func(archive string, fault error) { m.fail(fmt.Errorf("the reply of %s: %w", archive, fault)) },
		StopReading: func(id wire.MachineID, d time.Duration) { m.sockets.Links.StopReading(id, d) },
	}
	node := link.Node{Key: key, Handle: m.receive, LinkDown: func(wire.MachineID) {}, Log: noLog}
	if m.number == m.archive {
		err = m.openNode(cfg, &node)
	} else {
		err = m.openMirror(cfg, &node)
	}
	if err != nil {
		return err
	}
	for task := range core.Tasks {
		m.schedule(task, 0)
	}
	return m.sockets.Link(node, rand.New(rand.NewPCG(entropy.Uint64(), 0)))
}

func (m *machine) openNode(cfg core.Config, node *link.Node) (err error) {
	a, settings := m.alliance, config.Defaults()
	archive, mirror := &a.corpus.Archives[m.archive], a.world.Mirror(m.archive)
	if cfg.Data, err = newDisk(archive.Data, datadir.StoreDir, datadir.SummaryDir); err != nil {
		return err
	}
	if cfg.Chain, err = roster.OpenChain(cfg.Home, a.rosterFile); err != nil {
		return err
	}
	if cfg.Pledge, cfg.KeptBytes, cfg.Published = settings.PledgeKind(), settings.KeptBytes(), archive.Whole; a.machines[mirror] != nil {
		cfg.Mirror = rostertest.Public(a.keys[mirror])
	}
	if m.member, err = core.Open(cfg); err != nil {
		return err
	}
	a.versions.shareWith(m.member.Gossip)
	m.member.Gossip.SetStock(&a.layers)
	m.member.Publisher.UseKey(manifesttest.RSAKey(int(m.member.Self.ID)))
	if m.core = m.member; cfg.Mirror != nil {
		m.sockets.DialMirror(&m.member.Leader.Port, simlink.Addr(mirror), cfg.Mirror)
	}
	node.Chain, node.CatchUp, node.LinkDown = cfg.Chain, m.member.CatchUp, m.member.LinkDown
	return nil
}

// openMirror starts a mirror that has the roster, and as yet no records.
func (m *machine) openMirror(cfg core.Config, node *link.Node) (err error) {
	a := m.alliance
	cfg.Data = emptyDisk()
	if err := vfs.WriteFile(cfg.Home, config.RosterFile, a.rosterFile); err != nil {
		return err
	}
	if m.mirror, err = core.OpenMirror(cfg, a.corpus.Archives[m.archive].Name, nil, nil); err != nil {
		return err
	}
	if planning, _ := m.mirror.Planning(); planning != nil {
		a.versions.shareWith(planning.Gossip)
		node.LinkDown = planning.LinkDown
	}
	m.sockets.ServeMirror(&m.mirror.Follower.Port, rostertest.Public(a.keys[m.archive]))
	m.core, node.Chain, node.CatchUp = m.mirror, m.mirror.Chain(), func(entry []byte) error { return m.mirror.CatchUp(entry) }
	return nil
}

// stop ends the process for good. The machine then refuses connections, unless it is silent.
func (m *machine) stop(silent bool) {
	if m.ended = true; silent {
		m.alliance.network.Hosts[m.number].PowerOff()
	} else {
		m.sockets.Exit()
	}
}

// schedule runs a task after d, unless it is due sooner.
func (m *machine) schedule(task core.Task, d time.Duration) {
	at := m.Now() + max(d, time.Microsecond)
	if m.due[task] != 0 && m.due[task] <= at {
		return
	}
	m.due[task] = at
	m.after(at-m.Now(), func() {
		if m.due[task] != at {
			return
		}
		m.due[task] = 0
		m.spend(cost.Task)
		if next := m.core.Run(task); next < core.Idle {
			m.schedule(task, next)
		}
	})
}

func (m *machine) receive(from wire.ReturnAddress, kind wire.Kind, body []byte) {
	if m.spend(cost.Receive + cost.Bytes(len(body))); kind == wire.Ask {
		if req, _ := ask.ParseRequest(body); req.Op == ask.OpSearch {
			m.spend(cost.Ask(m.alliance.corpus.Members[m.archive].Size))
		}
	}
	m.fail(m.core.Receive(from, kind, body))
}

// chargedNet makes each message cost its sender CPU.
type chargedNet struct {
	wire.Net
	machine *machine
}

func (n chargedNet) charge(body []byte) wire.Net {
	n.machine.spend(cost.Send + cost.Bytes(len(body)))
	return n.Net
}

func (n chargedNet) Send(to wire.MachineID, purpose wire.Purpose, body []byte) bool {
	return n.charge(body).Send(to, purpose, body)
}

func (n chargedNet) Request(r wire.Request, body []byte) bool { return n.charge(body).Request(r, body) }

func (n chargedNet) Reply(to wire.ReturnAddress, purpose wire.Purpose, body []byte) bool {
	return n.charge(body).Reply(to, purpose, body)
}

var errConnecting = errors.New("connecting to the other members")

// ready is what the machine's /readyz would say.
func (m *machine) ready() (err error) {
	switch {
	case m.member != nil:
		err = m.member.Ready()
	case m.mirror != nil:
		err = m.mirror.Ready()
	default:
		return errors.New("not started")
	}
	if err == nil && !m.sockets.Links.Introduced() {
		return errConnecting
	}
	return err
}

// synced reports whether a node has every member's manifest, and all that it means to keep of each.
func (m *machine) synced() (all bool) {
	all = true
	m.member.View.Read(func(s *view.State) {
		for i := range s.Entries {
			all = all && s.Entries[i].Manifest != nil && (s.Entries[i].Synced || i == m.archive)
		}
	})
	return all
}

// restock puts the layers that a node lists in the stock.
func (m *machine) restock(into stock) {
	id, own := wire.NodeID(m.archive), m.stocked
	if m.member.View.Read(func(s *view.State) { own = s.Entries[id].Manifest }); own == m.stocked {
		return
	}
	m.stocked = own
	into[id] = new([entry.Slices][]*tier.Slice)
	for slice := range into[id] {
		into[id][slice] = m.member.Publisher.Held(id, slice)
	}
}
