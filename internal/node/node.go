// Package node runs one member for real: it gives it sockets, a disk and the
// clock, and owns its goroutines.
package node

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/cpu"
	"tidewater/internal/base/tuning"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/base/work"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/node/sender"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/storage/shelf/shelflink"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/link"
	"tidewater/internal/transport/peer"
)

// strainedRoundGap is the time between two rounds of witnessing at a node that is fully strained. A round wakes six
// witnesses and has each sync, which on a crowded machine costs as much as twenty asks.
const strainedRoundGap = 500 * time.Millisecond

// Node is one running archive. It is safe for concurrent use.
type Node struct {
	front
	member  *core.Member
	unlock  func() // see findPlace
	cfg     *config.Config
	shelves *shelflink.Host

	strain         tuning.Strain
	mirrorTook     atomic.Pointer[config.Credentials] // see tokenSharer
	tokensUnshared atomic.Bool                        // no mirror has taken any from this folder

	statusMoved chan struct{}
	stopping    chan error // why Run must end
	leaving     leaving
}

// mesh is a node's links to the other members: a *peer.Mesh, which tests replace.
type mesh interface {
	wire.Net
	Run(context.Context) error
	Discard() error
	SetRoster(*roster.Roster)
	Part(context.Context, *roster.Member, []byte) (uint64, error)
	Introduced() bool
	RelayOf(wire.MachineID) (wire.MachineID, bool)
	DownFor(wire.MachineID) time.Duration
	StopReading(wire.MachineID, time.Duration)
	Lag() time.Duration
	Stats() link.Stats
}

// Open reads the node in dir. It serves no peer until Run is called.
// A Process calls it, once the data is as new as any mirror's.
func Open(dir string, cfg *config.Config, log *slog.Logger) (*Node, error) {
	place, unlock := findPlace(dir, cfg.Key)
	place.runtime = runtimeFolder(dir, cfg.Key.Public().(ed25519.PublicKey))
	connect := func(c peer.Config) (mesh, error) { return listen(c, cfg.Mirror != "") }
	n, err := open(vfs.OS(dir), vfs.OS(filepath.Join(dir, config.DataDir)), place, connect, cfg, log)
	if err != nil {
		unlock()
		return nil, err
	}
	n.unlock = unlock
	return n, nil
}

// listen opens the node's peer port, unless another process is running with its key.
func listen(cfg peer.Config, mirrored bool) (mesh, error) {
	checked, err := peer.CheckAlone(context.Background(), cfg.Key, cfg.Chain)
	if err != nil {
		return nil, err
	}
	cfg.TwinUnchecked = !checked
	if !mirrored {
		return peer.New(cfg)
	}
	var shared sharedMesh
	if shared.socket, err = peer.Share(cfg.Listen); err != nil {
		return nil, err
	}
	cfg.Listener = shared.socket.Listener()
	if shared.Mesh, err = peer.New(cfg); err != nil {
		return nil, errors.Join(err, shared.socket.Close())
	}
	return shared, nil
}

// sharedMesh is a mesh whose port the node's mirror may dial too.
type sharedMesh struct {
	*peer.Mesh
	socket *peer.Shared
}

func (s sharedMesh) Discard() error { return errors.Join(s.Mesh.Discard(), s.socket.Close()) }

