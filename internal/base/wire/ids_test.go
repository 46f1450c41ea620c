package wire

import "testing"

func TestEveryMachineHasItsOwnIDAndIndex(t *testing.T) {
	index := 0
	for member := range NodeID(3) {
		for ordinal := range MaxMachines {
			id := member.Machine(ordinal)
			if id.Member() != member || id.Ordinal() != ordinal || id.Index() != index || id.IsFirst() != (id == member.FirstMachine()) {
				t.Errorf("machine %d of member %d is taken for machine %d of %d, at %d", ordinal, member, id.Ordinal(), id.Member(), id.Index())
			}
			index++
		}
	}
}

// A datagram names its sender by this number.
func TestMachinesHaveTheNumbersThatEarlierReleasesSend(t *testing.T) {
	if node, mirror := NodeID(7).FirstMachine(), NodeID(7).Machine(1); node != 7 || mirror != 0x40000007 {
		t.Errorf("the node is %#x and the mirror %#x", node, mirror)
	}
}
