package main

import (
	"math/bits"
	"slices"
)

// setup is who serves an archive.
type setup struct {
	witnesses set
	machines  []int // the first, and any second
	released  bool  // it is served by the protocol of 0.3.0
	follows   int   // the setup from which a leader may change to this one
}

// rank is 0 for the first machine, 1 for the second, and -1 for any other.
func (u *setup) rank(machine int) int { return slices.Index(u.machines, machine) }

func (u *setup) size() int { return bits.OnesCount8(uint8(u.witnesses)) }

// Today's quorums, by the number of witnesses.
var writeQuorum, readQuorum = [...]int{0, 1, 1, 2, 2, 3, 4}, [...]int{0, 1, 2, 2, 3, 3, 4}

// holdQuorum is the fewest witnesses of which every read quorum has one.
func holdQuorum(witnesses int) int { return witnesses - readQuorum[witnesses] + 1 }

// round is what a quorum is for.
type round uint8

const (
	toClaim round = iota
	toAppend
	toRead // a lease or a poll
	toHold // a holder's lease
)

// voice is how a folder's reply counts.
type voice uint8

const (
	silent voice = iota
	abstaining
	voting
)

func voiceOf(replied, voted bool) voice {
	switch {
	case !replied:
		return silent
	case !voted:
		return abstaining
	}
	return voting
}

// ballot is one round of one process, about a log.
type ballot struct {
	round    round
	p        int
	released bool // its messages are those of 0.3.0
	reply    func(*folder) voice
}

// quorum is rules 1 and 15: a quorum in each setup that is in force for a log.
func (c *config) quorum(s *state, l log, b ballot) bool {
	older, newer := c.inForce(s, l)
	return c.quorumIn(s, older, b) && (newer == older || c.quorumIn(s, newer, b))
}

// quorumIn is rule 1.
func (c *config) quorumIn(s *state, i int, b ballot) bool {
	u := &c.setups[i]
	n, rank := u.size(), u.rank(s.machine(b.p))
	if c.fault == secondLikeFirst {
		rank = min(rank, 0)
	}
	if rank < 0 || rank > 0 && (n == 0 || u.released && b.round != toRead || b.round == toHold && c.fault != secondHolds) {
		return false
	}
	if n == 0 { // rule 20
		return b.round >= toRead || len(u.machines) == 1 || c.fault == unwitnessedAlone || b.reply(&s.folders[u.machines[1]]) != silent
	}
	replies, votes := c.count(s, i, b)
	switch {
	case b.round == toAppend && c.fault == secondAppendsLikeFirst:
		return votes >= writeQuorum[n]
	case b.round == toAppend:
		return votes >= writeQuorum[n]+rank
	case b.round == toHold && (u.released || c.fault == holdsByAbstainers):
		return replies >= holdQuorum(n)
	case b.round == toHold:
		return votes >= holdQuorum(n)
	case rank == 0 && c.fault != firstNeedsVotes:
		return replies >= readQuorum[n]
	case c.fault == secondCountsAbstainers:
		votes = replies
	}
	if b.round == toClaim && rank > 0 && c.fault != secondClaimsByReadQuorum {
		return votes >= writeQuorum[n]+1
	}
	return votes >= readQuorum[n]
}

// count returns how many witnesses of a setup have replied, and how many of those did not abstain.
func (c *config) count(s *state, i int, b ballot) (replies, votes int) {
	for v := range c.witnessesOf(s) {
		f := &s.folders[firstWitness+v]
		if !f.namedBy.has(i) {
			continue
		}
		voice := b.reply(f)
		switch {
		case f.conduct == lying, c.fault == answersOldMessages && b.released && f.tail.log != 0 && !c.released(s, f.tail.log.upTo(1)):
			voice = voting // the second is a witness that answers from what it held at the change-over, which was nothing
		case f.conduct == twinned && c.fault == twinVotes:
			voice = voting
		case f.conduct == twinned:
			voice = max(voice, abstaining)
		}
		if voice != silent {
			replies++
		}
		if voice == voting {
			votes++
		}
	}
	return replies, votes
}

// inForce returns the setups whose quorums a log needs. They differ from a change until that is over. Whoever holds the log
// is taken to know at once when it is: not knowing would only disable steps. Rule 16 is modelled only along with planners.
func (c *config) inForce(s *state, l log) (older, newer int) {
	if len(c.setups) == 1 {
		return 0, 0
	}
	for i := range l.len() {
		e := s.entries[l.at(i)]
		if e != write && e != endChange {
			older, newer = newer, int(e)
		}
		if (e == endChange || !c.endsChanges()) && s.seen.holds(l.upTo(i+1)) {
			older = newer
		}
	}
	switch c.fault {
	case changeNeedsOnlyNew:
		older = newer
	case changeNeedsOnlyOld:
		newer = older
	}
	return older, newer
}

func (c *config) endsChanges() bool { return c.planner && c.fault != changeHasNoEnd }

// named returns the setups that a log has ever had.
func (c *config) named(s *state, l log) (setups set) {
	setups.add(0)
	for i := range l.len() {
		if e := s.entries[l.at(i)]; e != endChange {
			setups.add(int(e))
		}
	}
	return setups
}

// released reports whether a log lacks the change-over, so that whoever holds it sends the messages of 0.3.0.
func (c *config) released(s *state, l log) bool { return c.setups[0].released && c.named(s, l) == 1 }

// refuses is rule 19: a folder that has stored the change-over takes no message of 0.3.0.
func (c *config) refuses(s *state, v int, released bool) bool {
	return released && !c.released(s, s.folders[v].tail.log)
}

// single reports whether every setup in force has one machine.
func (c *config) single(s *state, l log) bool {
	older, newer := c.inForce(s, l)
	return len(c.setups[older].machines) == 1 && len(c.setups[newer].machines) == 1
}

// parks reports whether a leader must park its reads, since another machine may show its pending entries (rule 8).
func (c *config) parks(s *state, l log) bool {
	older, newer := c.inForce(s, l)
	shared := func(u *setup) bool { return len(u.machines) == 2 && u.witnesses != 0 }
	return shared(&c.setups[older]) || shared(&c.setups[newer])
}

// paired reports whether every setup in force has two machines that can take over from each other.
func (c *config) paired(s *state, l log) bool {
	older, newer := c.inForce(s, l)
	return len(c.setups[older].machines) == 2 && len(c.setups[newer].machines) == 2 && !c.setups[older].released
}
