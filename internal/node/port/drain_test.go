package port

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPauseOfAStoppingNodeDoesNotUseUpItsPatience(t *testing.T) {
	const patience = 16 * time.Second
	for _, pause := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			began, looks := time.Now(), 0
			awaitStill(t.Context(), patience, func() bool {
				if looks++; looks == 1 {
					time.Sleep(pause)
				}
				return false
			})
			if awake := time.Since(began) - pause; awake < patience*7/8 || awake > patience {
				t.Errorf("with a pause of %v, it waited for %v more", pause, awake)
			}
		})
	}
}
