package gossip

import (
	"bytes"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
	"tidewater/internal/summary/view"
)

// epoch is the true wall time, in microseconds, at which a network starts.
const epoch = 1_800_000_000_000_000

// network steps real cores and publishers in virtual time.
type network struct {
	t        testing.TB
	alliance *rostertest.Alliance
	nodes    []*node
	second   *node // a second machine of one member, or nil
	rand     *rand.Rand
	now      time.Duration
	events   events
	order    uint64

	delay     time.Duration // one way
	jitter    time.Duration // a random extra, which reorders messages
	keptBytes int64
	// tamper may change a message, or lose it by returning nil.
	tamper func(from, to wire.NodeID, body []byte) []byte
	// path, if set, describes the ways between machines.
	path func(from, to wire.MachineID) wire.Path
	// observe is called after a node has taken a message.
	observe func(*node)
	// expectErrors lets Receive fail without failing the test.
	expectErrors bool

	heads     map[string]*manifest.Head
	manifests map[assembly]*manifest.Manifest
}

type assembly struct {
	head, previous, delta uint64 // hashes
}

// node is one member, with a disk and a store that outlast its restarts.
type node struct {
	*Gossip
	net     *network
	id      wire.NodeID
	ordinal int
	store   manifesttest.Store
	disk    *vfs.Mem
	summary vfs.FS
	chain   *roster.Chain
	pub     *manifest.Publisher
	view    *view.Table

	incarnation   uint64
	started, skew time.Duration
	dead, paused  bool
	backlog       []func() // what came during a pause
	tickAt        time.Duration
	ticks, errors int
	written       int
	uplink        int                                // bytes a second for layers, unless it is 0
	queueEnds     time.Duration                      // when those that wait for it will have left
	signedAt      map[manifest.Version]time.Duration // the true times
}

// timedPublisher notes when each version is signed.
type timedPublisher struct {
	*manifest.Publisher
	node *node
}

