package answer

import (
	"errors"
	"testing"

	"tidewater/internal/base/bug"
	"tidewater/internal/transport/ask"
)

func TestAPanicCostsOnlyItsAsk(t *testing.T) {
	b := newBench(t, "kept")
	var logged error
	b.cfg.Failed = func(err error) { logged = err }
	current := b.cfg.Current
	b.cfg.Current = func(*ask.Request) bool { panic("planted") }
	b.ask(1, 1)
	if b.Serve(); len(b.replies) != 1 || b.replies[0].Status != ask.Failed || !errors.Is(logged, bug.ErrPanic) {
		t.Fatalf("replied %+v, and logged %v", b.replies, logged)
	}
	if b.cfg.Current = current; len(b.search(1)) != 1 {
		t.Error("the next ask was not answered")
	}
}
