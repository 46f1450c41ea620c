package gossip

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// Publisher is the source of this node's own news. It is a [manifest.Publisher].
type Publisher interface {
	manifest.Layers
	Tick(clock.Instant) (manifest.Release, time.Duration)
	SetConditions(manifest.Conditions)
	SetKeeping(manifest.Keeping)
	ThinLine() bool
	SetRoster(*roster.Roster)
}

// Config is what gossip needs of its node.
type Config struct {
	Self wire.NodeID
	// Ordinal is that of this machine among its member's. See second.go.
	Ordinal   int
	Key       ed25519.PrivateKey
	Chain     *roster.Chain
	Publisher Publisher
	View      *view.Table
	Net       wire.Net
	Rand      *rand.Rand
	// FS is a folder for kept filter layers, and KeptBytes their budget.
	FS        vfs.FS
	KeptBytes int64
	// Started is when the process did.
	Started clock.Instant
	// Lag, if set, returns how long messages have lately waited for a core.
	Lag func() time.Duration
	// Wake asks for an early Tick. It must not block.
	Wake func()
	// StopReading, if set, is told for how long nothing more need be read from a member. It must not block.
	StopReading func(wire.MachineID, time.Duration)
	// RosterChanged is told of each newly stored roster, in order.
	RosterChanged func(*roster.Roster)
	// Restarts, if set, reports whether the node must restart to use a roster that it has stored. If so, gossip goes on
	// with the old roster.
	Restarts func(old, next *roster.Roster) bool
}

// Stats counts what gossip has done since the start.
type Stats struct {
	MessagesReceived         uint64
	BytesSent, BytesReceived uint64
	Versions                 uint64 // accepted from other members
	Signatures               uint64 // of heads, checked
	Pulls                    uint64 // origins asked for
	Replayed                 uint64 // versions and beats that were not newer than what was held
	Forged                   uint64 // heads, parts, beats and rosters that failed their check
	Conflicts                uint64 // second signed heads of one version
	Malformed                uint64 // messages that were unreadable or too large
	Limited                  uint64 // versions put off because their origin was over its rate
	Throttled                uint64 // messages dropped because their sender was over its budget
	Neighbours               int
	Kept                     keeper.Stats
}

// The type of a message is its first byte. Types from keeper.FirstMessage up are handled by package keeper.
const (
	msgPing = iota + 1
	msgPong
	msgFrame
	msgPull
	msgRosters
)

// maxMessage is the longest message that is not malformed.
const maxMessage = 1 << 20

// peer is what is remembered of every member as a sender, neighbour or not.
type peer struct {
	aliveUntil time.Duration    // until then its last answer is recent enough for it to be chosen as a neighbour
	budget     ratelimit.Bucket // under peerBudget
	unasked    ratelimit.Bucket // under unaskedBudget
}

// Gossip is one node's part in the protocol. Its state is an origin for each member, which holds that member's newest
// news, and a link for each neighbour. Receive applies a message, Tick publishes this node's own news, and both then
// send whatever is due. Submit changes the roster. Every manifest and beat is accepted in Gossip.advance.
//
// It is safe for concurrent use, but only one Tick may run at a time.
type Gossip struct {
	cfg    Config
	keeper *keeper.Keeper
	heard  atomic.Bool
	rests  atomic.Bool
	// adopting orders roster changes, which reach the publisher outside mu.
	adopting sync.Mutex
	checker  checker

	mu       sync.Mutex    // guards the rest
	now      clock.Instant // of the call in progress
	roster   *roster.Roster
	origins  []origin      // by NodeID
	based    set           // the origins that may have a base, for releaseBases
	renewed  []wire.NodeID // the origins whose new beat is not yet in the view; empty between calls
	unlisted []unlisted    // see former.go
	peers    []peer        // by NodeID
	seconds  map[wire.MachineID]*peer
	rings    [ringCount]ring
	links    []*link
	schedule
	dates
	gauge
	thin   bool   // this machine's uplink was, when the slow round began
	wanted int    // bytes of the message in hand that were asked for, or brought a new version
	out    []byte // the message being made
	part   []byte // buffer for a field of it that is written after its length
	head   []byte // and for a head
	stats  Stats
}

// New returns a Gossip that has the current roster, and as yet no manifests or neighbours.
func New(cfg Config) (*Gossip, error) {
	r := cfg.Chain.Current()
	keeper, err := keeper.Open(keeper.Config{
		Self: cfg.Self, Own: cfg.Publisher, View: cfg.View, Net: cfg.Net, FS: cfg.FS, Budget: cfg.KeptBytes, MaxDuties: keeper.MaxDuties,
		Rand: rand.New(rand.NewPCG(cfg.Rand.Uint64(), cfg.Rand.Uint64())), Wake: cfg.Wake, OwnOnly: cfg.Ordinal != 0, ThinLine: cfg.Publisher.ThinLine,
		Started: cfg.Started,
	})
	if err != nil {
		return nil, err
	}
	g := &Gossip{cfg: cfg, keeper: keeper, seconds: map[wire.MachineID]*peer{}, checker: checker{manifest.VerifyAfter, manifest.Assemble}}
	g.phase = time.Duration(cfg.Rand.Int64N(int64(slowRound)))
	cfg.Publisher.SetKeeping(keeper.Keeping())
	cfg.Publisher.SetRoster(r)
	g.setRoster(r)
	return g, nil
}

