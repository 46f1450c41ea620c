package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/peer"
)

// Process steps a core.Process for real. The caller has claimed its folder.
type Process struct {
	core  *core.Process
	dir   string
	cfg   *config.Config
	woken chan struct{}
	node  *Node // the last that was opened
}

// NewProcess is for the node in dir. Mend repairs what damage it can without the mirror, and reports whether it did.
func NewProcess(dir string, cfg *config.Config, mend func() bool, log *slog.Logger) *Process {
	p := &Process{dir: dir, cfg: cfg, woken: make(chan struct{}, 1)}
	p.core = core.NewProcess(core.ProcessConfig{
		Key: cfg.Key, Roster: cfg.Roster, Home: vfs.OS(dir), Data: vfs.OS(filepath.Join(dir, config.DataDir)), Pledge: cfg.PledgeKind(), Mirrored: cfg.Mirror != "",
		Clock: clock.System(), Mend: mend, Background: background, Wake: func() { notify(p.woken) }, Log: log,
		Open: func() (_ io.Closer, err error) {
			p.node, err = Open(dir, cfg, log)
			return p.node, err
		},
	})
	return p
}

func background(work func()) { go work() }

// Problem says what keeps the node from opening, if anything does. It is safe for concurrent use.
func (p *Process) Problem() error { return p.core.Problem() }

// Start returns the node once it is open, or nil and how the process ends. That is a clean stop if ctx ends first.
func (p *Process) Start(ctx context.Context) (*Node, error) {
	if err := checkMirror(p.dir, p.cfg); err != nil {
		return nil, err
	}
	defer config.NoteOpening(p.dir)()
	for ctx.Err() == nil && p.core.Phase() < core.Running {
		p.runPhase(ctx)
	}
	switch p.core.Phase() {
	case core.Running:
		return p.node, nil
	case core.Exited:
		return nil, p.core.Problem()
	default:
		return nil, noteStop(p.dir, p.cfg)
	}
}

// runPhase takes steps until the phase changes, or ctx ends.
func (p *Process) runPhase(ctx context.Context) {
	var dialing sync.WaitGroup
	defer dialing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	phase := p.core.Phase()
	if phase == core.Restoring {
		link := &mirror.Link{Keys: mirrorKeys(p.cfg), End: p.core.Port(), Detour: p.visitMirror}
		dialing.Go(func() { link.Dial(ctx, mirrorDialer(p.cfg)) })
		dialing.Go(func() { p.letMirrorDial(ctx, link) })
	}
	runTask(ctx, p.woken, func() time.Duration {
		wait := p.core.Step()
		if p.core.Phase() != phase {
			cancel()
		}
		return wait
	})
}

// Close closes the node that Start returned, once its Run has returned cause and no request uses it. Start then opens it again, or says how the process ends.
func (p *Process) Close(cause error) { p.core.Close(cause) }

// visitMirror reaches the mirror through a relay before the node is open. The relays take the node for running, and ask it in
// vain, so it first leaves time for a straight connection, or for the node to open without its mirror.
func (p *Process) visitMirror(ctx context.Context) (net.Conn, error) {
	if !clock.Sleep(ctx, 3*time.Second) {
		return nil, ctx.Err()
	}
	known, err := roster.Peek(vfs.OS(p.dir), p.cfg.Roster)
	if err != nil {
		return nil, err
	}
	chain, err := roster.OpenChain(vfs.NewMem(), known.File())
	if err != nil {
		return nil, err
	}
	return detour(p.cfg, chain.Current, func(ctx context.Context, id wire.MachineID) (net.Conn, error) {
		return peer.Visit(ctx, peer.Config{Listen: p.cfg.PeerListen, Node: link.Node{Key: p.cfg.Key, Chain: chain, Log: slog.New(slog.DiscardHandler), Limits: p.cfg.Limits()}}, id)
	})(ctx)
}

// letMirrorDial opens the peer port for the mirror alone, if the node has not reached that for a while.
func (p *Process) letMirrorDial(ctx context.Context, link *mirror.Link) {
	for clock.Sleep(ctx, 3*time.Second) && link.Up() {
	}
	if ctx.Err() != nil {
		return
	}
	listener, err := peer.Listen(p.cfg.PeerListen)
	if err != nil {
		return // which the opening of the node reports
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		serving.Go(func() { _ = mirror.Serve(ctx, conn, link) }) // members dial too, and are refused
	}
}

func mirrorKeys(cfg *config.Config) mirror.Keys {
	return mirror.Keys{Own: cfg.Key, Other: cfg.MirrorKey.Key()}
}

func mirrorDialer(cfg *config.Config) mirror.Dialer {
	return dialFrom(cfg.PeerListen, func() string { return cfg.Mirror })
}
