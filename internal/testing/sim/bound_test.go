package sim

import (
	"strings"
	"testing"
	"time"
)

// Each story ends with a search for a write of n0. The judge is then given that search with n0 ruled out.
func TestASearchMayMissAWriteOnlyBeyondTheQuorumsBound(t *testing.T) {
	const missed = "copy n1 n2 n3; cut n0 / n3; write n0 id=a text=erosion; advance by=1s; "
	const inTurn = "advance by=60s; rollback n1 machine; start n1; advance by=120s; rollback n2 machine; start n2; advance by=120s; "
	const together = "rollback n1 n2 machine; start n1 n2"
	for name, c := range map[string]struct {
		story  string
		beyond bool
	}{
		"two of three at once":           {"found size=4; " + missed + "kill n0; heal; " + together, true},
		"one":                            {"found size=4; " + missed + "kill n0; heal; rollback n1 machine; start n1", false},
		"one, and the one that missed":   {"found size=4; " + missed + "kill n0; heal; rollback n1 n3 machine; start n1 n3", false},
		"in turn, while it is down":      {"found size=4; " + missed + "kill n0; heal; " + inTurn + "advance by=1s", false},
		"in turn, before a pause":        {"found size=4; " + missed + "heal; " + inTurn + "pause n0", false},
		"in turn, while it answers":      {"found size=4; " + missed + "heal; " + inTurn + "kill n1", false},
		"in turn, among three":           {"found size=3; copy n1 n2; write n0 id=a text=erosion; " + inTurn + "pause n0", false},
		"at once, mended before a pause": {"found size=4; " + missed + "heal; " + together + "; advance by=60s; pause n0", false},
		"only their data":                {"found size=4; " + missed + "kill n0; heal; rollback n1 n2; start n1 n2", false},
		"wiped":                          {"found size=4; " + missed + "kill n0; heal; wipe n1 n2 machine; start n1 n2", false},
		"two of six":                     {"found size=7; cut n0 / n4; " + missed + "kill n0; heal; " + together, false},
		"two of six, under anything":     {"found size=7 pledge=anything; cut n0 / n4; " + missed + "kill n0; heal; " + together, false},
		"under anything":                 {"found size=4 pledge=anything; " + missed + "kill n0; heal; " + together, false},
	} {
		s := tell(t, c.story+"; advance by=50s")
		search := s.search(s.Nodes[len(s.Nodes)-1], s.parse("search n1 text=erosion"))
		s.Advance(2 * time.Second)
		if ruledOut := len(search.Coverage.EligibleArchives) == 0; s.Err() != nil || ruledOut != c.beyond {
			t.Errorf("%s: the search is %v; %v", name, search, s.Err())
		}
		search.Hits, search.Coverage.Missing, search.Coverage.EligibleArchives = nil, nil, nil
		caught := false
		search.judgeArchive(s.Nodes[0], func(format string, _ ...any) { caught = caught || strings.Contains(format, "left out") })
		if caught == c.beyond {
			t.Errorf("%s: the judge catches a miss: %v", name, caught)
		}
	}
}
