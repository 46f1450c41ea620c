package register

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/replication/rules"
	"tidewater/internal/storage/entry"
)

var (
	seeds     = flag.Int("seeds", 150, "how many seeds TestSeeds runs")
	firstSeed = flag.Uint64("seed", 1, "the first of them")
	trace     = flag.Bool("story", false, "print the faults, and each change of state")
)

// TestSeeds has clients write and search at every process while machines, witnesses, disks and the network fail, as far as
// the register promises to bear. Once all is mended, the first machine must lead again, and both must hold every entry.
func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, int(seed%6)+1, 3*int(seed/6%3))
			w.serve()
			w.mustRecover()
			s := &storm{world: w, bears: budget(w.rand.IntN(int(budgets))), until: w.now + time.Minute}
			w.loss, w.straggle = []float64{0, 0, 0.02, 0.2}[w.rand.IntN(4)], []float64{0, 0.002, 0.03}[w.rand.IntN(3)]
			s.begin()
			w.run(time.Minute)
			s.mend()
			w.mustRecover()
		})
	}
}

// serve has clients write and search from now on.
func (w *world) serve() {
	if h := w.hosts[w.rand.IntN(len(w.hosts))]; h.Machine != nil && w.now >= h.pausedTo {
		if h.search(rules.SearchTime >> (4 * w.rand.IntN(3))); w.rand.IntN(2) == 0 {
			_ = h.write(1)
		}
	}
	w.after(w.under(300*time.Millisecond), w.serve)
}

func (w *world) mustRecover() {
	w.t.Helper()
	first, second, acked := w.linked[0], w.linked[1], w.acked
	if !w.until(40*time.Second, func() bool {
		s := first.Status()
		abstains := func(v *witness) bool { return !v.lies && slices.Contains(w.want.Witnesses, v.key) && !v.led }
		return s.State == Leading && s.Settled == w.want.Number && w.acked > acked+3 && int(s.Floor) == len(w.seen) &&
			int(second.mark.Shown) == len(w.seen) && second.Status().Leased(w.clock()) && !slices.ContainsFunc(w.witnesses, abstains)
	}) {
		w.failf("no recovery, with %d entries shown:\n%+v\n%+v", len(w.seen), first.Status(), second.Status())
	}
}

// budget is the one fault, of those that count against each other, that a storm may bring. Six witnesses bear one more.
type budget uint8

const (
	oldWitness budget = iota
	oldFirst
	clonedFirst
	liar
	budgets
)

type storm struct {
	*world
	bears  budget
	until  time.Duration
	faults []func()
	gap    time.Duration
}

// begin draws some of the kinds of fault, so that those meet more often.
func (s *storm) begin() {
	s.faults = []func(){s.cutSome, s.goBack}
	for _, fault := range []func(){s.crash, s.pause, s.failDisk, s.relink, s.relink, s.restartWitness, s.cutSome, s.goBack, s.cloneSecond, s.oldSecond, s.change} {
		if s.rand.IntN(2) == 0 {
			s.faults = append(s.faults, fault)
		}
	}
	if s.bears == liar && len(s.want.Witnesses) < 6 {
		s.bears = oldWitness
	}
	s.witnesses[0].lies, s.gap = s.bears == liar, time.Second<<s.rand.IntN(4)
	s.strike()
}

func (s *storm) strike() {
	if s.now < s.until {
		s.faults[s.rand.IntN(len(s.faults))]()
		s.after(s.under(s.gap), s.strike)
	}
}

func (s *storm) anyHost() *host       { return s.hosts[s.rand.IntN(len(s.hosts))] }
func (s *storm) anyWitness() *witness { return s.witnesses[s.rand.IntN(len(s.witnesses))] }
func (s *storm) aWhile() time.Duration {
	return s.under(200 * time.Millisecond << (3 * s.rand.IntN(3)))
}

func (s *storm) crash() { s.stop(s.anyHost()) }

func (s *storm) stop(h *host) {
	s.logf("%s crashes", h.name)
	h.Machine = nil
	s.after(s.aWhile(), func() {
		if h.Machine == nil && slices.Contains(s.hosts, h) {
			h.start()
		}
	})
}

func (s *storm) pause() {
	h := s.anyHost()
	h.pausedTo = max(h.pausedTo, s.now+s.aWhile())
	s.logf("%s pauses until %v", h.name, h.pausedTo)
}

func (s *storm) failDisk() {
	h := s.anyHost()
	s.logf("the disk of %s fails", h.name)
	h.failing = true
	s.after(s.aWhile(), func() { h.failing = false })
}

