package link

import (
	"testing"
	"time"
)

func TestARateThatOnlyDropsRepliesIsTestedAgain(t *testing.T) {
	w, asker, owner := farPair(t)
	owner.pacer.gauge.found = minRate // as after a spell of loss
	owner.pacer.applyLocked()
	w.run(time.Minute)
	for range 10 {
		if answered(asker, owner, 60_000) {
			return
		}
	}
	t.Errorf("the rate is still %d", owner.pacer.rate.Load())
}
