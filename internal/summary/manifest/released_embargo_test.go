package manifest

import (
	"testing"
	"time"

	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest/released"
)

func TestAPlannerOfTheEarlierReleaseRulesOutNoArchiveWithAnEmbargo(t *testing.T) {
	v := newVault(t)
	v.SetStage(released.Needing)
	want := func(when string, anything bool) {
		t.Helper()
		if m := v.run(60); (m.signedGaps == summary.Anything) != anything {
			t.Errorf("%s, the gaps are %b", when, m.signedGaps)
		}
	}
	v.write(site("open", 1, "", 0))
	want("with no embargo", false)
	v.write(site("held", 2, "", v.in(time.Hour)))
	want("with one", true)
	v.SetStage(released.Switched)
	want("with no member of that release", false)
}
