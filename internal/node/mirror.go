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
	"tidewater/internal/base/logs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/search/admission"
	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/mirror"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/peer"
	"tidewater/internal/transport/wire"
)

// Mirror is one running mirror. It is safe for concurrent use.
type Mirror struct {
	core   *core.Mirror
	cfg    *config.Mirror
	log    *slog.Logger
	noisy  *slog.Logger
	socket *peer.Shared
	mesh   atomic.Pointer[peer.Mesh] // nil unless the roster has this mirror
	// twinUnchecked is as in peer.Config.
	twinUnchecked bool

	tasks         tasks
	threads       threads
	rosterChanged chan struct{}
	stop          context.CancelCauseFunc // ends Run
}

var errLeftBehind = errors.New("this mirror has moved")

// OpenMirror reads the mirror in dir, and opens its socket. Run must follow.
// Mend repairs what damage it can without the node, and reports whether it did.
func OpenMirror(dir string, cfg *config.Mirror, mend func() bool, log *slog.Logger) (_ *Mirror, err error) {
	m := &Mirror{cfg: cfg, log: log, noisy: logs.Bounded(log), rosterChanged: make(chan struct{}, 1)}
	spare := spareMerges()
	m.tasks = newTasks(map[core.Task]int{core.Compacting: 2 + spare.Merges, core.Answering: admission.Workers(runtime.GOMAXPROCS(0))})
	home, data := vfs.OS(dir), vfs.OS(filepath.Join(dir, config.DataDir))
	reserve := vfs.NewReserve(data, datadir.ReserveFile)
	home, data = datadir.Backed(home, data, reserve)
	m.core, err = core.OpenMirror(core.Config{
		Key: cfg.Key, Home: home, Data: data, Reserve: reserve, Net: wire.Switch(m.network), Clock: clock.System(), Lag: m.lag,
		Entropy: rand.Reader, Cores: runtime.GOMAXPROCS(0), Spare: spare, Log: log, Failed: m.failed, LastingAsk: m.threads.lendForLastingAsks,
		Wake: m.tasks.wake, Changed: func() {}, RosterChanged: func(*roster.Roster) { notify(m.rosterChanged) },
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
	m.socket, err = peer.Share(cfg.Listen)
	return m, err
}

// Run works until ctx ends, or the mirror proves to be a copy that was left behind. InStep is called about once a second while a node says that the mirror holds every acknowledged write.
func (m *Mirror) Run(ctx context.Context, inStep func(lastWrite uint64)) error {
	ctx, m.stop = context.WithCancelCause(ctx)
	defer m.stop(nil)
	var running sync.WaitGroup
	follower, noting := m.core.Follower, make(chan struct{}, 1)
	server := &mirror.Link{Keys: mirror.Keys{Own: m.cfg.Key, Other: m.cfg.NodeKey.Key()}, End: &follower.Port, Alive: func() { notify(noting) }}
	running.Go(func() {
		m.socket.Run(ctx, mirror.Preamble, func(conn net.Conn) {
			if err := mirror.Serve(ctx, conn, server); err != nil {
				m.noisy.Warn("refused a connection", "from", conn.RemoteAddr(), "error", err)
			}
		})
	})
	running.Go(func() {
		for ctx.Err() == nil {
			if wait(ctx, noting, core.Idle) && follower.InStep() {
				inStep(follower.Confirmed())
			}
		}
	})
	running.Go(func() { m.keepMesh(ctx) })
	m.tasks.run(ctx, m.step)
	running.Wait()
	if cause := context.Cause(ctx); errors.Is(cause, errLeftBehind) {
		return errors.Join(cause, m.core.Close())
	}
	return m.core.Close()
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
		if _, admitted := m.core.Self(); admitted {
			err := m.runMesh(ctx)
			if err == nil {
				continue
			}
			m.failed(err)
		}
		wait(ctx, m.rosterChanged, core.Idle)
	}
}

// runMesh returns once ctx has ended, or a roster needs another mesh.
func (m *Mirror) runMesh(ctx context.Context) error {
	chain := m.core.Chain()
	known := chain.Current()
	self, _ := m.core.Self()
	mesh, err := peer.New(peer.Config{Listener: m.socket.Listener(), TwinUnchecked: m.twinUnchecked, Node: link.Node{
		Key: m.cfg.Key, Chain: chain, Log: m.log, CatchUp: func(entry []byte) error { return m.core.CatchUp(entry) }, LinkDown: func(wire.MachineID) {},
		Handle: func(from wire.ReturnAddress, kind wire.Kind, body []byte) {
			if err := m.core.Receive(from, kind, body); err != nil {
				m.noisy.Warn("rejected a message", "member", from.Machine, "error", err)
			}
		},
	}})
	if err != nil {
		return err
	}
	m.log.Info("the roster has this mirror, so members may search it", "roster", known.Number)
	m.mesh.Store(mesh)
	defer m.mesh.Store(nil)
	m.tasks.wake(core.Witnessing)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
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
		next := chain.Current()
		if id, admitted := m.core.Self(); !admitted || id != self || m.core.Chain() != chain || !next.Keeps(known) {
			break
		}
		known = next
		mesh.SetRoster(next)
	}
	return nil
}

func (m *Mirror) failed(err error) {
	m.noisy.Error("work failed", "error", err)
}

func (m *Mirror) lag() time.Duration {
	if mesh := m.mesh.Load(); mesh != nil {
		return mesh.Lag()
	}
	return 0
}

// Ready returns nil once the mirror holds every acknowledged write and, if the roster has it, has dialled the members.
func (m *Mirror) Ready() error {
	_, admitted := m.core.Self()
	mesh := m.mesh.Load()
	if err := m.core.Ready(); err != nil || !admitted || mesh != nil && mesh.Introduced() {
		return err
	}
	return errors.New("connecting to the members")
}

// WriteMetrics writes those of a node's metrics that a mirror has too.
func (m *Mirror) WriteMetrics(w io.Writer) {
	s := exposition{w}
	s.flag("ready", m.Ready() == nil)
	s.flag("mirror_connected", m.core.Follower.InStep())
	s.answerer(m.core.Answerer())
	if store := m.core.Store(); store != nil {
		s.store(store)
	}
	if mesh := m.mesh.Load(); mesh != nil {
		s.sent(mesh.Stats().Sent)
	}
}

// network returns whichever mesh the mirror has.
func (m *Mirror) network(wire.MachineID) wire.Net {
	if mesh := m.mesh.Load(); mesh != nil {
		return mesh
	}
	return wire.Nowhere()
}
