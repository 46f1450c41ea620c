package register

import "errors"

// State is the one state of a machine. It alone says whether the machine may answer for its archive, take its writes, and
// vote as a witness of others; see rights. Answering and voting also need a lease, unless the node is alone.
//
// A node begins in Checking, and package witness takes it from there to Serving. If it is paired with its mirror, it
// goes to Following instead, and a Machine takes it on. A mirror has only the states from Dormant on, and never votes.
//
//	Checking -> Confirming -> Joining -> Outwaiting -> Dropping -> Serving
//	   |            |            |                                  ^   |
//	Rivalled   Lost, Fenced      |      .---------------------------|---'
//	                             v      v                           |
//	                 Behind <-> Following -> Claiming -> Settling -> Leading -> Closing
//	               Stranded <->     ^                                   |
//	                                '------- a higher epoch -------- Yielding
type State uint8

// The states of a node, which skips those that it does not need.
const (
	// Checking does not yet know that it is the only process with its key.
	Checking State = iota
	// Rivalled waits for its operator, since an earlier process with its key may still be running.
	Rivalled
	// Confirming is the only one, and does not yet know that its folder is current.
	Confirming
	// Lost lacks writes that were acknowledged, until a restart with a newer copy or accept-loss.
	Lost
	// Fenced has met a newer process with its key, and Removed a roster without its member. Both last until the process ends.
	Fenced
	Removed
	// Joining waits until enough members have the roster that admits it, or that resets its witnesses.
	Joining
	// Outwaiting waits until a process that it did not see end can no longer be answering.
	Outwaiting
	// Dropping waits until no search can be asking a mirror that it has lost track of.
	Dropping
	// Serving is the only machine that acts for its archive. A mirror stores each write before it is acknowledged.
	Serving
)

// The states of either machine of a pair.
const (
	// Dormant is a mirror that is not paired, and stores what its node ships. The Machine of a node that is not paired is Dormant too.
	Dormant State = Serving + 1 + iota
	// Retired is a mirror whose register is closed, or whose witnesses were reset.
	Retired
	// Following stores what a leader sends. With no leader, it fetches what the witnesses hold.
	Following
	// Behind lacks entries that only the other machine has, or has shown others than the log has. It is refilled from that machine.
	Behind
	// Stranded is a node whose witnesses were reset or removed, so that only its mirror or its operator can say whether the mirror has led.
	Stranded
	// Claiming asks for promises.
	Claiming
	// Settling has won its epoch, and has yet to show the log that it adopted.
	Settling
	// Leading appends entries.
	Leading
	// Yielding is a mirror that shows what it has appended, so that its node can take the lead back.
	Yielding
	// Closing has appended the final setup.
	Closing
)

// Writing is what a machine does with a write.
type Writing uint8

// The things that it can do.
const (
	Refuses Writing = iota
	Holds           // until it leads, or can forward the write to the machine that does
	Takes
)

// Voice is how much a node's word counts as a witness of other archives. Quorums overlap in a member, which helps only if that
// member is one process with one disk: a copy could store a write on one side of a cut, while the original vouches for its
// absence on the other.
type Voice uint8

// The voices.
const (
	// Mute stores nothing for others, and answers nothing.
	Mute Voice = iota
	// Unsure takes claims and shows what it holds, so that members which start together can each find a rival.
	Unsure
	// Stale does the same, and a start that hears from all of its witnesses may count it. So does one that Votes, while it has no lease.
	Stale
	// Votes also confirms writes and pledges.
	Votes
)

var rights = [...]struct {
	name    string
	answers bool
	writing Writing
	voice   Voice
}{
	Checking:   {"checking", false, Refuses, Unsure},
	Rivalled:   {"rivalled", false, Refuses, Mute},
	Confirming: {"confirming", false, Refuses, Votes},
	Lost:       {"lost", false, Refuses, Stale},
	Fenced:     {"fenced", false, Refuses, Mute},
	Removed:    {"removed", false, Refuses, Mute},
	Joining:    {"joining", true, Refuses, Votes},
	Outwaiting: {"outwaiting", true, Refuses, Votes},
	Dropping:   {"dropping", true, Refuses, Votes},
	Serving:    {"serving", true, Takes, Votes},
	Dormant:    {"dormant", false, Refuses, Mute},
	Retired:    {"retired", false, Refuses, Mute},
	Following:  {"following", true, Holds, Votes},
	Behind:     {"behind", false, Refuses, Votes},
	Stranded:   {"stranded", false, Refuses, Votes},
	Claiming:   {"claiming", true, Holds, Votes},
	Settling:   {"settling", true, Holds, Votes},
	Leading:    {"leading", true, Takes, Votes},
	Yielding:   {"yielding", true, Holds, Mute},
	Closing:    {"closing", true, Holds, Votes},
}

func (s State) String() string { return rights[s].name }

// Answers reports whether a lease lets the machine answer. A Dormant mirror that its node has named has another lease instead.
func (s State) Answers() bool { return rights[s].answers }

// Writing returns what the machine does with a write.
func (s State) Writing() Writing { return rights[s].writing }

// Voice returns that of a node.
func (s State) Voice() Voice { return rights[s].voice }

// Leads reports whether the machine has won an epoch, and knows of no higher one.
func (s State) Leads() bool { return s >= Settling }

// appends reports whether the machine sends rounds to the witnesses.
func (s State) appends() bool { return s == Serving || s.Leads() }

// unpaired reports whether a Machine leaves the log to others.
func (s State) unpaired() bool { return s == Serving || s == Dormant }

// leases reports whether a Machine keeps a lease of rule 5.
func (s State) leases() bool { return s.Answers() && s != Serving }

// The reasons for which a machine does not answer, or does not acknowledge a write.
var (
	ErrNoLease = errors.New("too few of the archive's witnesses have confirmed in the last 3 s that this machine has every write. " +
		"Check that they are up, and the peer port both ways")
	ErrBehind     = errors.New("this machine lacks writes that only the archive's other machine has, and catches up by itself once that is connected")
	ErrStranded   = errors.New("the archive's witnesses were reset or removed, so only its mirror can say whether it has taken writes")
	ErrRetired    = errors.New("this mirror only stores a copy for now")
	ErrNotLeading = errors.New("neither of the archive's machines has the lead yet")
	ErrFollowing  = errors.New("the archive's other machine has the lead")
	ErrDeposed    = errors.New("the lead passed to the archive's other machine during the write")
	ErrCutOff     = errors.New("too few of the archive's witnesses can be reached, and every write needs them")
	ErrUnpaired   = errors.New("the archive's mirror has yet to confirm that it holds every write")
	ErrLagging    = errors.New("the archive's other machine is as far behind as its witnesses can bear, and is catching up")
	ErrFull       = errors.New("the archive's other machine is away, and its witnesses hold all the writes that they have room for, at most 64 MiB. " +
		"Bring that machine back. Or, to drop a mirror, take `mirror` and `mirror_key` out of the node's settings and restart it")
)

// MayBeACopy reports whether s is a state in which a copy of a node stays while its original runs.
func (s State) MayBeACopy() bool { return s == Rivalled || s == Lost || s == Fenced }
