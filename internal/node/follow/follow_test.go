package follow

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/clock"
)

func TestAFetchThatHangsShowsAsFailingAndIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		told := make(chan time.Time, 2)
		r, began := reader{overdue: func(error) { told <- time.Now() }}, time.Now()
		slow := func(ctx context.Context) error {
			clock.Sleep(ctx, 3*time.Hour)
			return ctx.Err()
		}
		if err := r.timed(t.Context(), slow); err == nil || time.Since(began) != time.Hour || (<-told).Sub(began) != 2*time.Minute {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		if err := r.timed(t.Context(), slow); err != nil {
			t.Errorf("a source that is only slow never gets through: %v", err)
		}
	})
}