// Layers returns the filter layers that this node holds, its own included.
func (g *Gossip) Layers() manifest.Layers { return g.keeper }

// Heard reports whether this node has caught up since it started: it is alone in its roster, or has at some time held
// every version in one neighbour's listing. Once true, it stays true.
func (g *Gossip) Heard() bool { return g.heard.Load() }

// Stats returns the counters.
func (g *Gossip) Stats() Stats {
	keeper := g.keeper.Stats()
	g.mu.Lock()
	defer g.mu.Unlock()
	stats := g.stats
	stats.Neighbours, stats.Kept = len(g.links), keeper
	return stats
}

// AwaitedLayers is the keeper's Awaited.
func (g *Gossip) AwaitedLayers() map[string]int64 { return g.keeper.Awaited() }

// Tick does what is due, and returns how long it is until the next Tick.
func (g *Gossip) Tick(now clock.Instant) time.Duration {
	release, wait := g.tickPublisher(now)
	if held := g.keeper.Deliver(now.Mono, release.Manifest); held > 0 {
		release, wait = manifest.Release{}, min(wait, held)
	}

	g.mu.Lock()
	g.now = now
	g.publish(release)
	g.showBeats()
	newRound := g.startRound()
	g.act()
	g.nextTick = now.Mono + min(wait, g.nextDue()-now.Mono)
	wait = g.nextTick - now.Mono
	conditions := g.conditions
	g.mu.Unlock()

	if newRound {
		g.cfg.Publisher.SetConditions(conditions)
	}
	if g.second() {
		return wait
	}
	if newRound && g.Heard() {
		g.keeper.Review(now)
		g.cfg.Publisher.SetKeeping(g.keeper.Keeping())
	}
	return min(wait, g.keeper.Tick(now.Mono))
}

func (g *Gossip) tickPublisher(now clock.Instant) (manifest.Release, time.Duration) {
	return g.cfg.Publisher.Tick(g.dated(now))
}

// Close saves what is kept lazily.
func (g *Gossip) Close() { g.keeper.Save() }

// Announce hands this node's newest version to its neighbours before it returns, so that the
// version outlives this process. They pass it on at their own pace. It may run beside a Tick.
func (g *Gossip) Announce(now clock.Instant) {
	release, _ := g.tickPublisher(now)
	g.keeper.Deliver(now.Mono, release.Manifest)

	g.mu.Lock()
	defer g.mu.Unlock()
	g.now = now
	g.publish(release)
	g.showBeats()
	for _, l := range g.links {
		if l.subscribed.has(g.cfg.Self) && l.owedVersion.has(g.cfg.Self) {
			g.flush(l)
		}
	}
	g.wakeBy(g.nextDue())
}

// Receive takes a message of kind Gossip or Bulk. An error means that the
// message held something that no sound member would have made.
func (g *Gossip) Receive(now clock.Instant, from wire.MachineID, body []byte) error {
	if len(body) > 0 && body[0] >= keeper.FirstMessage {
		return g.keeper.Receive(now.Mono, from, body)
	}
	rosters, err := g.receive(now, from, body)
	if err == nil && rosters != nil {
		err = g.storeRosters(from, rosters)
	}
	if err != nil {
		return fmt.Errorf("gossip from member %d: %w", from.Member(), err)
	}
	return nil
}

// receive handles a message under the lock. It returns any roster entries in it, since those must be stored without the
// lock.
func (g *Gossip) receive(now clock.Instant, from wire.MachineID, body []byte) (rosters [][]byte, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.now = now
	g.stats.MessagesReceived++
	g.stats.BytesReceived += uint64(len(body))
	if !g.member(from.Member()) || !g.member(g.cfg.Self) || from == g.cfg.Self.Machine(g.cfg.Ordinal) {
		return nil, nil
	}
	size := min(len(body), maxMessage)
	if !g.admit(from, size) {
		g.stats.Throttled++
		return nil, nil
	}
	g.wanted = 0
	r := wire.NewReader(body)
	if len(body) > maxMessage {
		r.Fail()
	}
	switch r.Byte() { // a type that a later release has added is ignored
	case msgPing:
		g.receivePing(from, &r)
	case msgPong:
		g.receivePong(from, &r)
	case msgFrame:
		err = g.receiveFrame(from, &r)
		g.showBeats()
	case msgPull:
		g.receivePull(from, &r)
	case msgRosters:
		rosters, g.wanted = readRosters(&r), size
	}
	g.chargeUnasked(from, size-g.wanted)
	if r.Err() != nil {
		g.stats.Malformed++
		err = r.Err()
	}
	g.act()
	g.wakeBy(g.nextDue())
	return rosters, err
}

func (g *Gossip) member(id wire.NodeID) bool {
	_, ok := g.roster.ByID(id)
	return ok
}

// send sends g.out. A message that is dropped is not sent again: later notices and pulls make up for it.
func (g *Gossip) send(to wire.MachineID, purpose wire.Purpose) {
	const retained = 32 << 10
	g.stats.BytesSent += uint64(len(g.out))
	g.cfg.Net.Send(to, purpose, g.out)
	if cap(g.out) > retained {
		g.out, g.part = nil, nil
	}
}
