// Package planner runs a search across the alliance, and accounts for every member of the roster.
//
// A search passes through these stages in order, each with state of its own:
//
//	eliminator  rules members out by the manifests that this node holds, and writes a plan
//	handover    has the mirror of a node that is too busy or on a poor line do the rest, and is then the last stage
//	screener    buys the keepers' proofs that are worth having before anybody is asked
//	weigher     runs the screener in a search by relevance, and fixes the weights of the words meanwhile
//	asker       asks the members that are left, in waves, until no other reply could change the page
//	counter     replaces the asker in an aggregation, and adds up the members' counts
//
// A prober runs beside them. It gets the proofs that a stage has bought, and those of the members that stay silent.
//
// The comments use these terms:
//
//	target     a member that is eligible: nothing has proved that it holds no match
//	bystander  a searched member that has records and is no target; its words count towards the weights too
//	leader     the machine of a member that takes its writes and sends its beats
//	silent     said of a member with no beat younger than the lease, or whose reply is overdue
//	ask        a request for a member's matches
//	probe      a request to a keeper, which holds other members' filters, for proofs
//	tally      a request to a keeper for how many records have some words, which nothing proves
//	claim      the part of a probe that is about one key of one target
//	ready      said of a target about which no proof is on its way, or put off until there is a floor
//	hit        a match's id and rank; its body is the record, which a reply may leave out
//	wave       the first asks that are sent together
//	bound      the best rank that any match of a target could have
//	floor      the rank of the last hit of a full page
//	outranked  said of a target whose bound is below the floor, so that its reply is not needed
//	hedge      a copy of a request, sent to another machine because the first is slow or has failed
//
// Three things always hold. A member is skipped only by proof; estimates decide only whom to ask first and how long to
// wait. Every target ends as answered, outranked, or missing with a reason. A bad reply makes only its sender missing.
//
// The package does no I/O of its own. A caller starts a Search, and steps it whenever it is woken or the time that it
// named has passed. A point in time is a time.Duration on the monotonic clock.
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
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/admission"
	"tidewater/internal/transport/ask"
)

// Config is what a Planner needs from its node.
type Config struct {
	Self   wire.MachineID
	View   *view.Table
	Layers manifest.Layers
	// Net must also carry messages from Self to Self.
	Net wire.Net
	// JudgeSelf judges this node by its live summary. It reports false while the
	// node does not know that its disk is current.
	// A second machine judges only the records that are in no manifest, since they are the archive's own.
	JudgeSelf func(*manifest.Pruner) (manifest.Judgement, bool)
	// UnconfirmedSince, unless it is nil, returns when the witnesses last confirmed a node that has only its home lease, and otherwise zero.
	UnconfirmedSince func(clock.Instant) time.Time
	// Disowned and Today, which may be nil, are as for an answerer.
	Disowned func(wire.MachineID) bool
	Today    func() record.Time
	// Clock is read while records are checked, which can make one step long. All else uses the time that a step is given.
	Clock clock.Clock
	// Within is work.Within, by which large records are checked. If it is nil, the planner starts no goroutine.
	Within func(limit time.Duration, do func()) (finished bool)
	// Lag returns how long messages have lately waited for this process to read them.
	Lag func() time.Duration
	// Admission is told how long searches wait and what members report, and gives the price.
	Admission *admission.Controller
	// BadReply is told of each reply that no sound member would have sent.
	BadReply func(archive string, fault error)
	Rand     *rand.Rand
	// Workers is how many cores the node has. Half as many searches at a time may fetch pieces of large pages.
	Workers int
}

// Stats counts searches and what they cost.
type Stats struct {
	Complete, Partial, Refused atomic.Uint64
	Eligible, Outranked        atomic.Uint64
	Asks, Probes               atomic.Uint64
	MirrorHedges               atomic.Uint64
	Hedges, Refetches          atomic.Uint64
	HandedOver                 atomic.Uint64 // and answered by the mirror, which counts them too
	Releases                   atomic.Uint64
	BadReplies                 atomic.Uint64
}

// Planner starts this node's searches, and passes each reply to the search that waits for it. Between searches it keeps
// only how promptly each peer replies, which searches are not released, and the limits that searches share: turns to
// fetch pieces, and credit for hedges. It is safe for concurrent use.
type Planner struct {
	Stats Stats

	cfg    Config
	peers  peers
	turns  turns
	credit hedgeCredit
	groups atomic.Pointer[groups]

	unreleased  unreleased
	deputyRests atomic.Int64 // until this time; see deputyRest

	mu sync.Mutex // guards the rest, and cfg.Rand
	// serial numbers the searches. It starts at random, so that a reply meant
	// for an earlier process does not fit a search of this one.
	serial  uint64
	inboxes map[uint64]*inbox // by serial number; added by Start and removed by Finish
}

// New returns a Planner.
func New(cfg Config) *Planner {
	p := &Planner{cfg: cfg, serial: cfg.Rand.Uint64() >> (callBits + 1), inboxes: map[uint64]*inbox{}}
	p.turns.places, p.unreleased.planner = cfg.Workers/2, p.serial+1
	cfg.Admission.FollowDistance(func(id wire.NodeID) time.Duration { return cfg.Net.Path(leaderOf(id)).RTT })
	return p
}

// Receive passes a reply to the search that waits for it. If none does, the reply only updates what is known of its
// sender.
func (p *Planner) Receive(now clock.Instant, from wire.MachineID, body []byte) error {
	reply, err := ask.ParseReply(body)
	if errors.Is(err, wire.ErrUnsupported) {
		reply.Status = ask.Unsupported
	} else if err != nil {
		return fmt.Errorf("answer: %w", err)
	}
	p.mu.Lock()
	in, longest := p.inboxes[reply.ID>>callBits], never
	if in != nil {
		longest = now.Mono - in.opened
	}
	p.mu.Unlock()
	if transit, known := p.peers.heard(from, now.Mono, &reply, longest); known && from != p.cfg.Self {
		p.cfg.Admission.Replied(now.Mono, from.Member(), len(body), transit)
	}
	if in != nil && in.postReply(from, reply) {
		p.cfg.Admission.Heard(now.Mono, from.Member(), reply.Report) // a member's machines count as one
	} else {
		p.cfg.Admission.HeardLate(now.Mono, from.Member(), reply.Report)
	}
	return nil
}

// LinkDown tells the searches in progress that the link to a peer broke, so their requests to it may have been lost.
func (p *Planner) LinkDown(peer wire.MachineID) {
	p.peers.linkBroke(peer)
	p.mu.Lock()
	defer p.mu.Unlock()
	// In order, so that a simulation replays exactly.
	for _, serial := range slices.Sorted(maps.Keys(p.inboxes)) {
		p.inboxes[serial].postLinkDown(peer)
	}
}

// Load returns the wait in a machine's queue, if it has reported one lately.
func (p *Planner) Load(now time.Duration, id wire.MachineID) time.Duration {
	return p.peers.get(id).loadAt(now)
}

// register records a new search's inbox, and returns the search's serial number and random source.
func (p *Planner) register(now time.Duration, in *inbox, lingers bool) (serial uint64, random *rand.Rand) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serial++
	p.inboxes[p.serial], in.opened = in, now
	if lingers {
		p.unreleased.add(now, p.serial)
	}
	return p.serial, rand.New(rand.NewPCG(p.cfg.Rand.Uint64(), p.serial))
}

func (p *Planner) forget(serial uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.inboxes, serial)
}
