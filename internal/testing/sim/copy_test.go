package sim

import (
	"testing"
	"time"

	"tidewater/internal/membership/pledge"
)

// The folder is copied at each moment of a change from the pledge manifest. The node then takes a delete while it is cut off, and the copy is put back.
func TestACopyFromAChangeOfPledgeIsNotTakenForWitnessed(t *testing.T) {
	for _, setting := range []pledge.Kind{pledge.RetiredSealed, pledge.RetiredArea, pledge.Anything} {
		for wait := time.Duration(0); wait < 30*time.Millisecond; wait += 3 * time.Millisecond {
			s := tell(t, "found size=4; kill n0")
			n := s.Nodes[0]
			n.Setting = setting
			n.Start()
			s.Await(time.Minute, func() bool { return n.process.answered })
			s.Advance(wait)
			for _, line := range []string{"copy-files n0", "advance by=5s", "cut n0 / others", "delete n0 id=first", "rollback n0 machine", "heal", "start n0", "advance by=5s"} {
				s.do(s.parse(line))
			}
			if s.unheard.acked == never || s.Err() != nil {
				t.Errorf("under %v, with a copy from %v after the check: %s%v", setting, wait, &s.out, s.Err())
			}
		}
	}
}
