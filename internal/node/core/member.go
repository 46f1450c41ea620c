// Package core joins the parts of one node: store, publisher, gossip, witness,
// planner and answerer. It owns no goroutine, socket or clock, so the same code
// runs in a real node and in the simulation.
package core

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/model/property"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/answer"
	"tidewater/internal/storage/adopter"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/gossip"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/ask"
)

// Config is a member's identity and surroundings.
type Config struct {
	Key ed25519.PrivateKey
	// Chain is stored in Home: a node that lost it with its data would take an old roster's few members for all.
	Chain *roster.Chain
	// Home is the node's folder, and Data the folder of records and state within it.
	Home, Data vfs.FS
	// Runtime is as for a witness.Config.
	Runtime vfs.FS
	// Place, Machine and System are as for a witness.Config.
	Place   witness.Place
	Machine wire.NodeID
	System  uint64
	// HomeLease and Hardware are too.
	HomeLease time.Duration
	Hardware  witness.Hardware
	// Reserve, if not nil, is what Home and Data draw on when the disk is full. Only deletes go on while it is short.
	Reserve *vfs.Reserve
	Net     wire.Net
	Clock   clock.Clock
	// Lag returns how long messages have lately waited for this process to read them.
	Lag func() time.Duration
	// StopReading is as for gossip.
	StopReading func(wire.MachineID, time.Duration)
	// Entropy seeds hash chains and random choices.
	Entropy   io.Reader
	Pledge    pledge.Kind
	Sealed    bool   // refuses every write but deletes
	Region    string // see witness.Config
	KeptBytes int64
	// Memory is as in a witness.Config.
	Memory int64
	// Mirror is the key of the mirror in the settings, or nil. The caller connects the Leader to it.
	Mirror ed25519.PublicKey
	Log    *slog.Logger
	// Release is the version of the program.
	Release string
	// About describes the archive to the other members.
	About about.About
	// Cores is how many goroutines can run at once.
	Cores int
	// Within is as for a planner.
	Within func(limit time.Duration, do func()) (finished bool)
	// Published, if not nil, returns what the manifest is to cover in place of a snapshot. A simulation uses it to stand for more records than it stores.
	Published func(*store.Snapshot) manifest.Snapshot
	// Spare is how the store may use idle cores. Each of its Merges needs one more runner of Compacting.
	Spare store.Spare

	// Background, unless it is nil, starts a function on another goroutine.
	Background func(func())
	// Shelves reaches the archive's shelves. It may be nil if there can be none.
	Shelves shelf.Host
	// Replies may be nil.
	Replies Replies
	// Wake says that a task is due. It must not block.
	Wake func(Task)
	// LastingAsk, if not nil, says that an ask is keeping its worker for long. It must not block.
	LastingAsk func()
	// Changed says that the status of the Witness or the Leader has. It must not block.
	Changed func()
	// RosterChanged is told of each newly stored roster.
	RosterChanged func(*roster.Roster)
	// Restart asks for the member to be closed and opened again, and says why. It must not block.
	Restart func(why error)
	// Stop asks for the process to end, and says why. It must not block.
	Stop func(error)
	// Failed is told of errors that no caller is waiting for.
	Failed func(error)
	// BadReply is told of each reply to a search that no sound member would have sent.
	BadReply func(archive string, fault error)
	// Forwarded is that of store.Config.
	Forwarded func() uint64
}

// Member is one node's state and logic. It is safe for concurrent use.
type Member struct {
	replica
	Planning
	// Errands is for the caller to connect to the mirror, like the Leader.
	Errands mirror.Errands
	Self    roster.Member
	Witness *witness.Witness
	Leader  *mirror.Leader   // nil without a mirror
	Adopter *adopter.Adopter // or nil

	inFlight atomic.Int64 // bytes of the records that are being written, if there is a mirror
	writing  atomic.Int64 // writes outside a register that are admitted, and may yet wait for other machines

	backlog    backlog
	submitting sync.Mutex
	upkeep     upkeep
	told       told
	parting    bool         // as the witness's status had it when Witnessing last looked
	answeredAt atomic.Int64 // see pairReady
	hasDeleted atomic.Bool  // this process has stored a delete or a hiding
	wasReady   atomic.Bool
	unfit      atomic.Pointer[fitAgain] // nil unless it has offered the lead
	// doubtedUntil is the latest time from which entryClock has taken the archive's clock back.
	doubtedUntil atomic.Int64
}

