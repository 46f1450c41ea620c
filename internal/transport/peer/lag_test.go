package peer

import (
	"runtime"
	"testing"
)

func TestKernelStampsArrivals(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux timestamps a stream's data")
	}
	a := newAlliance(t, 2)
	from, to := startTwo(t, a)
	eventually(t, "a wait is measured", func() bool {
		from.ask(1, nil)
		next(t, to.inbox)
		return to.Lag() > 0
	})
}
