package sim

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
	"tidewater/internal/testing/simlink"
)

// Node is one archive's machine.
type Node struct {
	ID      wire.NodeID
	Archive string
	// Setting, Sealed, Region, Mirror, KeptBytes and Memory take effect at the next Start.
	Mirror    *Node
	Setting   pledge.Kind // a retired kind plays a node of release 0.3.0 that is sent no record which its pledge allows
	Sealed    bool
	Region    string
	KeptBytes int64
	Memory    int64
	// HomeLease does too. Physical says that its machine can show a reboot from a clone.
	HomeLease time.Duration
	Physical  bool
	// Skew is how wrong the wall clock is. It may change at any moment.
	Skew time.Duration
	// Machine, if set, makes work take time. AskCost is what the store then takes for one ask.
	Machine *Machine
	AskCost time.Duration

	world     *World
	seed      []byte // the roster file in its folder
	disk      Disk
	process   *process // nil while stopped
	starting  *process // carries the events of its program, before that
	mirrors   []*Node  // all that it has had
	of        *Node    // whose mirror this is, if it is one; key is then its own
	key       ed25519.PrivateKey
	stoppedAt time.Duration
	host      int // counts its moves to another machine
	names     int // counts its changes of host name
	boots     int // counts its losses of power
	board     int // counts its moves to a clone of its machine
	memory    memory
	removed   bool
	pledged   []*Node // its witnesses, when it last answered
	// twin is a second process with this key. Its original is this node, and deceived the owner that it lies to, if any.
	twin, original, deceived *Node
	loyal                    []*Node   // the members that reach this twin in place of the original
	sharesMirror             bool      // the mirror hears this twin and the original, whichever side it is on
	shelving                 *shelving // nil unless its archive has shelves
	ledger

	jam jam
}

func (n *Node) String() string { return n.Archive }

// process is one run of a node's program.
type process struct {
	*core.Member // nil in a mirror, and while restoring
	mirror       *core.Mirror
	role         core.Role
	program      *program // nil in a mirror
	pipes        []*pipe
	calls        []*shelfCall     // at a shelf, those that it has yet to answer
	sockets      *simlink.Sockets // nil unless the world has an internet
	workload
	pledging pledging
	lag      ratelimit.Mean // of messages
	node     *Node
	chain    *roster.Chain
	started  time.Duration
	dead     bool
	paused   bool
	leaving  bool // see Leave
	muted    bool // all of its gossip is lost
	unheard  bool // all that it sends of its writes to its witnesses is lost
	// resumedAt is when its last pause ended, and backlog what waits for the current one to.
	resumedAt time.Duration
	backlog   []func()

	due          [core.Tasks]time.Duration // of each task's next run
	diskHurt     bool                      // its disk has failed it, so errors are expected
	diskFailures []time.Duration           // when
	setting      pledge.Kind               // at its start
	vouched      bool                      // by the operator
	aged         []*Node                   // the members that got an earlier disk during its check
	answered     bool                      // its disk has been audited as current
	answeredAt   time.Duration
	mirrorAwayAt time.Duration      // when its link to the mirror was last broken, or never while it is
	alone        bool               // it was the only member then, and no other has changed its status or its pledge since
	reached      bool               // a member that its roster lacks has got through to it
	stance       register.Stance    // as last logged
	tick         uint64             // the incarnation that the clock gave at its start
	foundPledges [2]*pledge.Pledge  // the committed and the pending one on its disk then
	versions     []manifest.Version // the highest that its view has shown, by ID

	resets
}

// firstTick is the second from which incarnations count the clock's ticks of 4 s.
const firstTick = 1767225600

// taskDelay is the most that a woken task waits for its goroutine.
const taskDelay = 2 * time.Millisecond

// Start runs the node or mirror, unless it is running.
func (n *Node) Start() {
	switch {
	case n.process != nil || n.starting != nil:
	case n.of != nil:
		n.startMirror()
	default:
		n.newProgram().start()
	}
}

