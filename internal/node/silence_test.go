package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewater/internal/summary/manifest"
)

func TestEachChangeOfSilenceIsLoggedOnce(t *testing.T) {
	var out strings.Builder
	s, now := silence{log: slog.New(slog.NewTextHandler(&out, nil)), members: map[string]heard{}}, time.Now()
	for i, step := range []struct {
		after               time.Duration
		silent, fresh, want string
	}{
		{0, "late never", "a b", ""},
		{silenceEvery, "a b never", "late", `msg="members went silent" archives=a,b silent=3`},
		{silenceEvery, "a b never", "late", ""},
		{manifest.Lease, "a b never", "late", `msg="members went silent" archives=never silent=3`},
		{silenceEvery, "b", "a late never", `msg="members returned" archives=a,never silent=1`},
		{silenceEvery, "b", "a late never", ""},
	} {
		out.Reset()
		now = now.Add(step.after)
		s.look(now, strings.Fields(step.silent), strings.Fields(step.fresh))
		if got := out.String(); !strings.Contains(got, step.want) || strings.Count(got, "\n") != min(len(step.want), 1) {
			t.Errorf("look %d logged %q", i, got)
		}
	}
}
