package logs

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodIsCountedAndHidesNoOtherMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log := Bounded(slog.New(slog.NewTextHandler(&out, nil)))
		for range 1000 {
			log.With("a", 1).Warn("flood")
		}
		log.Warn("rare")
		time.Sleep(lineCost * time.Second)
		log.Warn("flood")
		log.Warn("flood")
		if text := out.String(); strings.Count(text, "flood") != 11 || !strings.Contains(text, "rare") || !strings.HasSuffix(text, "flood omitted=990\n") {
			t.Error(text)
		}
	})
}
