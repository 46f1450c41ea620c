package importer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAttemptHasNoLimitOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := Uploader{Waiting: func(error) {}}
		if err := u.retry(t.Context(), true, func(ctx context.Context) error {
			time.Sleep(10 * time.Minute) // a batch on a slow line
			return ctx.Err()
		}); err != nil {
			t.Error(err)
		}
	})
}
