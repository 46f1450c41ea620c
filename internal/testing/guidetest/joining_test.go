package guidetest

import (
	"os/exec"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestJoiningGuide(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the guide uses curl")
	}
	t.Parallel()
	dir, output := runGuide(t, "joining.md",
		"status;", "status --url http://127.0.0.1:7700;",
		"search erosion", "search erosion --url http://127.0.0.1:7700",
		"--archive harbor", "--archive harbor --listen 127.0.0.1:7700",
	)
	for _, want := range []string{"Fresh erosion at the bluff", "Roster 4 is settled"} {
		if !strings.Contains(output, want) {
			t.Errorf("no %q in:\n%s", want, output)
		}
	}
	again := clustertest.Run(t, "steward", "admit", "--dir", dir+"/steward", dir+"/crew/card.json")
	if again.Code != 1 || !strings.Contains(again.Stderr, "cannot come back") {
		t.Errorf("admitting a removed key: %+v", again)
	}
}
