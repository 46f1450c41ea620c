package link

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestACopyThatYieldsIsToldOfItsOriginal(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.start(0)
	original, declined := w.start(1), 0
	w.until("the original has the link", func() bool { return original.Path(0).State == wire.Up })
	w.run(10 * time.Second)
	original.downs = nil
	copied := w.start(1, func(m *Core) {
		m.cfg.Yields, m.cfg.Declined = func() bool { return true }, func(wire.MachineID) { declined++ }
	})
	if w.run(time.Minute); len(original.downs) > 0 || declined < 3 || copied.Path(0).State == wire.Up {
		t.Fatalf("the original lost its link %d times, and the copy was declined %d times", len(original.downs), declined)
	}
	original.stop()
	w.until("the copy has the link", func() bool { return copied.Path(0).State == wire.Up })
}
