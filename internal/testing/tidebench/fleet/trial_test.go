package fleet

import (
	"testing"
	"time"
)

func TestAMachineThatANewChairHasYetToHearHasNotFallenSilent(t *testing.T) {
	for name, c := range map[string]struct {
		heard  time.Time
		silent bool
	}{
		"not heard yet":  {time.Time{}, false},
		"heard just now": {time.Now(), false},
		"heard long ago": {time.Now().Add(-2 * time.Hour), true},
	} {
		if got := (seen{heard: c.heard}).fellSilent(time.Hour); got != c.silent {
			t.Errorf("%s: silent is %v", name, got)
		}
	}
}
