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
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/mirror"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/dial"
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
		port := p.core.Port()
		dialing.Go(func() { dialMirror(ctx, p.cfg, port) })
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

// dialMirror keeps port connected to the node's mirror until ctx ends.
// On one machine it dials from the loopback address that the node has for peers, so that a firewall rule can cut the two apart.
func dialMirror(ctx context.Context, cfg *config.Config, port *mirror.Port) {
	dialer := dial.Dialer{TCP: net.Dialer{Timeout: mirror.ConnectTimeout}}
	if local, err := net.ResolveTCPAddr("tcp", cfg.PeerListen); err == nil && local.IP.IsLoopback() && config.IsLoopback(cfg.Mirror) {
		dialer.TCP.LocalAddr = &net.TCPAddr{IP: local.IP}
	}
	connect := func(ctx context.Context) (net.Conn, error) { return dialer.Dial(ctx, cfg.Mirror) }
	(&mirror.Link{Keys: mirror.Keys{Own: cfg.Key, Other: cfg.MirrorKey.Key()}, End: port}).Dial(ctx, connect)
}
