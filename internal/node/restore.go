package node

import (
	"context"
	"log/slog"
	"math"
	"net"
	"path/filepath"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/witness"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/mirror"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/dial"
)

// Restorer makes the data of a node that has a mirror as new as the mirror's, before the node is opened.
type Restorer struct {
	*mirror.Restorer
	cfg        *config.Config
	woken      chan struct{}
	leftBehind error // ends Run; see witness.Origin
}

// NewRestorer is for the node in dir. Mend repairs what damage it can without the mirror, and reports whether it did.
func NewRestorer(dir string, cfg *config.Config, mend func() bool, log *slog.Logger) (*Restorer, error) {
	acknowledged, err := witness.ReadAcknowledged(vfs.OS(dir))
	if err != nil {
		return nil, err
	}
	origin, err := witness.ReadOrigin(vfs.OS(dir), false) // only for LeftBehind, which a folder of an earlier release never is
	if err != nil {
		return nil, err
	}
	chain, err := roster.OpenChain(vfs.OS(dir), cfg.Roster)
	lastWrite := acknowledged.Seq()
	if !acknowledged.Known() { // so any write that either disk shows may have been acknowledged
		lastWrite = math.MaxUint64
	}
	data := vfs.OS(filepath.Join(dir, config.DataDir))
	r := &Restorer{cfg: cfg, woken: make(chan struct{}, 1)}
	r.Restorer = mirror.NewRestorer(mirror.RestorerConfig{
		Data: data, Acknowledged: lastWrite, Chain: chain, Mend: mend, Background: background,
		Witnessed: err == nil && cfg.PledgeKind() == pledge.Manifest && len(chain.Current().Members) > pledge.MinWitnesses && witness.PledgesManifest(data),
		Wake:      func() { notify(r.woken) }, Log: log,
		Behind: func(seq uint64) error { return witness.NoteBehind(vfs.OS(dir), seq) },
		Replacing: func() error {
			withdrawn, err := witness.WithdrawAcceptance(vfs.OS(dir))
			if withdrawn {
				log.Warn("the earlier accept-loss no longer holds, since it was for the former data")
			}
			return err
		},
		Overtaken: func() error {
			if chain == nil || acknowledged.WentBack(data) { // the later process may then have run here
				return nil
			}
			if self, err := chain.Current().Own(cfg.Key); err == nil {
				r.leftBehind = origin.LeftBehind(self)
			}
			return r.leftBehind
		},
	})
	return r, nil
}

func background(work func()) { go work() }

// Run returns once the node may be opened, or ctx has ended. After an error it must not be opened.
func (r *Restorer) Run(ctx context.Context) error {
	var dialing sync.WaitGroup
	defer dialing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialing.Go(func() { dialMirror(ctx, r.cfg, &r.Port) })
	now := clock.System()
	runTask(ctx, r.woken, func() time.Duration {
		wait := r.Tick(now())
		if r.Problem() == nil || r.leftBehind != nil {
			cancel()
		}
		return min(wait, core.Idle)
	})
	return r.leftBehind
}

// dialMirror keeps port connected to the node's mirror until ctx ends.
// On one machine it dials from the loopback address that the node has for peers, so that a firewall rule can cut the two apart.
func dialMirror(ctx context.Context, cfg *config.Config, port *mirror.Port) {
	dialer := dial.Dialer{TCP: net.Dialer{Timeout: mirror.ConnectTimeout}}
	if local, err := net.ResolveTCPAddr("tcp", cfg.PeerListen); err == nil && local.IP.IsLoopback() && config.IsLoopback(cfg.Mirror) {
		dialer.TCP.LocalAddr = &net.TCPAddr{IP: local.IP}
	}
	connect := func(ctx context.Context) (net.Conn, error) { return dialer.Dial(ctx, cfg.Mirror) }
	mirror.Dial(ctx, connect, mirror.Keys{Own: cfg.Key, Other: cfg.MirrorKey.Key()}, port)
}
