package core

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/model/record"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/answer"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// Mirror is the state and logic of an archive's second machine. It stores what its node ships, and answers and plans
// searches. Once the two are paired it can lead the archive too. It is no witness. It is safe for concurrent use.
type Mirror struct {
	Follower *mirror.Follower
	Errands  mirror.Errands
	// NoClients says that the mirror serves no API. It is set before any task runs.
	NoClients bool

	cfg      Config
	archive  string
	name     pledge.MirrorName
	process  uint64
	seeds    *rand.Rand                    // only the Mirroring task uses it
	followed atomic.Pointer[roster.Roster] // that the register was last told of
	chain    atomic.Pointer[roster.Chain]
	lineage  atomic.Pointer[witness.Replica]
	serving  atomic.Pointer[serving]
	about    atomic.Pointer[about.About] // as the node last sent it, or nil
	ranWith  atomic.Uint64               // see nodeRanWith
	upkeep   upkeep
	stager   *mirror.Stager
	seat     atomic.Pointer[seat]
	seating  sync.Mutex // held while a roster is stored, or the seat replaced
}

// serving is a mirror's parts that last as long as one opening of its store. With no store, they turn every ask away.
type serving struct {
	replica  // which has a Publisher and a Register only if a steward has admitted the mirror
	inquirer *witness.Inquirer
	judgedAt time.Duration // see leadIfUnjudged
	hiding   hidingWatch
	// self and node are the mirror's ID and its node's key, for which those were opened.
	self wire.MachineID
	node register.Archive
}

