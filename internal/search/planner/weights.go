package planner

import (
	"math"

	"tidewater/internal/model/query"
)

// weightsOf returns BM25's weights for one index over the members' records.
//
// No report is held back for being unlike the others. An archive with most of the records does decide the weights of one
// index, and nothing tells it from a member that only claims them.
func weightsOf(members []weighed, scored int) query.Weights {
	var records, words float64
	holding := make([]float64, scored)
	largest, scale := sampleScale(members)
	for i, m := range members {
		if m.stats == nil {
			continue
		}
		times := 1.0
		if m.estimated && i != largest {
			times = scale
		}
		records, words = records+times*float64(m.stats.Records), words+times*float64(m.stats.Words)
		for k, n := range m.stats.Holding {
			holding[k] += times * float64(n)
		}
	}
	w := query.Weights{MeanWords: float32(min(max(words/max(records, 1), 1), query.MaxWeight))}
	for _, n := range holding {
		w.IDF = append(w.IDF, query.IDF(int64(math.Round(records)), int64(math.Round(n))))
	}
	return w
}

// sampleScale returns the factor that makes the statistics of a sample stand for all the members that are estimated.
//
// A manifest's size may be false. So the largest of them stands only for itself if it has replied, and otherwise is
// taken to be no larger than the rest together. Its index is returned too.
func sampleScale(members []weighed) (largest int, scale float64) {
	largest = -1
	for i, m := range members {
		if m.estimated && (largest < 0 || m.records > members[largest].records) {
			largest = i
		}
	}
	var rest, told float64
	for i, m := range members {
		if size := float64(max(m.records, 1)); m.estimated && i != largest {
			rest, told = rest+size, told+size*float64(one(m.stats != nil))
		}
	}
	if largest >= 0 && members[largest].stats == nil {
		rest += min(float64(members[largest].records), rest)
	}
	return largest, rest / max(told, 1)
}
