package judge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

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

func TestSimplifiedCallsHaveAnOrderExactlyIfTheOriginalsHave(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	verdicts, shortened := map[bool]int{}, map[bool]int{}
	for range 40000 {
		var operations []porcupine.Operation
		var ranks [len(kinds)]int
		for range 2 + dice.IntN(7) {
			version, kind := 10+dice.Uint64N(3), dice.IntN(len(kinds))
			s := step{finds: []uint64{absent, present, version}[dice.IntN(3)]}
			if dice.IntN(2) == 0 {
				s, _ = stepOf(&history.Write{Call: history.Call{Status: 200}, Kind: kinds[kind]}, &history.Record{})
				s.to = min(s.to, version)
			}
			sent := dice.Int64N(8)
			done := sent + dice.Int64N(8)
			if s.changes && dice.IntN(5) == 0 {
				ranks[kind]++
				s.inDoubt, s.rank, done = true, ranks[kind], int64(never)
			}
			operations = append(operations, porcupine.Operation{Input: s, Call: sent, Return: done})
		}
		fewer, want := simplified(operations), porcupine.CheckOperations(recordModel, operations)
		if porcupine.CheckOperations(recordModel, fewer) != want {
			t.Fatalf("the verdict on %+v is %v, but not on %+v", operations, want, fewer)
		}
		if verdicts[want]++; len(fewer) < len(operations) {
			shortened[want]++
		}
	}
	if min(shortened[true], shortened[false]) < 1000 {
		t.Errorf("of the verdicts %v, only %v were on fewer calls", verdicts, shortened)
	}
}

func TestAnOrderIsFoundForManyCallsThatWaitedForAPausedNode(t *testing.T) {
	operations := []porcupine.Operation{
		{Input: step{finds: anyState, changes: true, to: 10}, Call: 0, Return: 1},
		{Input: step{finds: 10}, Call: 100, Return: 101}, // so none of those that wait has taken effect yet
	}
	for i := range int64(40) {
		s := step{finds: absent}
		switch i % 8 {
		case 0:
			s = step{finds: present, changes: true, to: absent}
		case 4:
			s = step{finds: anyState, changes: true, to: uint64(20 + i)}
		}
		operations = append(operations, porcupine.Operation{Input: s, Call: 2 + i, Return: 200 + i*7%10})
	}
	if result := porcupine.CheckOperationsTimeout(recordModel, simplified(operations), time.Minute); result != porcupine.Ok {
		t.Error(result)
	}
}
