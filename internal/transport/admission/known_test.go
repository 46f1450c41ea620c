package admission

import (
	"testing"

	"tidewater/internal/base/wire"
)

// This is expected to fail. The flood is the same, from one member or from two.
func TestKnownTwoMembersThatFloodRaiseThePriceForAll(t *testing.T) {
	dearest := func(flooders int) (price Price) {
		o := newOwner()
		o.run(func(tick int) {
			for i := 0; tick%250 == 0 && i < 400; i++ {
				o.ask(wire.MachineID(1+i%flooders), 24*ms, 0)
			}
			price = max(price, o.OwnPrice(o.now))
		})
		return price
	}
	if one, two := dearest(1), dearest(2); one > 0 || two == 0 {
		t.Fatalf("the common price was %.1f beside one, and %.1f beside two, so docs/known-issues.md should say otherwise", one, two)
	}
	t.Log("fails as expected")
}