// Open reads a member's disk. Nothing happens until its tasks are run.
func Open(cfg Config) (_ *Member, err error) {
	self, err := cfg.Chain.Current().Own(cfg.Key)
	if err != nil {
		return nil, err
	}
	var drawn bytes.Buffer
	newRand, err := seed(io.TeeReader(cfg.Entropy, &drawn))
	if err != nil {
		return nil, err
	}
	waker := func(t Task) func() { return func() { cfg.Wake(t) } }

	m := &Member{Self: *self, Planning: newPlanning(self.ID.FirstMachine(), cfg.Chain), replica: replica{cfg: cfg, archive: self.Archive}, upkeep: upkeep{data: cfg.Data, clock: cfg.Clock, failed: cfg.Failed}}
	m.errands, m.stager = &m.Errands, mirror.NewStager(&m.Errands, func() *store.Store { return m.Store }, cfg.Background)
	m.today = func() gossip.Today { return todayAt(&m.Planning, cfg.Chain, cfg.Clock()) }
	if err := mirror.FinishCopy(cfg.Data); err != nil {
		return nil, fmt.Errorf("finishing a copy from the mirror: %w", err)
	}
	m.Store, err = store.Open(store.Config{
		FS: vfs.Sub(cfg.Data, datadir.StoreDir), Archive: self.Archive, Wake: waker(Compacting), Mirrored: cfg.Mirror != nil, Spare: cfg.Spare, Shelves: cfg.Shelves,
		Process: xxh3.Hash(drawn.Bytes()) | 1, Clock: cfg.Clock, NextClock: m.entryClock, SoleClock: m.soleClock, Forwarded: cfg.Forwarded,
	})
	if err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, m.Store.Close())
		}
	}()
	if err := m.checkForeignLog(); err != nil {
		return nil, err
	}
	full := vfs.NoRoom(m.keepReserve()) // which is no reason not to start
	m.Publisher = manifest.OpenPublisher(manifest.Config{
		FS: vfs.Sub(cfg.Data, datadir.SummaryDir), Key: cfg.Key, Self: self.ID, Entropy: cfg.Entropy,
		Alliance: cfg.Chain.Current().Alliance(), Release: cfg.Release, About: cfg.About,
		Snapshot: m.published, AskPartner: m.askForTiers,
		Pending: m.Store.InheritsPending,
		MayVouch: func(now clock.Instant) bool {
			return m.Witness.Leased(now) && (!m.paired() || m.Register.Status().Leased(now))
		},
		FirstEra: func() manifest.Era { return m.Witness.FirstEra() },
		Wake:     waker(Gossiping), WakeMaintain: waker(Summarising), WakeLapse: waker(Lapsing), Clock: m.archiveClock,
	}, cfg.Clock())
	err = m.openGossip(&m.cfg, gossip.Config{Chain: cfg.Chain, Publisher: m.Publisher, Rand: newRand(), RosterChanged: m.rosterChanged, Restarts: m.restarts})
	if err != nil {
		return nil, err
	}
	if err := m.openRegister(self, newRand().Uint64()|1, memberLink{m}, cfg.Chain.Current, func(era, seq uint64) bool { return m.Witness.Holds(era, seq) }); err != nil {
		return nil, err
	}
	if full {
		m.startUnfit()
	}
	m.Witness, err = witness.Open(witness.Config{
		Self: self.ID, Key: cfg.Key, Chain: cfg.Chain, Place: cfg.Place, Machine: cfg.Machine, System: cfg.System, Setting: cfg.Pledge, Data: cfg.Data, Home: cfg.Home, Runtime: cfg.Runtime,
		HomeLease: cfg.HomeLease, Hardware: cfg.Hardware, Store: m.Store, Courier: m.courier, View: m.View, Net: cfg.Net, Rand: newRand(),
		Wake: waker(Witnessing), Memory: cfg.Memory, Sealed: cfg.Sealed, Region: cfg.Region, Changed: m.changed, Stop: cfg.Stop, Failed: cfg.Failed,
		Mirror: cfg.Mirror, MirrorLevel: m.mirrorLevel, MirrorStraight: m.mirrorStraight,
		MirrorPairs: func() bool { return m.Leader.Status().Pairs }, Writing: m.stillWriting, Register: m.Register,
		Announce: func() { m.Gossip.Announce(cfg.Clock()) },
		Relay:    func(held *manifest.Manifest) { m.Gossip.Relay(cfg.Clock(), held) },
	}, cfg.Clock())
	if err != nil {
		return nil, fmt.Errorf("opening the pledges: %w", err)
	}
	if err := m.openLeader(); err != nil {
		return nil, errors.Join(fmt.Errorf("noting this start: %w", err), m.Witness.Close())
	}
	net := m.withLoopback(cfg.Net, m.Receive)
	m.Answerer = answer.New(answer.Config{
		Store: m.Store, Layers: m.Gossip.Layers(), Net: net, Clock: cfg.Clock, Lag: cfg.Lag, Current: m.holds, HearsOfAllDeletes: true,
		Roster: func() uint64 { return cfg.Chain.Current().Version() }, Incarnation: func() uint64 { return m.Witness.Status().Incarnation },
		Cores: cfg.Cores, Lasting: cfg.LastingAsk, Admission: m.Admission, Wake: waker(Answering), Failed: cfg.Failed,
		Go: cfg.shelfHost().Go, Disk: pagecache.Shared(), Showable: m.showable, WakeRelease: waker(Mirroring), Problem: m.briefProblem,
		Disowned: m.disowned, Today: m.latestToday, DoubtsTime: m.doubtsTime,
	})
	m.gate = answer.NewGate(m.Answerer, m.pending, waker(Showing))
	if m.Store.Seq() > 0 || m.Witness.RanBefore() {
		m.Answerer.Inherit(cfg.Clock())
	}
	m.unconfirmed = m.unconfirmedSince
	m.openPlanner(&m.cfg, net, m.judgeSelf, m.disowned, newRand())
	m.openShelver(cfg.Mirror, m.authority, m.NewWrite)
	m.openAdopter()
	return m, nil
}

