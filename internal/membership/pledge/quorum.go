package pledge

// MaxWitnesses is the number of witnesses that a pledge names, where the alliance has that many other members.
const MaxWitnesses = 6

// MinWitnesses is the fewest with which a node pledges less than anything.
const MinWitnesses = 2

// Every read quorum shares a witness with every write quorum and every other read quorum.
// Among six it shares two, so one of them may lie. The owner never counts.
var (
	writeQuorums = [MaxWitnesses + 1]int{1, 1, 1, 2, 2, 3, 4}
	readQuorums  = [MaxWitnesses + 1]int{1, 1, 2, 2, 3, 3, 4}
)

// WriteQuorum returns how many of so many witnesses store a pledge or an addendum before their owner relies on it.
func WriteQuorum(witnesses int) int { return writeQuorums[witnesses] }

// ReadQuorum returns how many of so many witnesses must be heard to learn all that a write quorum has stored.
func ReadQuorum(witnesses int) int { return readQuorums[witnesses] }
