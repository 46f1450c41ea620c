package admission

import (
	"testing"
	"time"
)

func TestAWriteWaitsOutAPriceThatCanBeGoneByItsNextTry(t *testing.T) {
	const now = time.Hour
	for lasting, want := range map[Price]Verdict{0.8: Held, 3: Refused} {
		c := New(0, func() int { return 8 })
		c.price, c.lasting, c.stepped = lasting, lasting, now
		if got := c.Try(now, NewWrite(now, 400, 0)); got != want {
			t.Errorf("at a price of %v the verdict is %d, want %d", lasting, got, want)
		}
	}
}