func (m *Member) published() manifest.Snapshot {
	if m.cfg.Published != nil {
		return m.cfg.Published(m.Store.Snapshot())
	}
	return m.Store.Snapshot()
}

// seed returns a maker of random sources.
func seed(entropy io.Reader) (func() *rand.Rand, error) {
	var seed [32]byte
	if _, err := io.ReadFull(entropy, seed[:]); err != nil {
		return nil, fmt.Errorf("seeding: %w", err)
	}
	seeds := rand.NewChaCha8(seed)
	return func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())) }, nil
}

// Finishing reports whether a clean stop should wait a little, with the tasks running, so that the member spoils no
// search for words while it is down, and strands no other. It must be called until it reports false, or patience ends.
func (m *Member) Finishing() bool {
	now := m.cfg.Clock()
	defer m.Register.Refresh()
	judged, needed := m.Witness.Finish(now)
	return judged && (!m.paired() || m.Register.Status().State.Leads()) && m.Publisher.Finish(now) || needed
}

// Close saves what is kept lazily. No task may be running.
func (m *Member) Close() error {
	if m.Register.Close(); m.Leader != nil {
		m.Leader.Close()
	}
	m.Gossip.Close()
	return errors.Join(m.Witness.Close(), m.Store.Close())
}

// Ready returns nil once the member answers for its records and has heard from the network.
func (m *Member) Ready() error {
	if err := m.Reads(); err != nil {
		return err
	}
	if !m.Gossip.Heard() {
		return errors.New("waiting to hear from the other members")
	}
	if doing := m.Witness.WarmingUp(); doing != "" {
		return errors.New(doing)
	}
	if m.Answerer.Overdue(property.Members) {
		return errOverdue
	}
	if m.paired() {
		return m.pairReady()
	}
	return m.mirrorReady()
}

// Receive takes a message from an authenticated peer. An error means that the
// peer sent something that no sound member would.
func (m *Member) Receive(sender wire.ReturnAddress, kind wire.Kind, body []byte) error {
	now, from := m.cfg.Clock(), sender.Machine
	if taken, err := m.receive(now, from, kind, body); taken {
		return err
	}
	switch kind {
	case wire.Witness:
		return m.Witness.Receive(now, sender, body)
	case wire.Ask:
		return m.gate.Receive(now, sender, body)
	case wire.Register:
		return m.receiveRegister(sender, body, func(other *register.Message) { m.Witness.ReceiveRegister(now, sender, other) })
	case wire.Answer:
		return m.Planner.Receive(now, from, body)
	}
	return fmt.Errorf("message of unknown kind %d", kind)
}

func (m *Member) rosterChanged(r *roster.Roster) {
	m.Witness.RosterChanged()
	m.cfg.RosterChanged(r)
}

func (m *Member) holds(req *ask.Request) bool {
	for _, w := range req.After {
		if !m.Keeps(w.Incarnation, w.Seq) {
			return false
		}
	}
	return m.Reads() == nil || req.AtHome && m.readsAtHome()
}

func (m *Member) judgeSelf(p *manifest.Pruner) (manifest.Judgement, bool) {
	if m.Reads() != nil {
		return manifest.Judgement{}, false
	}
	if set := m.Store.Clock(); set != 0 && set > m.latestToday()+aheadSlack || m.doubtsTime() { // the summary may have records that are under embargo, or lack some that are not
		return manifest.Judgement{}, true
	}
	return m.Publisher.JudgeSelf(p), true
}
