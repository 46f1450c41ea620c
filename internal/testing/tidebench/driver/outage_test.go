package driver

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/testing/tidebench/oracle"
)

func TestOnlyWritesThatFoundTheirNodeDownAreExcused(t *testing.T) {
	counted := []WriteOutcome{
		{Archive: 1, Ended: 10},                // timed out while it was running
		{Archive: 1, Ended: 20, Replied: true}, // its last sign of life, though a refusal
		{Archive: 2, Ended: 30},                // it was not meant to stop
	}
	excused := []WriteOutcome{{Archive: 1, Ended: 21}, {Archive: 3, Ended: 5}}
	if got := toRunningNodes(slices.Concat(excused, counted), []int{1, 3}); !slices.Equal(got, counted) {
		t.Errorf("counted %+v", got)
	}
}

func TestOutageIsHeldAgainstWhoWasEligibleInTheBaseline(t *testing.T) {
	baseline := &Log{}
	for number, eligible := range []string{`"a"`, `"a","b"`, `"b"`, `"a"`, `"c"`, ``, `"a"`} {
		baseline.Samples = append(baseline.Samples, Sample{Number: uint64(number), Reply: []byte(`{"coverage":{"eligible_archives":[` + eligible + `]}}`)})
	}
	search := func(number uint64, second int32, missing ...oracle.Missing) Judged {
		j := Judged{Sample: &Sample{Number: number, Second: second}}
		if j.Coverage.Missing = missing; len(missing) == 0 {
			j.Coverage.Status = oracle.Complete
		}
		return j
	}
	b, other := oracle.Missing{Archive: "b"}, oracle.Missing{Archive: "c"}
	tooEarly, outranked, unpaired := search(0, 0, b), search(2, 1), search(99, 2)
	sample := map[string][]Judged{"bay": {tooEarly, search(1, 1, b), outranked, search(3, 1, b)}, "pan": {search(4, 1, b, other), search(5, 2), search(6, 2), unpaired}}
	standard := Standard{Down: []string{"b"}, DownFrom: time.Second, Baseline: baseline}
	var u Outage
	err := u.compare(sample, standard)
	if err != nil || u.Compared != 6 || u.Complete != 0.5 || u.Ideal != 4.0/6 || u.Ratio != 0.75 || u.IdealComplete != 0.5 ||
		!maps.Equal(u.Spoiled, map[string]int{"b": 2, "c": 1}) {
		t.Errorf("got %+v, %v", u, err)
	}
	if new(Outage).compare(map[string][]Judged{"pan": {unpaired}}, standard) == nil {
		t.Error("a baseline of other searches was accepted")
	}
}
