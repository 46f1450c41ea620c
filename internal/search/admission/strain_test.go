package admission

import (
	"testing"
	"time"

	"tidewater/internal/transport/wire"
)

func TestStrainFollowsMostMembersAndNotOne(t *testing.T) {
	const now = time.Minute
	c := New(0, func() int { return 1000 })
	hear := func(members wire.NodeID, lag time.Duration) {
		for from := range members {
			c.Heard(now, 1+from, Report{Lag: lag})
		}
	}
	hear(9, 100*time.Microsecond)
	hear(1, time.Second)
	if got := c.Strain(now); got != 0 {
		t.Errorf("one member that lags makes a strain of %v", got)
	}
	hear(9, lagTarget(1000)/2)
	if got := c.Strain(now); got != 1 || c.Quote(now) != 0 {
		t.Errorf("at half of the target the strain is %v, and the price %v", got, c.Quote(now))
	}
	if got := c.Strain(now + 2*stillness); got != 0 {
		t.Errorf("after the searches have ended the strain is %v", got)
	}
}
