package wire

// NodeID is the number of a member, that is of an archive, in the roster. It is given at admission and never reused, so
// it can index a slice. Summaries, pledges and coverage are about members. Messages go between their machines.
type NodeID uint32

// MachineID names one of a member's machines. It says nothing of that machine's role.
//
//	+---------+---------+
//	| ordinal | member  |
//	| 2 bits  | 30 bits |
//	+---------+---------+
//
// The ordinal tells a member's machines apart. A machine that replaces another takes its ordinal, and has another key.
type MachineID uint32

const memberBits = 30

// MaxMachines is how many machines of one member can be named.
const MaxMachines = 1 << (32 - memberBits)

// Machine returns the ID of the member's machine with an ordinal below MaxMachines.
func (id NodeID) Machine(ordinal int) MachineID {
	return MachineID(id) | MachineID(ordinal)<<memberBits
}

// FirstMachine returns the ID of the machine that the member was admitted with: its node.
func (id NodeID) FirstMachine() MachineID { return id.Machine(0) }

// Member returns the member whose machine this is.
func (id MachineID) Member() NodeID { return NodeID(id & (1<<memberBits - 1)) }

// Ordinal returns the machine's number among its member's.
func (id MachineID) Ordinal() int { return int(id >> memberBits) }

// IsFirst reports whether this is its member's FirstMachine.
func (id MachineID) IsFirst() bool { return id.Ordinal() == 0 }

// Index returns the machine's place in a slice that has MaxMachines places for each member.
func (id MachineID) Index() int { return MaxMachines*int(id.Member()) + id.Ordinal() }