func (s *storm) relink() {
	if a, b := s.anyHost(), s.anyHost(); a.machine < b.machine {
		s.logf("%s and %s are linked", a.name, b.name)
		s.link(a, b)
	} else {
		s.logf("the link ends")
		s.link(nil, nil)
	}
}

// cutSome gives each host some of the witnesses to reach.
func (s *storm) cutSome() {
	clear(s.cut)
	for _, h := range s.hosts {
		for _, i := range s.rand.Perm(len(s.witnesses))[:s.rand.IntN(len(s.witnesses)+1)*s.rand.IntN(2)] {
			s.logf("%s is cut off from witness %d", h.name, i)
			if v := s.witnesses[i]; s.rand.IntN(8) == 0 {
				s.cut[[2]any{v, h}] = true
			} else {
				s.isolate(h, v)
			}
		}
	}
}

func (s *storm) restartWitness() { s.stopWitness(s.anyWitness()) }

func (s *storm) stopWitness(v *witness) {
	s.logf("witness %d stops", v.key[0]-1)
	v.old, v.Ward, v.healedAt = v.isOld(), nil, never
	s.after(s.aWhile(), func() {
		if v.Ward == nil {
			v.start()
		}
	})
}

func (v *witness) isOld() bool { return v.old && v.world.now < v.healedAt+rules.ReplyTime }

// goBack brings the fault of the storm's budget.
func (s *storm) goBack() {
	switch v, old := s.anyWitness(), slices.DeleteFunc(slices.Clone(s.witnesses), func(v *witness) bool { return !v.isOld() && !v.lies }); {
	case s.bears == oldFirst:
		s.rollBack(s.hosts[0])
	case s.bears == clonedFirst:
		s.clone(s.hosts[0])
	case s.rand.IntN(3) == 0:
		v.backup = v.updates
	case len(old) == 0 || len(old) == 1 && len(s.want.Witnesses) == 6:
		s.stopWitness(v)
		s.logf("and goes back")
		v.updates, v.old = v.backup, true
	}
}

func (s *storm) oldSecond() {
	if s.bears != oldFirst {
		s.rollBack(s.hosts[1])
	}
}

// rollBack takes a machine's folder back, unless there is a clone, which may be alone in having the entries below the floor.
func (s *storm) rollBack(h *host) {
	if s.rand.IntN(3) == 0 {
		h.backup = h.durable
	} else if len(s.hosts) == 2 {
		s.stop(h)
		s.logf("and goes back")
		h.durable = h.backup
	}
}

func (s *storm) cloneSecond() {
	if s.bears != oldFirst {
		s.clone(s.hosts[1])
	}
}

func (s *storm) clone(h *host) {
	if !slices.ContainsFunc(s.hosts[2:], func(other *host) bool { return other.machine == h.machine }) {
		s.logf("%s is a clone", s.addHost(h.machine, h.durable).name)
		s.hosts[0].instruct()
	}
}

// mend ends every fault, and keeps the folder of each machine that has shown most.
func (s *storm) mend() {
	s.logf("all is mended")
	clear(s.cut)
	s.loss, s.straggle = 0, 0
	kept := []*host{s.hosts[0], s.hosts[1]}
	for _, h := range s.hosts {
		if h.failing = false; h.reach(s.seen) > kept[h.machine].reach(s.seen) {
			kept[h.machine] = h
		}
	}
	for _, h := range s.hosts {
		if !slices.Contains(kept, h) {
			h.Machine = nil
		} else if h.Machine == nil {
			h.start()
		}
	}
	for _, v := range s.witnesses {
		if v.Ward == nil {
			v.start()
		}
	}
	s.hosts = kept
	s.link(kept[0], kept[1])
}

// reach returns how much of a log the folder has.
func (h *host) reach(log []entry.Entry) int {
	for !h.durable.holds(log) {
		log = log[:len(log)-1]
	}
	return len(log)
}

// change wants other witnesses, once the last change has ended.
func (s *storm) change() {
	if first := s.hosts[0]; first.Machine == nil || first.Status().Settled != s.want.Number {
		return
	}
	next := s.want
	next.Number, next.Witnesses = next.Number+1, nil
	for _, i := range s.rand.Perm(len(s.witnesses))[:len(s.want.Witnesses)] {
		next.Witnesses = append(next.Witnesses, s.witnesses[i].key)
		s.logf("witness %d is wanted", i)
	}
	s.before, s.want = s.want, next
	for _, h := range s.hosts {
		h.instruct()
	}
}
