package writeorder

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/node/port/arrival"
)

func TestAnOrderRefusesWhatArrivedBeforeItBegan(t *testing.T) {
	before, order := time.Now().Add(-time.Second), New()
	for at, want := range map[time.Time]error{before: ErrOvertaken, time.Now(): nil} {
		place := order.Join(arrival.Window{Earliest: at, Latest: at, Noticed: at}, Unknown{})
		if err := place.InTurn(idset.Set{1}, false, func(func()) error { return nil }); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		place.Leave()
	}
}
