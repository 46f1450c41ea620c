package writeorder

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/idset"
)

func TestAFenceRefusesOnlyEarlierWritesThatWereGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o Order
		join := func(from Origin) *Place { return o.Join(exactly(time.Now()), from) }
		id := uint64(0)
		write := func(p *Place) error {
			id++
			return p.InTurn(idset.Set{id}, false, func(func()) error { return nil })
		}
		for _, fence := range []func(){func() { join(Unknown{}).Fence() }, func() { o.InEpoch(2) }} {
			slow, givenUp := join(Unknown{}), join(gone{})
			time.Sleep(time.Second)
			fence()
			if got := [...]error{write(slow), write(givenUp), write(join(gone{}))}; got[0] != nil || !errors.Is(got[1], ErrOvertaken) || got[2] != nil {
				t.Errorf("the writes got %v", got)
			}
		}
	})
}