// open is Open on any disk and network.
func open(home, data vfs.FS, at whereabouts, connect func(peer.Config) (mesh, error), cfg *config.Config, log *slog.Logger) (*Node, error) {
	n := &Node{front: front{host: newHost(home, log)}, cfg: cfg, shelves: shelflink.NewHost(cfg.Key), statusMoved: make(chan struct{}, 1), unlock: func() {}}
	n.stopping, n.leaving.removed = make(chan error, 1), make(chan struct{}, 1)
	cores, spare := runtime.GOMAXPROCS(0), spareMerges()
	n.tasks = newTasks(map[core.Task]int{
		core.Answering:  admission.Workers(cores),
		core.Compacting: min(max(cores/2, 2), 4) + spare.Merges, // a flush, long merges and short ones
	})

	home, data, reserve := n.folders(home, data)
	var err error
	if n.chain, err = roster.OpenChain(home, cfg.Roster); err != nil {
		return nil, fmt.Errorf("reading the roster: %w", err)
	}
	var opened atomic.Bool
	n.mesh, err = connect(peer.Config{Listen: cfg.PeerListen, GiveWay: n.giveWay, Node: n.onceOpen(&opened, link.Node{Key: cfg.Key, Chain: n.chain, Log: log, Limits: cfg.Limits()})})
	if err != nil {
		return nil, err
	}
	n.member, err = core.Open(core.Config{
		Key: cfg.Key, Chain: n.chain, Place: at.place, Machine: at.machine, System: at.system, Home: home, Data: data, Runtime: at.runtime, Reserve: reserve, Net: n.mesh, Clock: n.clock, Lag: n.mesh.Lag, Entropy: rand.Reader,
		HomeLease: homeLeaseOf(cfg, n.chain.Current(), at.hardware), Hardware: at.hardware,
		Pledge: cfg.PledgeKind(), Sealed: cfg.Sealed(), Region: cfg.Region, Release: Release(), About: cfg.About, KeptBytes: cfg.KeptBytes(), Memory: cfg.Memory.Target, Cores: cores, Within: work.Within, Spare: spare,
		Wake: n.tasks.wake, Changed: func() { notify(n.statusMoved) }, RosterChanged: n.rosterChanged, Restart: n.askRestart, Failed: n.failed,
		BadReply: n.badReply, LastingAsk: n.threads.lendForLastingAsks, Mirror: cfg.MirrorKey.Key(), Stop: n.stop, Log: log,
		StopReading: n.mesh.StopReading, Background: background, Shelves: n.shelves, Replies: &n.permits,
		Forwarded: func() uint64 { return sender.Forwarded(home) },
	})
	if err != nil {
		return nil, errors.Join(err, n.mesh.Discard())
	}
	if err = n.checkTokens(); err == nil {
		n.line, err = cpu.NewLine()
	}
	if err != nil {
		return nil, errors.Join(err, n.member.Close(), n.mesh.Discard())
	}
	n.member.Register.SpaceRounds(func(now time.Duration) time.Duration { return n.strain.Of(now, strainedRoundGap) })
	n.archive, n.plans = n.member, &n.member.Planning
	var port *mirror.Port
	if n.member.Leader != nil {
		port = &n.member.Leader.Port
	}
	n.partner = newPartner(mirrorKeys(cfg), port, &n.member.Errands, tokenSharer(cfg, &n.member.Errands, &n.mirrorTook, n.noisy))
	n.partner.entries.KeepsFirst, n.partner.errands.KeepsFirst = true, true
	if shared, ok := n.mesh.(sharedMesh); ok {
		n.partner.entries.Detour = detour(cfg, n.chain.Current, shared.DialCircuit)
		n.partner.errands.Detour = n.partner.entries.Detour
	}
	n.metrics.RegisterMetricsWriter(n.writeMetrics)
	opened.Store(true)
	return n, nil
}

// onceOpen gives the links their calls into the member. A member sends requests while it opens, so a link may call before
// there is one. Until opened is set, messages count as lost, and no search can be waiting for a link.
func (n *Node) onceOpen(opened *atomic.Bool, links link.Node) link.Node {
	links.CatchUp = func(entry []byte) error {
		if !opened.Load() {
			return errors.New("this node is not open")
		}
		return n.member.CatchUp(entry)
	}
	links.Parted = func(from wire.NodeID, body []byte) {
		if opened.Load() {
			n.member.Witness.Parted(n.clock(), from, body)
		}
	}
	links.Handle = func(from wire.ReturnAddress, kind wire.Kind, body []byte) {
		if opened.Load() {
			n.receive(from, kind, body)
		}
	}
	links.LinkDown = func(id wire.MachineID) {
		if opened.Load() {
			n.member.LinkDown(id)
		}
	}
	links.Defers = func() bool { return !opened.Load() || n.member.Witness.Status().Defers }
	links.Yields = func() bool { return !opened.Load() || n.member.Witness.Status().Yields }
	var refusals twinRefusals
	links.Declined = func(by wire.MachineID) {
		if opened.Load() && refusals.prove(time.Now(), by.Member(), n.chain.Current(), n.member.Self.ID) {
			n.stop(errOriginalRuns(n.member.Self.Archive))
		}
	}
	return links
}

