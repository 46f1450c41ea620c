package witness

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
)

func TestAMessageBeyondTheBudgetIsTakenAndPaidFor(t *testing.T) {
	b := inbox{budgets: map[wire.MachineID]ratelimit.Bucket{}}
	long := &register.Message{Kind: register.Append, Entries: [][]byte{make([]byte, 40<<20)}}
	for _, step := range []struct {
		at    time.Duration
		taken int
	}{{0, 1}, {time.Second, 0}, {4 * time.Second, 1}} {
		if b.put(received{at: clock.Instant{Mono: step.at}, register: long}); len(b.take()) != step.taken {
			t.Errorf("not %+v", step)
		}
	}
}
