package sim

import (
	"io"
	"slices"
	"time"

	"tidewater/internal/membership/pledge"
)

const maxMembers = 10

// Run plays one seed: an alliance of the given size (or a small one, for zero) starts,
// suffers faults under load, and must then heal. The world's Err says whether it kept its promises.
func Run(seed uint64, members int, log io.Writer) *World { return run(seed, members, log, plain) }

// RunForking is Run with stewards who also sign at the same time.
func RunForking(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, forking)
}

// RunMirrored is Run with mirrors for most founders.
func RunMirrored(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, mirrored)
}

// RunCopying is Run with mirrors for some founders, and with copies and snapshots of witnesses.
func RunCopying(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, copying)
}

// RunCloning is Run with clones, restored copies, a lying witness and double rollbacks.
func RunCloning(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, cloning)
}

// RunMixed is Run with mirrors, clones, forks and old disks together, and with writes that stand still between their steps.
func RunMixed(seed uint64, members int, log io.Writer) *World { return run(seed, members, log, mixed) }

// RunOverPackets is Run with the real links over a network of packets, and with mirrors for some founders.
func RunOverPackets(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, packets)
}

// RunShelved is Run with shelves for one founder, and mirrors for some.
func RunShelved(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, shelved)
}

// RunUnpaired is RunMirrored, RunCopying and RunMixed in turn, with World.Unpaired. It returns the first world that fails, or the last.
func RunUnpaired(seed uint64, members int, log io.Writer) (w *World) {
	for _, kind := range []variant{mirrored, copying, mixed} {
		if w = run(seed, members, log, kind|unpaired); w.Err() != nil {
			break
		}
	}
	return w
}

// RunAfterEvening is one of several kinds, in an alliance of four to eight whose members have first gone off in turn.
// So its faults strike sets of witnesses that have shrunk, and that grow again.
func RunAfterEvening(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, []variant{plain, mirrored, copying, cloning, mixed, forking}[seed%6]|evening)
}

// RunWithOffices is one of the same kinds, in an alliance of four to ten with part-time members. They are first all off for a night.
// Then stewards admit more, and change the marks.
func RunWithOffices(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, []variant{forking, plain, mirrored, forking, cloning, mixed}[seed%6]|night)
}

// RunRestarting is one of the same kinds, in an alliance of three to five whose programs restart while a member is away.
func RunRestarting(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, []variant{plain, mirrored, copying, cloning, mixed, forking}[seed%6]|upgrades)
}

type variant int

const (
	plain variant = iota
	forking
	mirrored
	copying
	cloning
	mixed
	packets
	shelved
	hiding
	following
)

// These may be added to any variant.
const (
	unpaired variant = 1 << (8 + iota)
	evening
	alone
	night
	upgrades
	narrowly
	absence
)

