package manifest

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/testing/mutate"
)

func tierAt(epoch record.Time) *tier { return newTier(filter.NewBuilder(0, 1).Finish(), epoch, 0) }

func TestMarksTileTheAges(t *testing.T) {
	for mark := -maxMark; mark < maxMark; mark++ {
		if first, last := leastAge(mark), leastAge(mark+1)-1; last < first || markOf(first) != mark || markOf(last) != mark {
			t.Fatalf("mark %d has the ages %d to %d", mark, first, last)
		}
	}
	if mark := markOf(int64((record.MaxTime-record.MinTime)/second) + 2); mark >= maxMark {
		t.Errorf("the greatest age has the mark %d", mark)
	}
}

func TestAValueFitsAndCoversItsUsage(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 3000 {
		epoch := [...]record.Time{record.MinTime, 0, 18e14, 2534e14}[rng.IntN(4)]
		time := func() record.Time {
			return min(max(epoch+record.Time(rng.Int64N(2<<rng.IntN(59)))*record.Time(1-2*rng.IntN(2)), record.MinTime), record.MaxTime)
		}
		records := make([]*record.Record, 1+rng.IntN(1+rng.IntN(80)))
		for i := range records {
			at := time()
			records[i] = &record.Record{Text: string(rune('a'+i%26)) + " kelp", Sort: at, Span: record.Span{Start: at, End: at + (at&1)*(record.MaxTime-at)>>(8+rng.IntN(50))}}
		}
		var u summary.Usage
		fresh := rng.IntN(2) == 0
		_ = summary.Of(records).Keys(func(e summary.Entry) bool {
			if e.Key == summary.TermKey("kelp") {
				u.Set(e.Uses)
			}
			return true
		})
		value := appendValue([]byte{}, &u, epoch, fresh)
		spans, neighbours := tierAt(epoch).readValue(nil, value, fresh)
		if left := without(u.Spans(), spans); len(value) > filter.MaxValue || len(left) > 0 || !fresh && neighbours != u.Neighbours || spans[0].End == whenever {
			t.Fatalf("the value %x at the epoch %v leaves out %v, or has other neighbours", value, epoch, left)
		}
	}
}

// An owner may sign any bytes as a value.
func FuzzValue(f *testing.F) {
	mutate.Add(f, []byte{3, 0, 9, 2, 7, 1})
	tier := tierAt(18e14)
	f.Fuzz(func(t *testing.T, value []byte) {
		if spans, _ := tier.readValue(nil, value, len(value)%2 == 0); len(spans) == 0 || len(spans) > len(value)+1 {
			t.Errorf("%d spans", len(spans))
		}
	})
}
