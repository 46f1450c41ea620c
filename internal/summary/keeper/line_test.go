package keeper

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestAKeeperWithALargeShareSitsOutAnOverload(t *testing.T) {
	for bytes, want := range map[int64]time.Duration{1 << 20: time.Minute, 2 << 30: 5*time.Minute + poorFor} {
		k := new(Keeper)
		for k.packs = []*pack{{size: bytes}}; k.keeping.Line == wire.Good; {
			if k.now += time.Minute; k.now == 5*time.Minute {
				k.gradeLine(wire.Good)
			} else {
				k.gradeLine(wire.Poor)
			}
		}
		if k.now != want {
			t.Errorf("with %d bytes its line is poor after %v, want %v", bytes, k.now, want)
		}
	}
}