func (n *Node) newProcess() *process {
	return &process{node: n, started: n.world.now, setting: n.Setting, lag: ratelimit.Mean{Memory: lagMemory}}
}

func (p *process) config(key ed25519.PrivateKey) core.Config {
	n := p.node
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], n.world.rng.Uint64())
	net, lag := p.network()
	return core.Config{
		Key: key, Chain: p.chain, Place: n.place(), Machine: witness.MachineOf(n.machineName()), System: witness.SystemOf(fmt.Sprint(n.host)),
		HomeLease: n.HomeLease, Hardware: n.hardware(),
		Home: n.disk.home, Data: n.disk.data, Runtime: n.runtime(),
		Net: net, Clock: p.clock, Entropy: rand.NewChaCha8(seed), Pledge: n.Setting, Sealed: n.Sealed, Region: n.Region, KeptBytes: n.KeptBytes, Memory: n.Memory, Cores: 1,
		Lag: func() time.Duration { return max(lag(), n.world.Weather.Lag) }, Wake: p.wake, Changed: p.changed, RosterChanged: p.leave, Failed: p.failed,
		BadReply: func(archive string, fault error) { n.world.violate("%s blames %s: %v", n.Archive, archive, fault) },
		Restart:  p.restart, Mirror: n.Mirror.public(), Log: n.logger(),
		Stop: p.stop, Shelves: p.shelfHost(),
	}
}

// open opens the node's member, in a new process of a program.
func (n *Node) open(g *program) (_ io.Closer, err error) {
	w := n.world
	w.logf("%s starts, pledging %v", n.Archive, n.Setting)
	p := n.newProcess()
	if p.chain, err = roster.OpenChain(n.disk.home, n.seed); err == nil {
		p.Member, err = core.Open(p.config(w.alliance.Keys[n.ID]))
	}
	if p.program, p.dead = g, err != nil || g.carrier.dead; p.dead {
		return nil, cmp.Or(err, ErrNoReply)
	}
	n.process, n.roamed = p, n.roamed || n.Setting == pledge.Anything
	if p.role = p.Member; p.Leader != nil {
		p.dial(n.Mirror, &p.Leader.Port, 0)
	}
	p.tick = uint64(p.clock().Wall/1e6-firstTick)/4 + 1
	p.foundPledges[0], p.foundPledges[1] = p.Witness.Pledges()
	p.Gossip.SetVerifier(w.verify)
	if id := int(p.Self.ID); id%3 != 0 { // the others sign in the long form, unless the alliance is large
		p.Publisher.UseKey(manifesttest.RSAKey(id))
	}
	p.listen()
	n.auditSaved()
	for task := range core.Tasks {
		if task < core.Mirroring || task > core.Showing { // the first connection wakes the one, and the register its own
			p.wake(task)
		}
	}
	if p.Store.Clock() != 0 { // a real node runs every task at its start, and this one may find the archive's clock ahead
		p.wake(core.Lapsing)
	}
	return p.Member, nil
}

// Kill ends the process at once. What it wrote stays, synced or not.
func (n *Node) Kill() {
	p, w := n.process, n.world
	if n.stopStarting(); p == nil {
		n.disk.setHook(nil)
		return
	}
	w.logf("%s is killed", n.Archive)
	if p.traceAll(); p.diskHurt {
		w.loseUnsaved(p)
	}
	n.disk.setHook(nil)
	p.dead, n.process, n.stoppedAt = true, nil, w.now
	if p.hangUp(); p.sockets != nil {
		p.sockets.Exit()
		return
	}
	for _, peer := range w.Nodes {
		if other := peer.process; other != nil {
			w.after(w.Weather.Delay, other, func() {
				if id, ok := n.machineIn(other.chain.Current()); ok || !w.forked && n.of == nil {
					other.LinkDown(id)
				}
			})
		}
	}
}

// Stop ends the process cleanly.
func (n *Node) Stop() {
	if err := n.process.close(nil); err != nil {
		n.process.failed(err)
	}
	n.Kill()
}

