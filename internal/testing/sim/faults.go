package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
)

// faults strikes at random. Each fault undoes itself after a while, unless calm comes first.
type faults struct {
	*World
	clients *clients
	kinds   []func(*Node)
	copies  map[*Node][]Disk
	// current holds the disk that a rollback took away, and how many writes the node had then.
	current map[*Node]takenDisk
	// victim is the node whose whole machine is rolled back, or that lies. Only rollBackTwo takes back another.
	victim *Node
	// spoilt is the node whose disk, or whose mirror's, has been old since spoiltAt, or nil.
	spoilt   *Node
	spoiltAt time.Duration
	calm     bool
}

type takenDisk struct {
	Disk
	writes int
}

// newFaults draws a subset of the kinds of fault, so that each gets runs that it dominates.
func newFaults(w *World, c *clients) *faults {
	f := &faults{World: w, clients: c, copies: map[*Node][]Disk{}, current: map[*Node]takenDisk{}, victim: pick(w, w.Nodes)}
	f.draw(
		f.kill, f.crash, f.crashMidway, f.restartAll, f.pause, f.isolate, f.partition, f.storm,
		f.slowGossip, f.skew, f.failDisk, f.rollBack, f.rollBackMachine, f.join, f.leave, f.reset, f.reconfigure,
		f.widenAndVanish, f.joinUnseen,
	)
	return f
}

// draw makes the run's kinds of fault some of these.
func (f *faults) draw(all ...func(*Node)) {
	f.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	f.kinds = all[:2+f.rng.IntN(len(all)/2)]
}

// either turns a fault on a node, or on one of its mirrors.
func (f *faults) either(fault func(*Node)) func(*Node) {
	return func(n *Node) { fault(pick(f.World, append([]*Node{n}, n.mirrors...))) }
}

func (f *faults) strike(n *Node) {
	if other := pick(f.World, f.Machines()); f.chance(0.5) {
		f.copies[other] = append(f.copies[other], other.Copy())
	}
	pick(f.World, f.kinds)(n)
}

// maxMeddledRosters ends a chain reaction: each step makes witness messages, and those make more steps.
const maxMeddledRosters = 64

// meddle writes or strikes in the middle of whatever n is doing.
func (f *faults) meddle(n *Node) {
	switch {
	case f.calm || f.alliance.Roster.Number > maxMeddledRosters:
	case f.maxExcess > 0 && f.scheduled > f.maxExcess:
		// Leaps breed likewise. Stopping them lets the run end and be judged, in place of being taken for a storm.
	case f.chance(0.8):
		f.clients.leap(n)
	default:
		f.strike(cmp.Or(n.original, n))
	}
}

// later undoes a fault after a moment, within a lease, or after one.
func (f *faults) later(undo func()) {
	f.after(f.upTo(pick(f.World, []time.Duration{time.Second, 20 * time.Second, 90 * time.Second})), nil, func() {
		if !f.calm {
			undo()
		}
	})
}

func (f *faults) kill(n *Node)  { n.Kill(); f.later(n.Start) }
func (f *faults) crash(n *Node) { n.Crash(); f.later(n.Start) }
func (f *faults) pause(n *Node) { n.Pause(); f.later(n.Resume) }
func (f *faults) skew(n *Node) {
	n.Skew = f.upTo(10*time.Minute) - 5*time.Minute
	f.logf("the clock of %s is wrong by %v", n.Archive, n.Skew)
	f.leastSkew, f.mostSkew = min(f.leastSkew, n.Skew), max(f.mostSkew, n.Skew)
	f.later(func() {
		n.Skew = 0
		f.logf("the clock of %s is right", n.Archive)
	})
}
func (f *faults) failDisk(n *Node) {
	n.FailDisk(pick(f.World, []float64{0.1, 1}))
	f.later(func() { n.FailDisk(0) })
}

// reconfigure restarts a node with another setting. One that plays an earlier release is upgraded after a while.
func (f *faults) reconfigure(n *Node) {
	n.Setting = pick(f.World, []pledge.Kind{pledge.Anything, pledge.RetiredArea, pledge.RetiredSealed, pledge.Manifest})
	n.Sealed = n.Setting == pledge.Manifest && f.chance(0.3)
	if f.kill(n); n.Setting.Retired() {
		f.after(f.upTo(time.Minute), nil, func() {
			if !f.calm && n.Setting.Retired() {
				n.Setting = pledge.Manifest
				f.kill(n)
			}
		})
	}
}

func (f *faults) crashMidway(n *Node) {
	if n.process != nil {
		n.CrashWithin(1+f.rng.IntN(30), func() { f.later(n.Start) })
	}
}

func (f *faults) restartAll(*Node) {
	for _, n := range f.Machines() {
		pick(f.World, []func(){n.Kill, n.Crash})()
		f.after(f.upTo(3*time.Second), nil, n.Start)
	}
}

func (f *faults) isolate(n *Node) { f.split([]*Node{n}) }

func (f *faults) partition(*Node) { f.split(f.some(0.5)) }

func (f *faults) some(share float64) []*Node {
	return slices.DeleteFunc(f.Machines(), func(*Node) bool { return !f.chance(share) })
}

func (f *faults) outside(side []*Node) []*Node {
	return slices.DeleteFunc(f.Machines(), func(n *Node) bool { return slices.Contains(side, n) })
}

