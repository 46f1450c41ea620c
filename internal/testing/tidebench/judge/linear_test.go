package judge

import (
	"testing"

	"tidewater/internal/testing/tidebench/history"
)

func TestOnlyADiskThatGoesBackToBeforeAWriteInDoubtExcusesItsLoss(t *testing.T) {
	for name, c := range map[string]struct {
		copied, putBack float64
		mirrors, want   bool
		paired          []int
	}{
		"no mirror":               {copied: 190, putBack: 210, want: true},
		"an unpaired mirror":      {copied: 190, putBack: 210, mirrors: true, want: true},
		"a paired one":            {copied: 190, putBack: 210, mirrors: true, paired: []int{0}},
		"an earlier old disk":     {copied: 15, putBack: 20},
		"the same, with a mirror": {copied: 15, putBack: 20, mirrors: true},
		"a later copy":            {copied: 300, putBack: 310},
	} {
		h := &history.History{}
		h.Archives, h.Mirrors, h.Paired = []string{"a"}, c.mirrors, c.paired
		h.Faults = []*history.Fault{{At: at(c.putBack), Kind: history.OldDisk, Archives: h.Archives, Copied: at(c.copied)}}
		j := &judge{History: h, faults: readFaults(h)}
		if got := j.takenBackBy(&history.Write{Call: call(0, 200, 503)}) != 0; got != c.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}