// Leave is Stop as the program does it at a signal: it first runs on, for as long as it says that it is finishing.
func (n *Node) Leave() {
	const patience, poll = 10 * time.Second, 100 * time.Millisecond
	p, w, began := n.process, n.world, n.world.now
	if p == nil || p.Member == nil {
		return
	}
	w.logf("%s is told to stop", n.Archive)
	p.leaving = true
	var step func()
	step = func() {
		if p.Finishing() && w.now < began+patience {
			w.after(poll, p, step)
		} else if !p.dead {
			p.node.Stop()
		}
	}
	w.after(0, p, step)
}

// Pause freezes the process. Its clocks run on, and messages pile up for it.
func (n *Node) Pause() {
	if n.process != nil {
		n.world.logf("%s pauses", n.Archive)
		n.process.paused = true
	}
}

// Resume ends a pause.
func (n *Node) Resume() {
	p, w := n.process, n.world
	if p == nil || !p.paused {
		return
	}
	w.logf("%s resumes", n.Archive)
	for _, do := range p.backlog {
		w.after(0, p, do)
	}
	p.paused, p.resumedAt, p.backlog = false, w.now, nil
}

// Running reports whether the node can take a client's request.
func (n *Node) Running() bool { return n.process != nil && !n.process.paused }

// Ready reports whether the node says that it is ready, and takes writes.
func (n *Node) Ready() bool {
	return n.Running() && n.process.Witness.Status().Writes && n.process.Ready() == nil
}

func (p *process) clock() clock.Instant {
	now := p.node.world.now + p.spent
	return clock.Instant{Wall: epoch + (now + p.node.Skew).Microseconds(), Mono: now - p.started}
}

func (p *process) wake(task core.Task) { p.schedule(task, p.node.world.upTo(taskDelay)) }

// schedule runs a task after d, unless it is due sooner.
func (p *process) schedule(task core.Task, d time.Duration) {
	w := p.node.world
	at := w.now + max(d, time.Microsecond)
	if p.due[task] != 0 && p.due[task] <= at {
		return
	}
	p.due[task] = at
	w.after(at-w.now, p, func() {
		if p.due[task] != at {
			return
		}
		p.giveWay(func() {
			p.due[task] = 0
			if next := p.runTask(task); next < core.Idle {
				p.schedule(task, next)
			}
			if task == core.Witnessing && !p.dead && p.Member != nil {
				p.auditWitnesses()
			}
		})
	})
}

func (p *process) changed() {
	if p.logRegister(); p.dead || p.Member == nil {
		return
	}
	p.mirrorChanged()
	p.watchResets()
	p.noteClosing()
	w, status := p.node.world, p.Witness.Status()
	if w.logf("%s: %+v", p.node.Archive, status); status.Answers && p.node.original == nil {
		p.node.pledged = p.witnesses()
	}
	// An accepted loss takes effect before the node answers, and again whenever a snapshot brings the command back.
	if n := p.node; n.disk.accepting && status.Loss.Accepted && n.notedAt < p.started {
		n.notedAt, n.disk.notedAt = w.now, w.now
	}
	if status.Answers && !p.answered && (!status.Paired || p.Register.Status().Answers) {
		p.answered, p.answeredAt = true, w.now
		p.node.auditCurrent(status.Incarnation)
	}
	if n := p.node; !p.answered && status.Notice != "" { // a pledge that it has found at its witnesses is replaced before it answers
		n.orphaned = n.orphaned || p.orphans()
	}
	if n := p.node; p.alone && status.Answers && len(p.chain.Current().Members) > 1 { // this is its first check by others, as at a start
		p.alone, n.orphaned = false, n.orphaned || p.orphans()
	}
}

// failed takes an error that a sound disk and sound peers never cause.
func (p *process) failed(err error) {
	if errors.Is(err, shelf.ErrUnavailable) {
		return
	}
	if !p.diskHurt && !p.dead {
		p.node.world.violate("%s failed: %v", p.node.Archive, err)
	}
}