func run(seed uint64, members int, log io.Writer, kind variant) *World {
	goOff := kind&evening != 0
	cutsOff := kind&alone != 0
	offices, restarts := kind&night != 0, kind&upgrades != 0
	followers := newCopyKeepers
	if kind&narrowly != 0 {
		followers = narrowCopyKeepers
	}
	absent := kind&absence != 0
	kind &^= evening | alone | night | upgrades | narrowly | absence
	hides := kind == hiding || kind == following
	var keepers []*copyKeeper
	if kind == following {
		keepers = followers()
	}
	if hides {
		kind = []variant{plain, mirrored, shelved}[seed%3]
	}
	// The kinds that RunUnpaired leaves out play one seed in five that way.
	released := kind&unpaired != 0 || seed%5 == 0 && kind != mirrored && kind != copying && kind != mixed
	kind &^= unpaired
	var maxExcess uint64
	if members == 0 {
		maxExcess = maxSmallExcess
		members = []int{1, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 7, 8, 8, maxMembers}[seed%16]
		switch {
		case goOff:
			members = 4 + int(seed/6%5)
		case offices:
			members = 4 + int(seed/6%7)
		case absent:
			members = 16 + int(seed/4%3)
		case restarts:
			members = []int{3, 3, 3, 4, 5}[seed/6%5]
		}
	}
	w := NewMirrored(seed, members, func(i int) bool {
		return (kind == mirrored || kind == mixed) && i%4 != 3 || (kind == copying || kind == shelved) && i%2 == 0
	})
	w.Unpaired, w.Resumes = released, func(n *Node) bool { return (seed/16+uint64(n.ID))%4 != 3 }
	if offices {
		w.markFounders()
	}
	if restarts {
		w.Resumes = func(*Node) bool { return true }
	}
	if w.Log, w.maxExcess = log, maxExcess; kind == packets {
		w.connect(seed)
	}
	c := newClients(w)
	c.hides, c.keepers = hides, keepers
	f := newFaults(w, c)
	switch kind {
	case forking:
		f.kinds = append(f.kinds, f.fork, f.fork)
	case mirrored:
		f.strikeMirrors()
	case copying:
		f.strikeMirrors()
		f.strikeCopies()
	case cloning:
		f.strikeClones()
	case mixed:
		f.strikeMirrors()
		f.strikeMixed()
	case shelved:
		f.strikeShelves()
		defer w.endRoutines()
	case packets:
		f.strikeInternet()
	}
	if cutsOff {
		f.strikeAlone(kind == cloning || kind == mixed)
	}
	if offices {
		f.kinds = append(f.kinds, f.remark, f.closeOffices)
	}
	if restarts {
		f.kinds = append(f.kinds, f.restartBesideAbsence, f.restartBesideAbsence, f.revertWithMemory)
	}
	if absent {
		f.kinds = append(f.kinds, f.giveNotice)
	}
	if w.chance(0.1) {
		w.Sites = ThreeSites
	}
	usual := pick(w, []pledge.Kind{pledge.Manifest, pledge.Manifest, pledge.Manifest, pledge.Anything})
	for _, n := range w.Nodes {
		n.KeptBytes = pick(w, []int64{0, 1 << 20})
		if n.Setting = usual; w.chance(0.2) {
			n.Setting = pick(w, []pledge.Kind{pledge.Anything, pledge.Manifest})
		}
		for _, machine := range append([]*Node{n}, n.mirrors...) {
			w.after(w.upTo(time.Second), nil, machine.Start)
		}
	}
	if !w.AwaitReady(15 * time.Second) {
		w.violate("a new alliance is not ready")
	}
	for _, n := range w.Nodes {
		if w.chance(0.8) {
			c.write(n)
		}
	}
	// Long enough for witnesses to sync what they have heard.
	w.Advance(syncedWithin)
	if w.settleTraces(); goOff {
		w.prelude(f.goOffInTurn)
	}
	if offices {
		w.prelude(f.passNight)
	}
	if absent {
		w.prelude(f.outlastWitnesses)
	}

	c.eitherMachine = true
	// Faults and clients dwell on a few nodes, so that they meet.
	focus := []*Node{f.victim, pick(w, w.Nodes)}
	node := func() *Node { return pick(w, pick(w, [][]*Node{focus, w.Nodes})) }
	// The windows of the pledge protocol last milliseconds, which chance alone would miss.
	w.onWitness = func(n *Node) {
		if w.chance(0.1 / float64(members)) {
			w.after(w.upTo(5*time.Millisecond), nil, func() { f.meddle(n) })
		}
	}
	for end := w.now + 40*time.Second + w.upTo(50*time.Second); w.now < end && w.violation == nil; {
		switch n := node(); {
		case w.chance(0.06):
			// Often right behind a write, before news of it has spread.
			if w.chance(0.5) {
				c.write(n)
				w.Advance(w.upTo(20 * time.Millisecond))
			}
			f.strike(n)
		case w.chance(0.2):
			c.write(n)
		default:
			planner := pick(w, w.Nodes)
			c.search(planner, n)
			planner.auditPledges()
		}
		for _, k := range keepers {
			if w.chance(0.4) {
				k.poll(pick(w, w.Nodes), pick(w, []int{1, 2, 5, 30}))
			}
		}
		w.Advance(w.upTo(800 * time.Millisecond))
	}
	w.onWitness, c.eitherMachine = nil, false
	withMirrors := kind == mirrored || kind == copying || kind == mixed || kind == shelved
	if f.end(); withMirrors || kind == packets {
		w.Advance(pipeSilence + 2*redialAfter) // a connection that lost a message looks sound until then
	}
	if kind == shelved {
		w.checkShelves(f.victim.shelving)
	}
	if w.checkHealing(c, f); withMirrors && w.violation == nil {
		w.checkMirrors()
	}
	w.checkQuiet()
	w.checkBudget()
	return w
}

// members returns the nodes that have not been removed.
func (w *World) members() []*Node {
	return slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool { return n.removed })
}
