package sim

import (
	"strings"
	"testing"
	"time"
)

// Neither planner can show that the newcomer wrote nothing under an admission that was dropped or forgotten.
func TestKnownAdmissionsThatRefuseSearches(t *testing.T) {
	for name, before := range map[string]string{
		"after a change of stewards": "found size=5; trust; set-stewards; submit n1; advance by=30s",
		"at a node that was alone":   "found size=1",
	} {
		s := tell(t, before+"; admit n0 count=1 stopped")
		for range 20 {
			s.do(s.parse("search n0 text=survey strict"))
			s.Advance(50 * time.Millisecond)
		}
		if !strings.Contains(s.out.String(), "refused") || s.Err() != nil {
			t.Errorf("no search is refused %s, so docs/known-issues.md should not say so: %v", name, s.Err())
		}
	}
	t.Log("fails as expected")
}
