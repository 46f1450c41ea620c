package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// owner is a node with two cores, in virtual time. Its running jobs share the cores equally.
type owner struct {
	*Controller
	queue   *Queue[effort]
	now     time.Duration
	running []*Job[effort]
	tallies [8]tally // by member
	random  *rand.Rand
}

// effort is the CPU time that a job needs, and what its present run has had.
type effort struct{ needs, had time.Duration }

type tally struct {
	answered, priced, lost, restarted int // priced were refused for their bid, and lost in any other way
	longest                           time.Duration
}

const ownerCores = 2

// newOwner returns member 0.
func newOwner() *owner {
	return &owner{Controller: New(0, func() int { return 8 }), queue: NewQueue[effort](0, ownerCores), now: time.Hour, random: rand.New(rand.NewPCG(1, 2))}
}

func (o *owner) bid() Bid { return NewTicket(8, o.random.Float64()).Bid(4) }

func (o *owner) ask(from wire.MachineID, needs time.Duration, bid Bid) {
	if !o.AdmitAsk(o.now, 10*ms, o.queue.Delay(o.now, from), bid) {
		o.tallies[from].priced++
	} else if !o.queue.Push(&Job[effort]{Work: effort{needs: needs}, From: from, Arrived: o.now, Deadline: o.now + 750*ms}) {
		o.tallies[from].lost++
	}
}

// run calls clients once a millisecond for 20 s.
func (o *owner) run(clients func(tick int)) {
	for tick := range 20_000 {
		clients(tick)
		for len(o.running) < Workers(ownerCores) {
			j := o.queue.Pop(o.now)
			if j == nil {
				break
			}
			j.Work.had, o.running = 0, append(o.running, j)
		}
		o.now += ms
		turn := ms * ownerCores / time.Duration(max(len(o.running), ownerCores))
		o.running = slices.DeleteFunc(o.running, func(j *Job[effort]) bool { return o.ends(j, turn) })
	}
}

func (o *owner) ends(j *Job[effort], turn time.Duration) bool {
	t, again := &o.tallies[j.From], false
	switch j.Work.had += turn; {
	case j.Work.had >= j.Work.needs:
		t.answered, t.longest = t.answered+1, max(t.longest, o.now-j.Arrived)
	case !o.queue.Stops(o.now, j):
		return false
	case !j.Yields():
		t.lost++
	default:
		if again = true; j.placed {
			t.restarted++
		}
	}
	o.queue.Done(o.now, j, again)
	return true
}

func TestAMemberThatRepeatsCostlyAsksGetsNobodyElseRefused(t *testing.T) {
	for _, repeats := range []int{20, 40, 60, 100, 400} {
		for _, cost := range []time.Duration{5 * ms, 24 * ms, 100 * ms} {
			o, dearest := newOwner(), Price(0)
			o.run(func(tick int) {
				if tick%250 == 0 {
					for range repeats {
						o.ask(1, cost, 0)
					}
				}
				if tick%510 == 125 {
					o.ask(2, cost, o.bid())
					o.ask(2, ms, o.bid())
				}
				dearest = max(dearest, o.OwnPrice(o.now))
			})
			if sound := o.tallies[2]; sound.answered < 78 || sound.priced+sound.lost+sound.restarted > 0 || dearest > 0 {
				t.Errorf("beside %d repeats of %v, a sound member had %+v, and writes a price of up to %.1f", repeats, cost, sound, dearest)
			}
		}
	}
}

// Each load is twice what the node can do.
func TestAnOverloadIsShedByPriceWhoeverSendsIt(t *testing.T) {
	for name, c := range map[string]struct {
		askers   []wire.MachineID
		isCommon bool
	}{
		"the node itself":  {[]wire.MachineID{0}, true},
		"one busy planner": {[]wire.MachineID{1}, false},
		"two planners":     {[]wire.MachineID{1, 2}, true},
		"all":              {[]wire.MachineID{0, 1, 2, 3, 4, 5, 6, 7}, true},
	} {
		o, pricedFor := newOwner(), time.Duration(0)
		o.run(func(int) {
			if o.ask(c.askers[o.random.IntN(len(c.askers))], 4*ms, o.bid()); o.OwnPrice(o.now) > 0 {
				pricedFor += ms
			}
		})
		var all tally
		for _, got := range o.tallies {
			all = tally{answered: all.answered + got.answered, priced: all.priced + got.priced, lost: all.lost + got.lost, longest: max(all.longest, got.longest)}
		}
		if all.answered < 9900 || all.priced == 0 || all.longest > 375*ms || pricedFor > 10*time.Second != c.isCommon {
			t.Errorf("%s: %+v, with a common price for %v", name, all, pricedFor)
		}
	}
}
