// Package planner runs a search across the alliance, and accounts for every member of the roster.
//
// A search passes through stages, each with state of its own:
//
//	eliminator  rules members out by the manifests at hand, and leaves a plan
//	prober      asks keepers for proofs that rule more of them out
//	weigher     fixes the weights of words, for a search by relevance
//	asker       asks in waves from a queue, until the page is proved
//
// The package does no I/O of its own. A caller starts a Search, and steps it whenever
// it is woken or the time that it named has passed.
package planner

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/search/admission"
	"tidewater/internal/search/ask"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

// Config is what a Planner works with.
type Config struct {
	Self   wire.NodeID
	View   *view.Table
	Layers manifest.Layers
	// Net must also carry messages from Self to Self.
	Net wire.Net
	// JudgeSelf judges this node by its live summary. It reports false while the
	// node does not know that its disk is current.
	JudgeSelf func(*manifest.Pruner) (manifest.Judgement, bool)
	// Lag returns how long messages have lately waited for this process to read them.
	Lag func() time.Duration
	// Admission is told how long searches wait and what prices members name.
	Admission *admission.Controller
	// BadReply is told of each reply that no sound member would have sent.
	BadReply func(archive string, fault error)
	Rand     *rand.Rand
	// Workers is how many cores the node has. Searches for large pages get about half of them.
	Workers int
}

// Stats counts searches and what they cost.
type Stats struct {
	Complete, Partial, Refused atomic.Uint64
	Eligible, Outranked        atomic.Uint64
	Asks, Probes               atomic.Uint64
	MirrorHedges               atomic.Uint64
	Hedges, Refetches          atomic.Uint64
	BadReplies                 atomic.Uint64
}

// Planner plans searches. It is safe for concurrent use.
type Planner struct {
	Stats Stats

	cfg    Config
	peers  peers
	turns  turns
	credit hedgeCredit
	groups atomic.Pointer[groups]

	mu sync.Mutex // guards the rest, and cfg.Rand
	// serial numbers the searches. It starts at random, so that a reply meant
	// for an earlier process does not fit a search of this one.
	serial  uint64
	inboxes map[uint64]*inbox // of the searches in progress
}

// New returns a Planner.
func New(cfg Config) *Planner {
	p := &Planner{cfg: cfg, serial: cfg.Rand.Uint64() >> (callBits + 1), inboxes: map[uint64]*inbox{}}
	p.turns.places = cfg.Workers / 2
	return p
}

// Receive takes a reply to an ask. One that no search is waiting for shows only that its sender is running.
func (p *Planner) Receive(now clock.Instant, from wire.NodeID, body []byte) error {
	reply, err := ask.ParseReply(body)
	if errors.Is(err, wire.ErrUnsupported) {
		reply.Status = ask.Unsupported
	} else if err != nil {
		return fmt.Errorf("answer: %w", err)
	}
	p.peers.heard(from, now.Mono, &reply)
	p.mu.Lock()
	in := p.inboxes[reply.ID>>callBits]
	p.mu.Unlock()
	if in != nil && in.postReply(from, reply) {
		p.cfg.Admission.Heard(now.Mono, from.Member(), admission.FromSteps(reply.Price)) // an archive has one voice
	}
	return nil
}

// LinkDown says that asks sent to a peer may have been lost.
func (p *Planner) LinkDown(peer wire.NodeID) {
	p.peers.linkBroke(peer)
	p.mu.Lock()
	defer p.mu.Unlock()
	// In order, so that a simulation replays exactly.
	for _, serial := range slices.Sorted(maps.Keys(p.inboxes)) {
		p.inboxes[serial].postLinkDown(peer)
	}
}

// Load returns the wait in a member's queue, if it has reported one lately.
func (p *Planner) Load(now time.Duration, id wire.NodeID) time.Duration {
	return p.peers.get(id).loadAt(now)
}

// register gives a new search its serial number and its source of chance.
func (p *Planner) register(in *inbox) (serial uint64, random *rand.Rand) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serial++
	p.inboxes[p.serial] = in
	return p.serial, rand.New(rand.NewPCG(p.cfg.Rand.Uint64(), p.serial))
}

func (p *Planner) forget(serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.inboxes, serial)
}
