package dial

import (
	"testing"
	"time"
)

func TestOnlyStampsFromAfterTheLastGapAreBelieved(t *testing.T) {
	var g Gaps
	before, after := time.Now().Add(-time.Minute), time.Now().Add(time.Minute)
	for i, read := range []struct {
		stamp    time.Time
		early    uint32
		believed bool
	}{{time.Time{}, 0, false}, {before, 0, true}, {before, 1, false}, {before, 1, false}, {after, 1, true}} {
		if g.Believes(read.stamp, read.early) != read.believed {
			t.Errorf("read %d: %+v", i, read)
		}
	}
}
