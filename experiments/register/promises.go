package main

import "strings"

// promise is a set of the things that must hold.
type promise uint8

const (
	saved       promise = 1 << iota // no shown write is replaced, and with two machines each outlives one more lost disk
	neverBack                       // no reply lacks what an earlier one showed, or was acknowledged
	deleted                         // no search has a record when its delete is acknowledged
	forwardOnly                     // each epoch has one leader, and is above all that were won before its claim
	notHidden                       // no beat, later manifest or read quorum of listings hides a shown write
	takesOver                       // whichever machine is lost, the other can fetch the log that it must adopt
	recovers                        // if everybody restarts, the archive takes a write and answers a read
)

func (p promise) String() string {
	var names []string
	for i, name := range []string{"saved", "never back", "deleted", "forward only", "not hidden", "takes over", "recovers"} {
		if set(p).has(i) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// judge returns the promises that a step or the state after it breaks, of those that the case asks about.
func (c *config) judge(s *state, broke promise) promise {
	broke |= c.judgeLogs(s) | c.judgeReader(s)
	if c.planner && c.hiddenByListings(s) {
		broke |= notHidden
	}
	if c.bodies {
		broke |= c.judgeBodies(s)
	}
	if c.recovery && !c.recoversFrom(s) {
		broke |= recovers
	}
	if c.want != 0 {
		return broke & c.want
	}
	return broke
}

func (c *config) judgeLogs(s *state) (broke promise) {
	for p, q := range s.procs {
		if l := s.held(p).log; q.shown > l.len() || !s.seen.holds(l.upTo(q.shown)) {
			broke |= saved // a store cannot undo what it has applied
		}
	}
	for e := range c.epochs {
		shown := s.reigns[e].log.upTo(s.reigns[e].shown)
		for _, later := range s.reigns[e+1 : c.epochs+1] {
			if later.won && !later.log.holds(shown) {
				broke |= notHidden
			}
		}
	}
	return broke
}

// judgeReader requires that a process with a lease holds all that is shown. That covers beats, and parked reads, which are
// answered from at least what was held when they came. A planted fault must go on to give a wrong answer.
func (c *config) judgeReader(s *state) (broke promise) {
	p := int(s.reader)
	if !c.leases || s.held(p).log.holds(s.seen) {
		return 0
	}
	leased := c.leased(s)
	if leased && c.want == 0 {
		broke |= neverBack
	}
	if s.procs[p].role == leading && (leased || c.fault == beatsWithoutLease) {
		broke |= notHidden
	}
	return broke
}

// hiddenByListings reports whether a planner may rule the archive out by a manifest that lacks a shown entry. It does so, as
// today, if a read quorum of the witnesses that the manifest names list none higher.
func (c *config) hiddenByListings(s *state) (hidden bool) {
	c.eachAppend(s, func(sent tail) {
		if sent.log.holds(s.seen) {
			return
		}
		named, next := 0, 0
		for i := range sent.log.len() {
			if e := s.entries[sent.log.at(i)]; e == endChange {
				named = next
			} else if e != write {
				next = int(e)
			}
		}
		_, listings := c.count(s, named, ballot{reply: func(f *folder) voice {
			return voiceOf(!sent.before(f.tail), !f.abstains || c.fault == abstainerLists)
		}})
		n := c.setups[named].size()
		hidden = hidden || n > 0 && listings >= readQuorum[n]
	})
	return hidden
}

// judgeBodies asks what another lost disk would cost, if all are sound, and otherwise what has been lost.
func (c *config) judgeBodies(s *state) (broke promise) {
	sound := c.faults(s) == 0
	for lost := -1; lost < len(c.foldersOf(s)) && (lost < 0 || sound); lost++ {
		left := func(v int) bool { return v != lost }
		if c.paired(s, s.seen) && !c.fetchable(s, s.seen, left) {
			broke |= saved
		}
		var best tail
		for v, f := range c.foldersOf(s) {
			if left(v) && best.before(f.tail) {
				best = f.tail
			}
		}
		if lost < clone && c.paired(s, best.log) && !c.fetchable(s, best.log, left) {
			broke |= takesOver
		}
	}
	return broke
}

// fetchable reports whether the body of each entry of l is in one of some folders. A case without bodies takes that for granted.
func (c *config) fetchable(s *state, l log, in func(v int) bool) bool {
	for n := uint8(1); n <= l.len() && c.bodies; n++ {
		found := false
		for v, f := range c.foldersOf(s) {
			found = found || f.floor < n && f.tail.log.holds(l.upTo(n)) && in(v)
		}
		if !found {
			return false
		}
	}
	return true
}
