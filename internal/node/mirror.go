package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cpu"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/work"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/storage/shelf/shelflink"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/peer"
)

// Mirror is one running mirror. It is safe for concurrent use.
type Mirror struct {
	*host
	core    *core.Mirror
	cfg     *config.Mirror
	clients *config.Config
	socket  *peer.Shared
	shelves *shelflink.Host
	front   atomic.Pointer[front] // nil unless the roster has this mirror
	// twinUnchecked is as in peer.Config.
	twinUnchecked bool
	opened        time.Time
	tokens        tokenNews

	rosterChanged chan struct{}
	stop          context.CancelCauseFunc // ends Run
}

var errLeftBehind = errors.New("this mirror has moved")

// OpenMirror reads the mirror in dir, and opens its socket. Run must follow.
// Mend repairs what damage it can without the node, and reports whether it did.
func OpenMirror(dir string, cfg *config.Mirror, clients *config.Config, mend func() bool, log *slog.Logger) (_ *Mirror, err error) {
	m := &Mirror{host: newHost(vfs.OS(dir), log), opened: time.Now(), cfg: cfg, clients: clients, shelves: shelflink.NewHost(cfg.Key), rosterChanged: make(chan struct{}, 1)}
	spare := spareMerges()
	m.tasks = newTasks(map[core.Task]int{core.Compacting: 2 + spare.Merges, core.Answering: admission.Workers(runtime.GOMAXPROCS(0))})
	home, data := vfs.OS(dir), vfs.OS(filepath.Join(dir, config.DataDir))
	home, data, reserve := m.folders(home, data)
	m.core, err = core.OpenMirror(core.Config{
		Key: cfg.Key, Home: home, Data: data, Reserve: reserve, Net: wire.Switch(m.network), Clock: clock.System(), Lag: m.lag,
		Entropy: rand.Reader, Cores: runtime.GOMAXPROCS(0), Spare: spare, Shelves: m.shelves, Replies: &m.permits, Log: log, Failed: m.failed, LastingAsk: m.threads.lendForLastingAsks,
		Wake: m.tasks.wake, Release: Release(), Within: work.Within, BadReply: m.badReply, Changed: func() {}, RosterChanged: func(*roster.Roster) { notify(m.rosterChanged) },
	}, cfg.Archive, mend, background)
	if err != nil {
		return nil, err
	}
	if _, admitted := m.core.Self(); admitted {
		checked, err := peer.CheckAlone(context.Background(), cfg.Key, m.core.Chain())
		if err != nil {
			return nil, err
		}
		m.twinUnchecked = !checked
	}
	m.archive, m.core.NoClients = m.core, cfg.Clients() == ""
	m.partner = newPartner(mirror.Keys{Own: cfg.Key, Other: cfg.NodeKey.Key()}, &m.core.Follower.Port, &m.core.Errands, m.hearNode)
	m.core.Errands.Handle(mirror.ShareTokens, m.onTokens)
	m.metrics.RegisterMetricsWriter(m.writeMetrics)
	if m.line, err = cpu.NewLine(); err != nil {
		return nil, err
	}
	m.socket, err = peer.Share(cfg.Listen)
	return m, err
}

// Run works until ctx ends, or the mirror proves to be a copy that was left behind. InStep is called about once a second while the mirror is known to hold every acknowledged write.
func (m *Mirror) Run(ctx context.Context, inStep func(lastWrite uint64)) error {
	ctx, m.stop = context.WithCancelCause(ctx)
	defer m.stop(nil)
	var running sync.WaitGroup
	follower, noting := m.core.Follower, make(chan struct{}, 1)
	defer m.line.Close()
	m.partner.entries.Alive = func() { notify(noting) }
	running.Go(func() { m.socket.Run(ctx, mirror.Preamble, func(conn net.Conn) { m.servePartner(ctx, conn) }) })
	running.Go(func() { m.partner.keep(ctx, (*mirror.Link).DialBack, dialFrom(m.cfg.Listen, m.nodeAddr)) })
	running.Go(func() {
		for ctx.Err() == nil {
			if wait(ctx, noting, core.Idle) && m.core.InStepUnpaired() {
				inStep(follower.Confirmed())
			}
		}
	})
	running.Go(func() { m.NoteInStep(ctx, inStep) })
	running.Go(func() { m.keepMesh(ctx) })
	running.Go(func() { m.threads.follow(ctx, cpu.NewShare()) })
	m.tasks.run(ctx, m.step)
	running.Wait()
	m.core.Shelver().Close()
	m.shelves.Close()
	if cause := context.Cause(ctx); errors.Is(cause, errLeftBehind) {
		return errors.Join(cause, m.core.Close())
	}
	return m.core.Close()
}

// Finish is as for a Node.
func (m *Mirror) Finish() { awaitFinish(m.core.Finishing) }