// Run works until ctx ends, or with core.ErrRestart until the node must be reopened. Writes and searches must have ended before Close.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.mesh.Run(ctx) })
	group.Go(func() error {
		n.logStatus(ctx)
		return nil
	})
	group.Go(func() error {
		n.logSilence(ctx)
		return nil
	})
	group.Go(func() error {
		n.threads.follow(ctx, cpu.NewShare())
		return nil
	})
	group.Go(func() error {
		n.leave(ctx)
		return nil
	})
	group.Go(func() error {
		select {
		case err := <-n.stopping:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	if shared, ok := n.mesh.(sharedMesh); ok {
		group.Go(func() error {
			shared.socket.Run(ctx, mirror.Preamble, func(conn net.Conn) { n.servePartner(ctx, conn) })
			return nil
		})
	}
	if n.member.Leader != nil {
		group.Go(func() error {
			n.logTokens(ctx)
			return nil
		})
		group.Go(func() error {
			n.partner.keep(ctx, (*mirror.Link).Dial, mirrorDialer(n.cfg))
			return nil
		})
	}
	group.Go(func() error {
		n.tasks.run(ctx, n.step)
		return nil
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Finish comes between the last write and the end of Run. After many new words it waits until the members can rule the node out again.
func (n *Node) Finish() { awaitFinish(n.member.Finishing) }

func awaitFinish(finishing func() bool) {
	const patience, poll = 10 * time.Second, 100 * time.Millisecond
	for began := time.Now(); finishing() && time.Since(began) < patience; {
		time.Sleep(poll)
	}
}

// Close releases the disk, after Run has returned.
func (n *Node) Close() error {
	defer n.unlock()
	defer n.line.Close()
	n.member.Shelver.Close()
	n.member.Adopter.Close()
	n.shelves.Close()
	return n.member.Close()
}

func (n *Node) receive(from wire.ReturnAddress, kind wire.Kind, body []byte) {
	if tuning.DoChores(); kind == wire.Ask && tuning.Crowded() {
		n.strain.Note(n.clock().Mono, from.Waited)
	}
	if now := n.clock().Mono; n.member.Admission.DeadlinesAtStake(now, n.mesh.Lag()) {
		n.giveWay()
		from.Waited += n.clock().Mono - now
	}
	if err := n.member.Receive(from, kind, body); err != nil {
		n.meters.rejected.Inc()
		if m, ok := n.chain.Current().ByID(from.Machine.Member()); ok {
			n.noisy.Warn("rejected a message", "from", m.Archive, "error", err)
		}
	}
}

func (n *Node) rosterChanged(r *roster.Roster) {
	n.mesh.SetRoster(r)
	if r.Removed(n.member.Self.Key) {
		select {
		case n.leaving.removed <- struct{}{}:
		default:
		}
	}
	n.log.Info("stored a roster", "number", r.Number, "members", len(r.Members), "forks_merged", r.Forks())
}

func (n *Node) askRestart(why error) { n.stop(fmt.Errorf("%w: %w", core.ErrRestart, why)) }

func (n *Node) stop(cause error) {
	select {
	case n.stopping <- cause:
	default:
	}
}

func (n *host) badReply(archive string, fault error) {
	n.noisy.Warn("a member sent a bad reply; exclude_collections leaves it out", "from", archive, "error", fault)
}

// Chain returns the rosters that the node has stored.
func (n *Node) Chain() *roster.Chain { return n.chain }

// SubmitRoster stores and spreads a steward's signed step. It waits a little for
// the one before to settle, which the steward may have seen first at another node.
func (n *Node) SubmitRoster(entry []byte) error {
	defer bug.Fatal()
	const patience, poll = 3 * time.Second, 100 * time.Millisecond
	for began := time.Now(); ; time.Sleep(poll) {
		if err := n.member.Submit(entry); !errors.Is(err, roster.ErrUnsettled) || time.Since(began) > patience {
			return err
		}
	}
}