// widenAndVanish lets only some witnesses hear of a wider manifest, and nobody else.
// Then another node, which may be one of those, forgets.
func (f *faults) widenAndVanish(n *Node) {
	before := f.victim.Copy()
	f.Cut([]*Node{n}, f.some(0.4))
	f.clients.leap(n)
	f.after(f.upTo(25*time.Millisecond), nil, func() {
		if f.calm {
			return
		}
		f.Cut([]*Node{n}, f.Nodes)
		if f.chance(0.5) {
			f.restore(f.victim, before, true)
		}
	})
	f.after(30*time.Second+f.upTo(time.Minute), nil, f.Heal)
}

// joinUnseen admits a crowd on the far side of a partition.
func (f *faults) joinUnseen(via *Node) {
	side, known := append(f.some(0.2), via), len(f.Nodes)
	for range min(1+f.rng.IntN(known+1), maxMembers+4-known) {
		side = append(side, f.Admit(via))
	}
	rest := f.outside(side)
	f.Cut(side, rest)
	f.Cut(rest, side)
	for _, n := range f.Nodes[known:] {
		n.Start()
	}
	f.after(30*time.Second+f.upTo(time.Minute), nil, f.Heal)
}

func (f *faults) split(side []*Node) {
	rest := f.outside(side)
	way := f.rng.IntN(4)
	if way != 0 {
		f.Cut(side, rest)
	}
	if way != 1 {
		f.Cut(rest, side)
	}
	f.later(f.Heal)
}

func (f *faults) storm(*Node) {
	f.Weather = Weather{
		Delay: f.upTo(100 * time.Millisecond), Jitter: f.upTo(300 * time.Millisecond),
		Loss: f.rng.Float64() / 3, Stray: f.rng.Float64() / 10,
	}
	f.logf("weather %+v", f.Weather)
	f.later(func() { f.Weather = Calm })
}

func (f *faults) slowGossip(*Node) {
	f.Weather.GossipDelay = f.upTo(40 * time.Second)
	f.logf("weather %+v", f.Weather)
	f.later(func() { f.Weather.GossipDelay = 0 })
}

func (f *faults) rollBack(n *Node)      { f.restore(n, f.anyCopy(n), false) }
func (f *faults) rollBackMachine(*Node) { f.restore(f.victim, f.anyCopy(f.victim), true) }

func (f *faults) anyCopy(n *Node) Disk { return pick(f.World, append(f.copies[n], EmptyDisk())) }

func (f *faults) restore(n *Node, d Disk, whole bool) {
	n.Kill()
	if _, taken := f.current[n]; !taken {
		f.current[n] = takenDisk{n.Copy(), len(n.writes)}
	}
	n.Restore(d, whole)
	f.later(func() {
		n.Start()
		f.later(func() { f.attend(n) })
	})
}

// attend does what a node's message tells its operator to do.
func (f *faults) attend(n *Node) {
	if f.settleDivergence(n); n.process == nil {
		return
	}
	problem := n.process.Witness.Status().Problem
	taken, ok := f.current[n]
	switch lost := strings.Contains(problem, "accept-loss"); {
	case lost && n.process.Register.Status().State == register.Behind && n.Mirror != nil && !n.bothWentBack(): // it must refill by itself
		return
	case lost && !n.behind() && !n.lacksNote() && !n.lacksLapse() && !n.lacksClosing():
		f.violate("%s reports a loss that never happened: %s", n.Archive, problem)
	case lost && ok && taken.writes == len(n.writes) && f.chance(0.5):
		n.Restore(taken.Disk, false)
	case lost:
		n.endTwin()
		n.AcceptLoss()
	case strings.Contains(problem, "nobody can confirm"):
		f.vouchIfTrue(n, problem)
		return
	case strings.Contains(problem, "newer process"):
		if n.endTwin(); !n.rolledBack && !n.rivalled() {
			f.violate("%s is fenced with no rival", n.Archive)
		}
		n.Kill()
	default:
		return
	}
	delete(f.current, n)
	n.Start()
}

// vouchIfTrue plays an operator who knows what the node has acknowledged, and so accepts a loss if there is one.
func (f *faults) vouchIfTrue(n *Node, problem string) {
	switch n.endTwin(); {
	case !n.rolledBack && len(f.members()) == len(f.Nodes) && !n.process.missedReset():
		f.violate("%s needs its operator, though its machine was never rolled back, no member removed and no reset missed: %s", n.Archive, problem)
	case !slices.ContainsFunc(n.writes, n.lacks):
		n.Vouch()
	case n.Mirror == nil || n.bothWentBack() || slices.ContainsFunc(n.writes, n.lostWithWitnesses):
		n.AcceptLoss()
		delete(f.current, n)
		n.Start()
	}
}

func (f *faults) join(via *Node) {
	for range 1 + f.rng.IntN(3) {
		if len(f.Nodes) < maxMembers || f.chance(0.1) {
			f.later(f.Admit(via).Start)
		}
	}
}

func (f *faults) leave(n *Node) {
	if via := pick(f.World, f.Nodes); !n.removed && via != n && !via.removed {
		f.Remove(n, via)
	}
}

func (f *faults) reset(n *Node) {
	if !n.removed {
		f.Reset(n, pick(f.World, f.Nodes))
	}
}

// end undoes every fault that a machine's owner could.
func (f *faults) end() {
	f.calm, f.Weather = true, Calm
	f.Heal()
	f.unchoke()
	f.endShelfFaults()
	for _, n := range f.Machines() {
		if n.Skew = 0; n.twin != nil {
			n.twin.Kill()
		}
		if n.removed || n.process != nil && (n.process.diskHurt || n.process.leaving) {
			n.Kill()
		}
		n.disk.setHook(nil)
		if !n.removed {
			n.Start()
			n.Resume()
		}
	}
}
