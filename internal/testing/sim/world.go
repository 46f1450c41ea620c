// Package sim runs a whole alliance in one goroutine: the real code of package
// member, over a virtual clock, network and disk. Clients write, delete and search
// while faults strike, and a plain model judges every answer against the promises.
// All that happens follows from a seed. Only tests use this package.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/manifest"
)

// epoch is the true wall time at which every simulation starts.
var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()

// World is one alliance and everything around it.
type World struct {
	leastSkew, mostSkew time.Duration // that any machine has had

	Nodes   []*Node // by ID, removed ones included
	Weather Weather
	// Sites, if set, has the round trips between sites, beyond the weather's. Nodes are dealt to the sites in turn.
	Sites [][]time.Duration
	// Unpaired hides from each node that its witnesses keep registers, as before their first greeting. It then names its mirror
	// without pairing, as this release and 0.5.0 both can.
	Unpaired bool
	// Resumes, if set, picks the nodes that have a runtime folder. Any other makes its whole check at each start.
	Resumes func(*Node) bool
	// Dawdle, if set, is the longest that a write's goroutine stands still between two steps, while the node's tasks run on.
	Dawdle time.Duration
	// Log, if set, is told of faults, writes and searches.
	Log io.Writer
	// Unjudged turns off the judging of searches, for stores that were filled behind the model's back.
	Unjudged bool

	rng       *rand.Rand
	alliance  *rostertest.Alliance
	internet  *internet // nil unless members talk over packets
	founders  int
	forked    bool
	offices   float64 // the share of newcomers that are part-time
	now       time.Duration
	events    events
	scheduled uint64
	cuts      map[direction]time.Duration    // since when, by sender and receiver
	heads     map[string]*manifest.Head      // those verified, by key and bytes
	blur      func(a, b *Node) time.Duration // if set, is added to what a link takes for its round trip
	onWitness func(*Node)                    // if set, is told of each message that a witness or its ward sends
	garble    func([]byte) []byte            // if set, returns what arrives in place of each message
	trace     uint64
	violation error
	routines  routines
	outages
	storms
}

// New founds an alliance whose members pledge their manifests. None is running yet.
func New(seed uint64, members int) *World {
	w := &World{
		Weather: Calm, founders: members, rng: rand.New(rand.NewPCG(seed, 0x71de)),
		alliance: rostertest.New(members, seed), cuts: map[direction]time.Duration{},
		heads: map[string]*manifest.Head{}, outages: outages{healedAt: map[direction]time.Duration{}},
	}
	for range members {
		w.addNode()
	}
	return w
}

func (w *World) addNode() *Node {
	m, _ := w.alliance.Roster.ByKey(rostertest.Public(w.alliance.Keys[len(w.Nodes)]))
	n := &Node{
		ID: wire.NodeID(len(w.Nodes)), Archive: m.Archive, Setting: pledge.Manifest, world: w, seed: w.alliance.Seed,
		disk: EmptyDisk(),
	}
	w.Nodes = append(w.Nodes, n)
	return n
}

// Admit has the steward admit a new node, and hand the entry to via.
func (w *World) Admit(via *Node) *Node {
	w.alliance.AdmitAs(w.addr(len(w.Nodes), fmt.Sprintf("newcomer%d:1", len(w.Nodes))), w.offices > 0 && w.chance(w.offices))
	n := w.addNode()
	w.logf("%s is admitted through %s", n.Archive, via.Archive)
	w.Submit(via)
	return n
}

// Remove has the steward remove n, and hand the entry to via.
func (w *World) Remove(n, via *Node) {
	w.logf("%s is removed through %s", n.Archive, via.Archive)
	w.alliance.Step(roster.Step{Action: roster.Remove, Archive: n.Archive})
	n.removed = true
	w.Submit(via)
}

// Reset has the steward reset n's witnesses, and hand the entry to via.
func (w *World) Reset(n, via *Node) {
	w.logf("the witnesses of %s are reset through %s", n.Archive, via.Archive)
	w.alliance.Step(roster.Step{Action: roster.ResetWitnesses, Archive: n.Archive})
	w.Submit(via)
}

// Submit hands a node every entry of the steward's that it lacks, if it is running.
func (w *World) Submit(via *Node) {
	if w.roughAt = w.now; !via.Running() {
		return
	}
	if err := via.process.Gossip.Submit(w.alliance.Roster.Entries(1)...); err != nil {
		via.process.failed(err)
	}
}

// Advance runs the world for d, or until a promise is broken.
func (w *World) Advance(d time.Duration) {
	if w.Await(d, func() bool { return false }); !w.Unjudged {
		w.mendOld()
	}
}

// Await runs the world until done, which it asks after each event, and reports false if limit passed first.
func (w *World) Await(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for w.violation == nil && !done() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := w.events.pop()
		w.now = e.at
		switch p := e.process; {
		case p != nil && p.dead:
		case p != nil && p.paused:
			p.backlog = append(p.backlog, e.do)
		case p != nil:
			p.run(e.do)
		default:
			e.do()
		}
	}
	return w.violation == nil
}

// Err returns the first promise that was broken.
func (w *World) Err() error { return w.violation }

// Trace returns a digest of every message sent, so that two runs can be compared.
func (w *World) Trace() uint64 { return w.trace }

func (w *World) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: "+format, append([]any{w.now}, args...)...)
	}
}

func (w *World) logf(format string, args ...any) {
	if w.Log != nil {
		fmt.Fprintf(w.Log, "%9.3f "+format+"\n", append([]any{w.now.Seconds()}, args...)...)
	}
}

// verify is manifest.Verify with a memory. Without one, signatures are two thirds of a large run.
func (w *World) verify(held *manifest.Head, signed []byte, owner *roster.Member, alliance roster.Digest) (*manifest.Head, error) {
	name := string(owner.Key) + string(owner.Mirror().Key) + string(signed)
	if head := w.heads[name]; head != nil {
		return head, nil
	}
	head, err := manifest.VerifyAfter(held, signed, owner, alliance)
	w.heads[name] = head
	return head, err
}

// upTo returns a random time of at most d.
func (w *World) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d) + 1)) }

func (w *World) chance(p float64) bool { return w.rng.Float64() < p }
