package witness

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
)

func TestAFolderThatHasNotRunUnderNewStewardsWaits(t *testing.T) {
	for _, folder := range []string{"new", "of 1a33730", "of 1a33730, with a write"} {
		t.Run(folder, func(t *testing.T) {
			net := newNet(t, 3)
			n := net.nodes[0]
			if strings.HasSuffix(folder, "write") {
				n.insist("a", 1, 1)
				n.open() // an upgraded start that is cut short
			}
			must(t, n.mark.update(func(v *markValues) { v.passed = 0 }))
			if folder == "new" {
				n.home = vfs.NewMem()
			}
			net.alliance.Step(roster.Step{Action: roster.SetStewards, Stewards: net.alliance.Roster.Stewards})
			n.open()
			net.run(3 * time.Second)
			if s := n.Status(); s.Answers || !strings.Contains(s.Problem, "stewards were changed") || strings.Contains(s.Problem, "is new") != (folder == "new") {
				t.Errorf("%+v", s)
			}
		})
	}
}
