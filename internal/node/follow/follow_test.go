package follow

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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

func TestOnlyTheNewestCopiesOfReplacedRecordsAreKept(t *testing.T) {
	var c copies
	dir := t.TempDir()
	for i := range mostCopies + 2 {
		path := filepath.Join(dir, fmt.Sprintf("%04d", i))
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		c.add(path)
	}
	if left, _ := os.ReadDir(dir); len(left) != mostCopies || left[0].Name() != "0002" {
		t.Errorf("%d are left", len(left))
	}
}
