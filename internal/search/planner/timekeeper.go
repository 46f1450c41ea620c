package planner

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

const (
	// promisedAge is the most by which an answer may lag behind the writes.
	promisedAge = manifest.Lease + time.Second
	// maxDateCalls is how many machines one search asks for the date, and of how many it chooses the nearest.
	maxDateCalls = 8
)

// timekeeper proves that the beats on which a search rests are young. A hypervisor can stop all of a machine's clocks, so that takes
// a date which another machine has given during the search. Any reply has one. If none comes, the timekeeper asks for the date alone.
// It runs beside the stages. Its zero value has nothing to prove.
type timekeeper struct {
	calls *calls
	// distant says that only a machine at another address counts for the members elsewhere, since one of those has a live beat.
	distant bool
	askAt   time.Duration
	asked   []wire.MachineID
	open    int
}

// unproved has the latest times of day, in microseconds, at which a search may have begun, if its verdicts are to stand: those on the members
// on this machine, and those on the others. Each is zero once it is proved. Members on one machine stand still together, so any date does for them.
type unproved struct{ beside, apart int64 }

// begin follows the eliminator.
func (k *timekeeper) begin(cs *calls, state *view.State) {
	j := cs.job
	if cs.plan.oldest == 0 || cs.plan.closed || len(j.roster.Members) == 1 {
		return
	}
	*k = timekeeper{calls: cs, askAt: j.start.Mono + j.Deadline/4}
	for i := 0; i < len(state.Entries) && !k.distant; i++ {
		e := &state.Entries[i]
		k.distant = e.Fresh(j.start) && j.roster.Apart(cs.cfg.Self, e.Manifest.Owner.Machine(e.Manifest.Machine))
	}
	apart, beside := state.Dates(j.start)
	if beside != apart && !slices.ContainsFunc(state.Entries, func(e view.Entry) bool { return e.Beside && e.Fresh(j.start) }) {
		beside = apart // no beat rests on it
	}
	spare := (promisedAge - cs.plan.oldest).Microseconds()
	cs.plan.unproved = unproved{beside + spare, apart + spare}
}

func (k *timekeeper) proved() bool { return k.calls == nil || k.calls.plan.unproved == unproved{} }

// counts reports whether a machine's date can prove the verdicts on members elsewhere.
func (k *timekeeper) counts(id wire.MachineID) bool {
	return !k.distant || k.calls.job.roster.Apart(k.calls.cfg.Self, id)
}

// hear takes the reply to any call.
func (k *timekeeper) hear(c *call, reply *ask.Reply) {
	if k.proved() || c.to == k.calls.cfg.Self {
		return
	}
	u, started := &k.calls.plan.unproved, reply.Date-(c.sent-k.calls.job.start.Mono).Microseconds()
	if started < u.beside {
		u.beside = 0
	}
	if started < u.apart && k.counts(c.to) {
		u.apart = 0
	}
}

// step is as for a stage. Last says that the search waits for nothing else.
func (k *timekeeper) step(now time.Duration, last bool) (next time.Duration, done bool) {
	if k.proved() {
		return never, true
	}
	if !last && now < k.askAt {
		return k.askAt, false
	}
	ends := k.calls.job.schedule(now).Ends
	if now >= ends {
		return never, true
	}
	if k.open == 0 || now >= k.askAt {
		k.askAt = never
		for range min(len(k.asked)+1, maxDateCalls-len(k.asked)) {
			if to, ok := k.next(now); ok {
				k.asked, k.open = append(k.asked, to), k.open+1
				c := k.calls.call(now, to, 0, false, ask.Request{Op: ask.OpDate})
				k.askAt = min(k.askAt, now+c.path.RTT+reviveWait+2*k.calls.job.lag)
			}
		}
	}
	return min(k.askAt, ends), k.open == 0
}

// next returns whom to ask. One date from elsewhere usually proves all, so this machine's members get only every other turn.
func (k *timekeeper) next(now time.Duration) (to wire.MachineID, ok bool) {
	u := k.calls.plan.unproved
	here := func(id wire.MachineID) bool { return !k.calls.job.roster.Apart(k.calls.cfg.Self, id) }
	if u.beside != 0 && (u.apart == 0 || len(k.asked)%2 == 1) {
		to, ok = k.choose(now, here)
	}
	if !ok {
		to, ok = k.choose(now, k.counts)
	}
	return to, ok
}

// choose returns a near machine that is wanted and seems to run, or else any that is wanted. Each search starts at another member,
// and each of its calls in another part of the roster, since neighbours there often fall silent together.
func (k *timekeeper) choose(now time.Duration, wanted func(wire.MachineID) bool) (best wire.MachineID, ok bool) {
	members, least, running := k.calls.job.roster.Members, never, 0
	first := k.calls.serial + uint64(len(k.asked)*len(members)/maxDateCalls)
	for i := 0; i < len(members) && running < maxDateCalls; i++ {
		for _, m := range members[(first+uint64(i))%uint64(len(members))].Machines {
			if slices.Contains(k.asked, m.ID) || m.ID == k.calls.cfg.Self || !wanted(m.ID) {
				continue
			}
			r := k.calls.routeTo(m.ID)
			wait := r.delay(now)
			switch {
			case r.doubtful(now):
				wait += ask.MaxDeadline * time.Duration(2+one(r.State == wire.Down))
			case r.State != wire.Up:
				wait += ask.MaxDeadline
			default:
				running++
			}
			if wait < least {
				best, least = m.ID, wait
			}
		}
	}
	return best, least != never
}

func (k *timekeeper) onReply(int, *ask.Reply) error  { k.open--; return nil }
func (k *timekeeper) onFailure(int, coverage.Reason) { k.open-- }
func (k *timekeeper) wants(int) bool                 { return !k.proved() }

// retract takes back what a search has concluded from beats whose age was not proved.
func (el *eliminator) retract() {
	p := el.plan
	besideStands, apartStands := p.unproved.beside == 0, p.unproved.apart == 0
	stands := func(id wire.NodeID) bool {
		if m, ok := el.roster.ByID(id); ok && el.roster.Beside(el.cfg.Self, m) {
			return besideStands
		}
		return apartStands || id.FirstMachine() == el.cfg.Self
	}
	p.confirmed -= p.confirmedBeside*one(!besideStands) + p.confirmedApart*one(!apartStands)
	p.disputed = p.disputed || !besideStands && !apartStands
	eligible := p.targets
	for i := range eligible {
		t := &eligible[i]
		if stands(t.id) {
			continue
		}
		if t.confirms = false; t.outranked {
			t.outranked, t.silent, t.vouched, t.reason = false, true, false, coverage.Unreachable
		}
	}
	for _, m := range el.roster.Members {
		if _, found := findTarget(eligible, m.ID); !found && !stands(m.ID) && (el.searched == nil || el.searched[m.ID]) {
			p.ruledOut.revoke(m.ID)
			p.targets = append(p.targets, target{id: m.ID, archive: m.Archive, silent: true, fate: fate{reason: coverage.Unreachable}})
		}
	}
	slices.SortFunc(p.targets, func(a, b target) int { return cmp.Compare(a.id, b.id) })
}
