package sim

import "testing"

const threeReplaced = "found size=12 mirrors=1; kill n0; advance by=20s; write m0 id=a text=survey; " +
	"kill n0.w0; advance by=2m; kill n0.w1; advance by=2m; kill n0.w2; advance by=2m; "

func TestAMirrorTakesBackTheWitnessesOfThePledge(t *testing.T) {
	wantOutcomes(t, map[string]struct{ story, want string }{
		"and is judged by them once it is silent": {
			threeReplaced + "start n0.w0 n0.w1 n0.w2; advance by=35s; write m0 id=b text=erosion; kill m0; advance by=50s; " +
				"search n0.x0 text=dredging of=a0000; search n0.x0 text=erosion of=a0000",
			"acknowledged\nsearch n1: complete, 0 eligible, 0 asked; found []\nsearch n1: partial",
		},
	})
}

// This wants what is wrong, and fails once that is fixed.
func TestKnownSilentArchiveWithThreeWitnessesGoneIsNotRuledOut(t *testing.T) {
	wantOutcomes(t, map[string]struct{ story, want string }{
		"although substitutes hold its manifest": {
			threeReplaced + "kill m0; advance by=50s; search n0.x0 text=dredging of=a0000", "search n1: partial",
		},
	})
}
