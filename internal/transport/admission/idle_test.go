package admission

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestOnlyANodeThatIsMerelySlowRefusesNoAsk(t *testing.T) {
	const wait = 200 * ms
	for name, c := range map[string]struct {
		others    wire.NodeID
		lag, work time.Duration // of the others, and of each ask here
		refuses   bool
	}{
		"merely slow":       {others: 8},
		"busy":              {others: 8, work: 5 * ms, refuses: true},
		"the others lag":    {others: 8, lag: 2 * ms, refuses: true},
		"too few are heard": {others: 2, refuses: true},
	} {
		b, admitted := newBench(1000), false
		for range 100 {
			b.now += 20 * ms
			for other := range c.others {
				b.Heard(b.now, other, Report{Lag: c.lag})
			}
			b.Worked(b.now-c.work, b.now)
			admitted = b.AdmitAsk(b.now, wait, Delay{Unread: wait}, 1)
		}
		if late := b.AskTooLate(b.now, 400*ms, 700*ms); late != c.refuses {
			t.Errorf("%s: too late with time left: %v", name, late)
		}
		if admitted == c.refuses {
			t.Errorf("%s: admitted: %v", name, admitted)
		}
	}
}