// Admitted reports whether the mirror's roster has it.
func (m *Mirror) Admitted() bool {
	_, admitted := m.core.Self()
	return admitted
}

// CatchUp stores the steps of another member's roster.
func (m *Mirror) CatchUp(other *roster.Roster) {
	if chain := m.Chain(); chain != nil && chain.Current().Version() != other.Version() {
		if err := m.core.CatchUp(other.Entries(1)...); err != nil {
			m.failed(err)
		}
	}
}

// nodeAddr returns where the roster has the mirror's node, or "".
func (m *Mirror) nodeAddr() string {
	if chain := m.Chain(); chain != nil {
		if owner, member := chain.Current().ByArchive(m.cfg.Archive); member {
			return owner.Addr()
		}
	}
	return ""
}

func (m *Mirror) step(task core.Task) time.Duration {
	if task == core.Compacting {
		defer m.threads.lendIfLong()()
	}
	return m.core.Run(task)
}

// keepMesh links the mirror to the members' nodes whenever the roster has it.
func (m *Mirror) keepMesh(ctx context.Context) {
	for ctx.Err() == nil {
		_, admitted := m.core.Self()
		if plans, chain := m.core.Planning(); plans != nil && admitted {
			err := m.runMesh(ctx, plans, chain)
			if err == nil {
				continue
			}
			m.failed(err)
		}
		wait(ctx, m.rosterChanged, core.Idle)
	}
}

// runMesh returns once ctx has ended, or a roster needs another mesh.
func (m *Mirror) runMesh(ctx context.Context, plans *core.Planning, chain *roster.Chain) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fromNode := func(conn net.Conn) { m.servePartner(ctx, conn) }
	mesh, err := peer.New(peer.Config{Listener: m.socket.Listener(), AcceptCircuit: fromNode, TwinUnchecked: m.twinUnchecked, Node: link.Node{
		Key: m.cfg.Key, Chain: chain, Log: m.log, Limits: m.cfg.Limits(), CatchUp: func(entry []byte) error { return m.core.CatchUp(entry) }, LinkDown: plans.LinkDown,
		Defers: func() bool { return !m.core.Follower.InStep() },
		Handle: func(from wire.ReturnAddress, kind wire.Kind, body []byte) {
			if err := m.core.Receive(from, kind, body); err != nil {
				m.noisy.Warn("rejected a message", "member", from.Machine, "error", err)
			}
		},
	}})
	if err != nil {
		return err
	}
	m.log.Info("the roster has this mirror, so members may search it", "roster", chain.Current().Number)
	m.front.Store(&front{m.host, plans, mesh, chain})
	defer m.front.Store(nil)
	m.tasks.wake(core.Witnessing)
	m.tasks.wake(core.Gossiping)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	stopForTwin := func(err error) { // two processes with one key would take each other's links for ever
		if err != nil {
			m.stop(fmt.Errorf("%w: the mirror of %w", errLeftBehind, err))
		}
	}
	running.Go(func() { stopForTwin(mesh.Run(ctx)) }) // its listener closes without error
	running.Go(func() { stopForTwin(mesh.AwaitTwin(ctx, func() bool { return !m.core.Follower.InStep() })) })
	for ctx.Err() == nil {
		wait(ctx, m.rosterChanged, core.Idle)
		_, admitted := m.core.Self()
		if now, _ := m.core.Planning(); now != plans || !admitted {
			break
		}
		mesh.SetRoster(chain.Current())
	}
	return nil
}

func (m *Mirror) lag() time.Duration {
	if f := m.front.Load(); f != nil {
		return f.mesh.Lag()
	}
	return 0
}

// Ready returns nil once the mirror holds every acknowledged write and, if the roster has it, has dialled the members.
func (m *Mirror) Ready() error {
	_, admitted := m.core.Self()
	switch f, err := m.front.Load(), m.blameDisk(m.core.Ready()); {
	case err != nil || !admitted:
		return err
	case f == nil || !f.mesh.Introduced():
		return errors.New("connecting to the members")
	case m.awaitsTokens():
		return errors.New("waiting for the node's tokens")
	}
	return nil
}

// writeMetrics writes those of a node's metrics that a mirror has too.
func (m *Mirror) writeMetrics(w io.Writer) {
	s := exposition{w}
	s.flag("ready", m.Ready() == nil)
	s.flag("mirror_connected", m.core.Follower.InStep())
	s.pairing(m.Pairing())
	s.answerer(m.core.Answerer())
	if store := m.core.Store(); store != nil {
		s.store(store, m.Shelves())
	}
	if f := m.front.Load(); f != nil {
		f.writeSearchMetrics(s)
		s.links(f.mesh.Stats())
	}
}

// network returns whichever mesh the mirror has.
func (m *Mirror) network(wire.MachineID) wire.Net {
	if f := m.front.Load(); f != nil {
		return f.mesh
	}
	return wire.Nowhere()
}
