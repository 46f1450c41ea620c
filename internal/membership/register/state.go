package register

import "errors"

// State is what a machine does for its archive.
//
//	State      Answers        Takes writes           Leaves for
//	Dormant    by its pledge  by its pledge          Following, once a pledge pairs the machines
//	Following  under a lease  no: the leader does    Claiming, Behind, Stranded, Retired
//	Behind     no             no                     Following, once it is refilled; Claiming, by accept-loss
//	Stranded   no             no                     Claiming, once the second machine answers or the operator vouches
//	Claiming   under a lease  they wait              Settling, Following
//	Settling   under a lease  they wait              Leading, Following
//	Leading    under a lease  yes                    Yielding, Closing, Following
//	Yielding   under a lease  they wait              Following, Leading
//	Closing    under a lease  they wait              Dormant, Following
//	Retired    no             no                     Following, under a new register
//
// A higher epoch takes any state from Claiming on back to Following. Whether a member votes for other archives does not
// depend on this state: its node does so whenever it is the only process with its key.
type State uint8

// The states.
const (
	// Dormant has no open register. The node alone acts for the archive, as package witness allows.
	Dormant State = iota
	// Following stores what a leader sends. With no leader, it fetches what the witnesses hold.
	Following
	// Behind lacks entries that are below the floor, or has shown others than the log has.
	Behind
	// Stranded is a first machine whose witnesses were reset or removed, so that they cannot say whether the second has led.
	Stranded
	// Claiming asks for promises.
	Claiming
	// Settling has won its epoch, and has yet to show the log that it adopted.
	Settling
	// Leading appends entries.
	Leading
	// Yielding is a second machine that shows what it has appended, so that the first can take the lead back.
	Yielding
	// Closing has appended the final setup.
	Closing
	// Retired is a second machine whose register is closed, or whose witnesses were reset.
	Retired
)

func (s State) String() string {
	return [...]string{"dormant", "following", "behind", "stranded", "claiming", "settling", "leading", "yielding", "closing", "retired"}[s]
}

// Leads reports whether the machine has won an epoch, and knows of no higher one.
func (s State) Leads() bool { return Settling <= s && s <= Closing }

// NeedsHelp reports whether the machine can go on only with the other's help, or its operator's.
func (s State) NeedsHelp() bool { return s == Behind || s == Stranded }

// mayRead reports whether a lease lets the machine answer.
func (s State) mayRead() bool { return s == Following || s == Claiming || s.Leads() }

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
	ErrFull       = errors.New("the archive's other machine is away, and its witnesses hold all the 64 MiB of writes that they keep for it. " +
		"Bring that machine back. Or, to drop a mirror, take `mirror` and `mirror_key` out of the node's settings and restart it")
)
