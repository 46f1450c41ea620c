package sim

import "testing"

// With two more witnesses off it cannot merge, so only the owner can bring it up to date.
func TestAWitnessThatHasRebootedKeepsAnAppendThatCameTooEarly(t *testing.T) {
	t.Parallel()
	s := tell(t, "found size=7; crash n2; write n1 id=a text=erosion; kill n5 n6; start n2; advance by=5s; pause n1; advance by=35s")
	if !s.Nodes[0].judges(s.Nodes[1]) || s.Err() != nil {
		t.Errorf("the owner is not ruled out; broken promise: %v", s.Err())
	}
}
