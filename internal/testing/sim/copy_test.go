package sim

import (
	"testing"
	"time"

	"tidewater/internal/membership/pledge"
)

// The folder is copied at each moment of a change from the pledge manifest. The node takes a delete only once it is no longer cut off, and the copy is put back.
func TestACopyFromAChangeOfPledgeUndoesNoDelete(t *testing.T) {
	for _, setting := range []pledge.Kind{pledge.RetiredSealed, pledge.RetiredArea, pledge.Anything} {
		for wait := time.Duration(0); wait < 30*time.Millisecond; wait += 3 * time.Millisecond {
			s := tell(t, "found size=4; kill n0")
			n := s.Nodes[0]
			n.Setting = setting
			n.Start()
			s.Await(time.Minute, func() bool { return n.process.answered })
			s.Advance(wait)
			for _, line := range []string{
				"copy-files n0", "advance by=5s", "cut n0 / others", "delete n0 id=first", "heal", "advance by=5s", "delete n0 id=first", "rollback n0 machine", "start n0", "advance by=5s",
			} {
				if s.do(s.parse(line)); line == "heal" && s.unheard.acked != never {
					t.Errorf("under %v it takes a delete while it is cut off", setting)
				}
			}
			if s.unheard.acked == never || n.Ready() || s.Err() != nil {
				t.Errorf("under %v, with a copy from %v after the check: %s%v", setting, wait, &s.out, s.Err())
			}
		}
	}
}