func (p timedPublisher) Tick(now clock.Instant) (manifest.Release, time.Duration) {
	r, wait := p.Publisher.Tick(now)
	if a := p.node; r.Manifest != nil {
		if _, known := a.signedAt[r.Manifest.Version]; !known {
			a.signedAt[r.Manifest.Version] = a.net.now
		}
	}
	return r, wait
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newNetwork founds an alliance in which no node has started.
func newNetwork(t testing.TB, size int, seed uint64) *network {
	if testing.Short() && size > 20 {
		t.Skip("a large network, in one goroutine")
	}
	n := &network{
		t: t, alliance: rostertest.New(size, seed), rand: rand.New(rand.NewPCG(seed, 1)),
		delay: time.Millisecond, keptBytes: 16 << 20,
		heads: map[string]*manifest.Head{}, manifests: map[assembly]*manifest.Manifest{},
	}
	for range size {
		n.add()
	}
	return n
}

// settled returns a network whose nodes all hold each other's manifests.
func settled(t testing.TB, size int, seed uint64) *network {
	n := newNetwork(t, size, seed)
	n.startAll()
	n.within(10*time.Second, "the start", n.converged)
	n.run(10 * time.Second)
	return n
}

func (n *network) add() *node {
	a := &node{net: n, id: wire.NodeID(len(n.nodes)), disk: vfs.NewMem(), summary: vfs.NewMem(), dead: true}
	a.chain = n.alliance.Chain(vfs.NewMem())
	n.nodes = append(n.nodes, a)
	return a
}

func (n *network) startAll() {
	for _, a := range n.nodes {
		a.start()
	}
}

func (n *network) after(d time.Duration, do func()) {
	n.order++
	heap.Push(&n.events, event{n.now + d, n.order, do})
}

func (n *network) run(d time.Duration) {
	end := n.now + d
	for len(n.events) > 0 && n.events[0].at <= end {
		e := heap.Pop(&n.events).(event)
		n.now = e.at
		e.do()
	}
	n.now = end
}

// within runs until done, and returns how long that took.
func (n *network) within(limit time.Duration, what string, done func() bool) time.Duration {
	n.t.Helper()
	start := n.now
	for !done() {
		if n.now-start >= limit {
			n.t.Fatalf("%s took more than %v", what, limit)
		}
		n.run(limit / 100)
	}
	return n.now - start
}

// throughout runs for d, and checks holds as it goes.
func (n *network) throughout(d time.Duration, what string, holds func() bool) {
	n.t.Helper()
	for start := n.now; n.now-start < d; n.run(250 * time.Millisecond) {
		if !holds() {
			n.t.Fatalf("after %v it is not true that %s", n.now-start, what)
		}
	}
}

func (n *network) running() (nodes []*node) {
	for _, a := range n.nodes {
		if !a.dead && !a.paused {
			nodes = append(nodes, a)
		}
	}
	return nodes
}

// everyPair reports whether ok holds for what each running node knows of each.
func (n *network) everyPair(ok func(planner, owner *node, e *view.Entry) bool) bool {
	running, all := n.running(), true
	for _, planner := range running {
		planner.view.Read(func(s *view.State) {
			for _, owner := range running {
				all = all && int(owner.id) < len(s.Entries) && ok(planner, owner, &s.Entries[owner.id])
			}
		})
	}
	return all
}

func (n *network) fresh() bool {
	return n.everyPair(func(planner, _ *node, e *view.Entry) bool { return e.Fresh(planner.clock()) })
}

func (n *network) converged() bool {
	return n.everyPair(func(planner, owner *node, e *view.Entry) bool {
		return e.Fresh(planner.clock()) && e.Synced && e.Version == owner.pub.Version() && planner.Heard()
	})
}

func (n *network) verify(held *manifest.Head, signed []byte, owner *roster.Member, alliance roster.Digest) (h *manifest.Head, err error) {
	if h = n.heads[string(signed)]; h == nil {
		mirrored := *owner // its second machine has the same key
		mirrored.Machines = []roster.Machine{{ID: owner.ID.Machine(1), Key: owner.Key}}
		if h, err = manifest.VerifyAfter(held, signed, &mirrored, alliance); err == nil {
			n.heads[string(signed)] = h
		}
	}
	return h, err
}

func (n *network) assemble(h *manifest.Head, previous *manifest.Manifest, delta []byte) (m *manifest.Manifest, err error) {
	key := assembly{head: xxh3.Hash(h.Bytes()), delta: xxh3.Hash(delta)}
	if previous != nil {
		key.previous = xxh3.Hash(previous.Bytes())
	}
	if m = n.manifests[key]; m == nil {
		if m, err = manifest.Assemble(h, previous, delta); err == nil {
			n.manifests[key] = m
		}
	}
	return m, err
}

func (a *node) clock() clock.Instant {
	return clock.Instant{Wall: epoch + (a.net.now + a.skew).Microseconds(), Mono: a.net.now - a.started}
}

func (a *node) publisher() *manifest.Publisher {
	cfg := a.store.Config(a.id, a.net.alliance.Keys[a.id])
	cfg.Alliance = a.net.alliance.Roster.Alliance()
	cfg.FS, cfg.Entropy = a.summary, rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", a.net.rand.Uint64())))
	cfg.Wake, cfg.WakeMaintain = a.wake, func() { a.later(0, a.maintain) }
	cfg.Ordinal = a.ordinal
	p := manifest.OpenPublisher(cfg, a.clock())
	if a.id%2 == 0 || *allRSA {
		p.UseKey(manifesttest.RSAKey(int(a.id)))
	}
	return p
}

// start runs a new process on the node's disk.
func (a *node) start() {
	n := a.net
	if a.incarnation++; a.signedAt == nil {
		a.signedAt = map[manifest.Version]time.Duration{}
	}
	a.dead, a.paused, a.backlog, a.started, a.tickAt = false, false, nil, n.now, never
	a.pub, a.view = a.publisher(), view.New(a.chain.Current())
	var err error
	a.Gossip, err = New(Config{
		Self: a.id, Ordinal: a.ordinal, Key: n.alliance.Keys[a.id], Chain: a.chain, Publisher: timedPublisher{a.pub, a}, View: a.view, Net: wire.Over(a), FS: a.disk, KeptBytes: n.keptBytes,
		Rand: rand.New(rand.NewPCG(n.rand.Uint64(), 0)), Started: a.clock(), Wake: a.wake, RosterChanged: func(*roster.Roster) {},
	})
	if err != nil {
		n.t.Fatal(err)
	}
	a.checker = checker{n.verify, n.assemble}
	if a.ordinal == 0 {
		a.pub.Start(a.incarnation)
	}
}

// later runs do in this process, unless it has ended.
func (a *node) later(d time.Duration, do func()) {
	incarnation := a.incarnation
	a.net.after(d, func() {
		switch {
		case a.dead || a.incarnation != incarnation:
		case a.paused:
			a.backlog = append(a.backlog, do)
		default:
			do()
		}
	})
}

func (a *node) resume() {
	for _, do := range a.backlog {
		a.later(0, do)
	}
	a.paused, a.backlog = false, nil
}

func (a *node) wake() { a.tickIn(0) }

func (a *node) tickIn(d time.Duration) {
	at := a.net.now + d
	if at >= a.tickAt {
		return
	}
	a.tickAt = at
	a.later(d, func() {
		if a.tickAt == at {
			a.tickAt = never
			a.ticks++
			a.tickIn(max(a.Tick(a.clock()), time.Microsecond))
		}
	})
}

func (a *node) maintain() {
	for more := true; more; {
		var err error
		if more, err = a.pub.Maintain(a.clock()); err != nil {
			a.net.t.Fatal(err)
		}
	}
}

func (a *node) Carry(to wire.MachineID, kind wire.Kind, body []byte) bool {
	n := a.net
	if body = bytes.Clone(body); n.tamper != nil {
		body = n.tamper(a.id, to.Member(), body)
	}
	if body == nil || int(to.Member()) >= len(n.nodes) {
		return true
	}
	b, delay := n.nodes[to.Member()], n.delay
	if !to.IsFirst() {
		b = n.second
	}
	if n.jitter > 0 {
		delay += time.Duration(n.rand.Int64N(int64(n.jitter)))
	}
	if a.uplink > 0 && body[0] >= keeper.FirstMessage {
		a.queueEnds = max(a.queueEnds, n.now) + time.Duration(len(body))*time.Second/time.Duration(a.uplink)
		delay += a.queueEnds - n.now
	}
	b.later(delay, func() {
		if err := b.Receive(b.clock(), a.id.Machine(a.ordinal), body); err != nil {
			if b.errors++; !n.expectErrors {
				n.t.Fatalf("node %d at %v: %v", b.id, n.now, err)
			}
		}
		if n.observe != nil {
			n.observe(b)
		}
	})
	return true
}

// Path never says that a peer is down, which is the hardest case.
func (a *node) Path(to wire.MachineID) wire.Path {
	if a.net.path != nil {
		return a.net.path(a.id.Machine(a.ordinal), to)
	}
	return wire.Path{State: wire.Up}
}

// write stores a record of new words, and returns one of them.
func (a *node) write(words int) (word string) {
	var text []byte
	for range words {
		a.written++
		word = fmt.Sprintf("%dw%d", a.written, a.id)
		text = append(append(text, word...), ' ')
	}
	records := []*record.Record{{ID: word, Shape: geo.Point(1, 1), Text: string(text[:len(text)-1])}}
	done := func() {}
	if !a.dead {
		done = a.pub.Widen(records)
	}
	a.store.Apply(records)
	done()
	return word
}

func (a *node) entry(id wire.NodeID) (e view.Entry) {
	a.view.Read(func(s *view.State) { e = s.Entries[id] })
	return e
}

func (a *node) sees(owner *node) bool {
	e := a.entry(owner.id)
	return e.Fresh(a.clock())
}
