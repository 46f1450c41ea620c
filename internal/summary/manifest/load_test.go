package manifest

import (
	"testing"
	"time"
)

func TestAFoldWaitsForTheMergeOfALoadButNotForEver(t *testing.T) {
	for records, want := range map[int64]time.Duration{0: minCalm, 1000: minCalm, 1_000_000: 25 * time.Second, 100_000_000: loadCalms * congestedCalm} {
		l, now := load{calm: minCalm}, time.Duration(0)
		for wait := l.untilMerged(now, records); wait > 0; wait = l.untilMerged(now, records) {
			if now += wait; l.untilMerged(now, 0) > 0 {
				t.Fatalf("at %v, the fold would wait though the merge has ended", now)
			}
		}
		if now != want {
			t.Errorf("with %d records unmerged, the fold waits %v, want %v", records, now, want)
		}
	}
}
