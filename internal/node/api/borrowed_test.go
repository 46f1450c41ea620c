package api

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/memory"
)

// unheardMirror has had no news of its tokens. It notes until when it was allowed to wait for some.
type unheardMirror struct {
	*fakeNode
	limits chan time.Time
}

func (m unheardMirror) Revoked(string) bool { return false }

func (m unheardMirror) ConfirmTokens(ctx context.Context) error {
	limit, _ := ctx.Deadline()
	m.limits <- limit
	return errors.New("no news")
}

func TestAnUnconfirmedTokenIsRefusedOnTimeAndWithCoverage(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(1))
	mirror := unheardMirror{f.fakeNode, make(chan time.Time, 1)}
	srv := unstarted(t, Handler(f.cfg, mirror, slog.New(slog.DiscardHandler)), memory.NewBudget(transitBudget))
	srv.Start()
	f.url = srv.URL
	for path, reason := range map[string]string{
		"/search": `"recovering"`, "/aggregate": `"recovering"`, "/changes": `"recovering"`, "/collections/a0000/items": `"recovering"`, "/collections/a0000/items/r0": "",
	} {
		f.want(f.call(503, "GET "+path, ""), "coverage.missing.0.reason", reason)
		if limit := <-mirror.limits; limit.IsZero() || time.Until(limit) > 750*time.Millisecond {
			t.Errorf("%s may wait until %v", path, limit)
		}
	}
	f.call(503, "GET /collections", "")
}