// OpenMirror reads a mirror's folder, apart from its data. Nothing happens until its tasks are run. Of the
// Config it takes no Chain: the node sends the roster, and RosterChanged is told of each that is stored.
// Mend and background are as for a mirror.Follower.
func OpenMirror(cfg Config, archive string, mend func() bool, background func(func())) (*Mirror, error) {
	newRand, err := seed(cfg.Entropy)
	if err != nil {
		return nil, err
	}
	m := &Mirror{cfg: cfg, archive: archive, name: pledge.NameOf(cfg.Key.Public().(ed25519.PublicKey)), seeds: newRand(), upkeep: upkeep{data: cfg.Data, clock: cfg.Clock, failed: cfg.Failed}}
	m.process = m.seeds.Uint64() | 1
	m.Follower = mirror.NewFollower(mirror.FollowerConfig{
		Data: cfg.Data, Reserve: cfg.Reserve, Archive: archive, Process: m.process, Clock: cfg.Clock, Host: host{m}, Mend: mend, Background: background, Log: cfg.Log, Spare: cfg.Spare, Shelves: cfg.Shelves,
		Wake: func() { cfg.Wake(Mirroring) }, WakeStore: func() { cfg.Wake(Compacting) }, Unseated: m.unseated, Described: m.takeAbout, RanWith: m.nodeRanWith,
		TakesWrites: func() bool { return !m.NoClients },
		NextClock:   func(from record.Time) record.Time { return m.serving.Load().nextClock(from) },
		SoleClock:   func() bool { return m.serving.Load().soleClock() },
	})
	m.recallAbout()
	m.recallNodeRoster()
	m.stager = mirror.NewStager(&m.Errands, m.Store, background)
	host{m}.Opened(nil)
	file, err := vfs.ReadFile(cfg.Home, config.RosterFile)
	if err == nil {
		err = m.openChain(file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		cfg.Failed(fmt.Errorf("reading the roster, which the node will send again: %w", err))
	}
	if m.reseat() {
		host{m}.Opened(nil)
	}
	return m, nil
}

func (m *Mirror) openChain(file []byte) error {
	chain, err := roster.ReplaceChain(m.cfg.Home, file)
	if err == nil {
		m.chain.Store(chain)
	}
	return err
}

// Finishing is as for a Member.
func (m *Mirror) Finishing() bool {
	s, now := m.serving.Load(), m.cfg.Clock()
	if !s.governed() {
		return false
	}
	defer s.Register.Refresh()
	status := s.Register.Status()
	return status.State.Leads() && status.Leased(now) && s.Publisher.Finish(now)
}

// Close releases the disk. No task may be running.
func (m *Mirror) Close() error { return m.Follower.Close() }

// Chain returns the mirror's rosters, or nil if it has none yet. It is another after a change of stewards.
func (m *Mirror) Chain() *roster.Chain { return m.chain.Load() }

// Self returns the mirror's ID, if a steward has admitted it.
func (m *Mirror) Self() (id wire.MachineID, admitted bool) {
	if chain := m.Chain(); chain != nil {
		id, admitted = chain.Current().MachineOf(m.cfg.Key.Public().(ed25519.PublicKey))
	}
	return id, admitted && !id.IsFirst()
}

// Store returns the store, or nil while it is closed. It may be closed at any moment.
func (m *Mirror) Store() *store.Store { return m.serving.Load().Store }

// Answerer returns the one that serves the present store.
func (m *Mirror) Answerer() *answer.Answerer { return m.serving.Load().Answerer }

// Ready returns nil while the mirror knows that it holds every acknowledged write and, if the pledge names it, has a lease.
func (m *Mirror) Ready() error {
	s := m.serving.Load()
	_, admitted := m.Self()
	if err := m.plansYet(); err != nil && (s.governed() || m.Follower.Current()) {
		return err
	}
	switch grant := s.inquirer.Grant(); {
	case s.governed():
		_, err := s.read(m.cfg.Clock())
		return err
	case (grant.Outdated || m.leftBehind(s)) && !m.Follower.InStep():
		return errors.New("the node's witnesses know of writes or a pledge that this mirror lacks: its folder is old, it was dropped, or a copy has taken its place")
	case !m.Follower.Current() && !grant.Checked:
		return m.Follower.Problem()
	case m.Chain() == nil:
		return errors.New("this mirror could not store its node's roster, so it answers no search. Its log says why")
	case admitted && m.lineage.Load().Names(m.name) && !grant.Leased(m.cfg.Clock()):
		return errors.New("too few of the node's witnesses answer this mirror, so it answers no search. Check the peer port both ways")
	}
	return nil
}

// leftBehind reports whether the node has closed the register, and has sent the mirror no pledge since.
func (m *Mirror) leftBehind(s *serving) bool {
	return s.Register != nil && s.Register.Status().Closed && m.lineage.Load().Paired()
}

// Run does one step of a task, and returns how long until its next step is due.
func (m *Mirror) Run(task Task) time.Duration {
	s := m.serving.Load()
	if task != Answering {
		s.Answerer.Sweep(m.cfg.Clock().Mono)
	}
	switch {
	case task == Mirroring:
		defer m.followRoster()
		return m.Follower.Tick(m.cfg.Clock())
	case task == Answering:
		return m.upkeep.next("answering", s.Answerer.Serve(), nil)
	case task == Compacting && s.Store != nil && (m.Follower.Following() || s.governed()):
		s.Shelver.Start()
		return m.upkeep.compact(s.Store)
	case task == Witnessing && s.Store != nil:
		s.leadAfterHiding()
		return min(m.inquire(s), m.leadIfUnjudged(s))
	case task == Gossiping:
		if seat := m.seat.Load(); seat != nil {
			m.describeAsNode(seat)
			m.standIn(seat)
			m.restIfUnneeded(seat)
			return min(seat.Gossip.Tick(m.cfg.Clock()), seat.deputy.Tick())
		}
	case s.Register == nil:
	case task == Lapsing:
		return s.lapse(m)
	case task == Summarising:
		more, err := s.Publisher.Maintain(m.cfg.Clock())
		return m.upkeep.next("summarising", more, err)
	case task >= Talking && task <= Showing:
		return s.runRegister(task)
	}
	return Idle
}

// Receive takes a message from a member's machine.
func (m *Mirror) Receive(from wire.ReturnAddress, kind wire.Kind, body []byte) error {
	if seat := m.seat.Load(); seat != nil {
		if taken, err := seat.receive(m.cfg.Clock(), from.Machine, kind, body); taken {
			return err
		}
		if kind == wire.Ask && seat.deputy.Receive(m.cfg.Clock(), from, body) {
			return nil
		}
	}
	switch s := m.serving.Load(); {
	case kind == wire.Ask:
		return s.gate.Receive(m.cfg.Clock(), from, body)
	case kind == wire.Register && s.Register != nil:
		return s.receiveRegister(from, body, nil)
	case kind == wire.Witness && s.Store != nil:
		return m.hearTestimony(s, from, body)
	default:
		return nil
	}
}

// holds reports whether the mirror may answer a request. Its planner has seen a pledge that names a mirror, which must be this one.
func (m *Mirror) holds(s *serving, req *ask.Request) bool {
	if s.Store == nil || req.Mirror != uint64(m.name) {
		return false
	}
	if grant := s.inquirer.Grant(); s.governed() {
		if !vouching.PairedMayAnswer(m.followed.Load(), req.Pledge) || !s.Register.Status().Leased(m.cfg.Clock()) {
			return false
		}
	} else if req.Pledge > grant.Pledge || !grant.Leased(m.cfg.Clock()) || !m.Follower.Current() && (!grant.Checked || req.Pledge < grant.Committed) {
		return false
	}
	for i, w := range req.After {
		if !s.holdsEntry(w.Incarnation, w.Seq) && !m.holdsWrite(s, w.Incarnation, w.Seq) {
			return false
		}
		// A planner puts the owner's first era after the tokens. That names no write, so no loss voids it.
		if s.Store.LostSince(w.Seq) && (i < len(req.After)-1 || m.lineage.Load().FirstEra() != manifest.Era{Name: w.Incarnation, Start: w.Seq}) {
			return false
		}
	}
	return m.serving.Load() == s
}

// holdsWrite reports whether the store has a write that the node made outside a register.
func (m *Mirror) holdsWrite(s *serving, era, seq uint64) bool {
	reached := s.Store.Seq()
	return witness.IsOfEra(s.Store.RunOf(seq), seq, func(seq uint64) bool { return m.lineage.Load().Holds(era, seq, reached) })
}

// host is a Mirror as its Follower sees it.
type host struct{ *Mirror }

func (h host) Opened(opened *store.Store) {
	cfg, s := &h.cfg, &serving{replica: replica{cfg: h.cfg, archive: h.archive, Store: opened, catchUp: h.CatchUp, errands: &h.Errands, stager: h.stager, today: h.today}}
	net, admit := cfg.Net, admission.New(admission.Nobody, h.members)
	if seat := h.seat.Load(); seat != nil {
		net, admit = seat.net, seat.Admission
	}
	s.inquirer = witness.NewInquirer(cfg.Clock(), cfg.Net, h.name, h.process, rand.New(rand.NewPCG(h.seeds.Uint64(), 0)))
	s.Answerer = answer.New(answer.Config{
		Go: cfg.shelfHost().Go, Disk: pagecache.Shared(), Store: opened, Layers: noLayers{}, Net: net, Clock: cfg.Clock, Lag: cfg.Lag,
		Current: func(req *ask.Request) bool { return h.holds(s, req) },
		Roster:  func() uint64 { return 0 }, // a mirror's roster may lag behind its node's, so it confirms none
		Cores:   cfg.Cores, Lasting: cfg.LastingAsk, Wake: func() { cfg.Wake(Answering) }, Failed: cfg.Failed,
		Admission: admit, Today: s.latestToday,
	})
	s.gate = answer.NewGate(s.Answerer, s.pendingAtMirror, func() { cfg.Wake(Showing) })
	old := h.serving.Load()
	if old != nil && old.Register != nil {
		old.Shelver.Close()
		old.Register.Close()
	}
	if err := h.pair(s); err != nil {
		cfg.Failed(err)
	}
	if h.serving.Store(s); old != nil {
		old.Answerer.Close()
	}
	h.instruct()
	cfg.Wake(Witnessing)
}

func (h host) members() int {
	if chain := h.Chain(); chain != nil {
		return len(chain.Current().Members)
	}
	return 0
}

func (h host) StateSaved() error {
	replica, err := witness.ReadReplica(h.cfg.Data)
	if err == nil {
		h.lineage.Store(replica)
		h.cfg.Wake(Witnessing)
	}
	return err
}

func (h host) Deleted(seq uint64, ids []string) time.Duration {
	return h.serving.Load().Answerer.Deleted(h.cfg.Clock(), seq, ids...)
}

func (h host) Roster() *roster.Roster {
	if chain := h.Chain(); chain != nil {
		return chain.Current()
	}
	return nil
}

// TakeRoster trusts the node as a node trusts its operator, so it also follows a takeover by new stewards.
func (h host) TakeRoster(file []byte) error {
	if err := vfs.WriteFile(h.cfg.Home, config.RosterFile, file); err != nil {
		return err
	}
	entries, err := roster.SplitFile(file)
	if chain := h.Chain(); err == nil && chain != nil {
		err = h.CatchUp(entries...)
	}
	if err != nil || h.Chain() == nil {
		err = h.openChain(file)
	}
	if err != nil {
		h.cfg.Failed(fmt.Errorf("storing the node's roster, without which this mirror answers no search: %w", err))
		return nil
	}
	h.cfg.RosterChanged(h.Chain().Current())
	return nil
}

// noLayers is the word filters that a mirror keeps for others.
type noLayers struct{}

func (noLayers) Held(wire.NodeID, int) []*tier.Slice { return nil }
