package sim

import (
	"fmt"
	"strings"
	"testing"
)

// A node and the only witness that stored its write both lose their data. Their marks still show the loss, so the witness
// that missed the write must not let a planner rule the node out, until that has accepted the loss and answers again.
// If both lose their marks too, it does: see TestKnownIssues.
func TestANodeAndItsOnlyStoringWitnessLoseTheirData(t *testing.T) {
	for _, loss := range []string{"wipe n0 n1", "rollback n0 n1"} {
		for _, accepting := range []string{"n1", "n0 n1"} {
			t.Run(loss+", accepted by "+accepting, func(t *testing.T) {
				t.Parallel()
				ruledOut := 0
				for _, ms := range []int{4, 8, 12, 16, 20, 24, 28, 32, 40, 60, 100, 1000, 8000, 30000} {
					s := tell(t, fmt.Sprintf("found size=3; copy n0 n1; cut n0 / n2; write n0 id=a text=erosion; %s; heal; accept-loss %s; start n0 n1; advance by=%dms; "+
						"status n0; kill n0; advance by=50s; search n2 text=erosion", loss, accepting, ms))
					out := s.out.String()
					if strings.Contains(out, "complete") {
						ruledOut++
					}
					if s.Err() != nil || !strings.Contains(out, "n0: acknowledged") || strings.Contains(out, "complete") && strings.Contains(out, "answers=false") {
						t.Errorf("with a stop after %d ms:\n%s%v", ms, out, s.Err())
					}
				}
				if (ruledOut > 0) != (accepting != "n1") {
					t.Errorf("the node was ruled out after %d of the stops", ruledOut)
				}
			})
		}
	}
}
