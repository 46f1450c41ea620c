// Package rules has every size of a quorum and every time on which the safety of packages witness and register rests.
// Its tests state how they must relate to each other.
package rules

import "tidewater/internal/membership/pledge"

// Every read quorum shares a witness with every write quorum and every other read quorum.
// From four witnesses on it shares two with a write quorum, so one of them may lie. The owner never counts.
var (
	writeQuorums = [pledge.MaxWitnesses + 1]int{1, 1, 1, 2, 3, 4, 4}
	readQuorums  = [pledge.MaxWitnesses + 1]int{1, 1, 2, 2, 3, 3, 4}
	leaseQuorums = [pledge.MaxWitnesses + 1]int{1, 1, 1, 2, 3, 3, 3}
	leastHolders = [pledge.MaxWitnesses + 1]int{1, 1, 1, 2, 2, 3, 4}
)

// WriteQuorum returns how many of so many witnesses store a pledge or an addendum before their owner relies on it.
func WriteQuorum(witnesses int) int { return writeQuorums[witnesses] }

// ReadQuorum returns how many of so many witnesses must be heard to learn all that a write quorum has stored.
func ReadQuorum(witnesses int) int { return readQuorums[witnesses] }

// LeaseQuorum returns how many of so many witnesses give a node its lease. They share one with every ClaimQuorum, and among
// four or five they share two. Among six that would spread each outage; see journal/bugs/clone-beside-a-liar.md.
func LeaseQuorum(witnesses int) int { return leaseQuorums[witnesses] }

// ClaimQuorum returns how many of so many witnesses hold a process's claim before it waits out the lease of another.
func ClaimQuorum(witnesses int) int { return max(ReadQuorum(witnesses), WriteQuorum(witnesses)) }

// LeastHolders returns the fewest of so many witnesses on which an acknowledged write can rest. It is the write quorum of
// release 0.4.0, whose writes outlast an upgrade.
func LeastHolders(witnesses int) int { return leastHolders[witnesses] }

// SecondQuorum returns how many of so many witnesses elect an archive's second machine, and store its writes. That is one more
// than LeastHolders, to make up for the first machine's folder.
func SecondQuorum(witnesses int) int { return LeastHolders(witnesses) + 1 }

// LeastWitnesses is the size below which no set shrinks, unless the roster has fewer other voters. A start needs both of two.
const LeastWitnesses = 3

// ShrunkSize returns how many witnesses a node keeps of so many, if it can name only so many that run. Silent ones make up the
// number. A smaller set bears fewer liars and old folders, so it keeps them all while its writes could outlast one more loss.
func ShrunkSize(witnesses, running int) int {
	if running > WriteQuorum(witnesses) {
		return max(witnesses, running)
	}
	return max(running, LeastWitnesses)
}

// A member's jury is so many of the other voters. One that would have fewer than LeastJurors has none, since it could not be
// ruled out by them with three off. With 30% off, too few of MostJurors run for one member in 100,000.
const (
	LeastJurors = 12
	MostJurors  = 128
)

// ClosingQuorum is how many of six witnesses close a ward before jurors take that up. They share three with a write quorum.
const ClosingQuorum = 5

// AssentQuorum returns how many of so many jurors must assent before a witness lifts its closing.
func AssentQuorum(jurors int) int { return jurors / 2 }

// MostStrays is how many members can be left on earlier rosters without carrying a closing there, even beside two that lie.
func MostStrays() int { return CarryingQuorum(LeastJurors) - 3 }

// CarryingQuorum returns how many must carry a closing for a planner to go by it. They share three with an AssentQuorum, so two may lie.
func CarryingQuorum(jurors int) int { return jurors - AssentQuorum(jurors) + 3 }
