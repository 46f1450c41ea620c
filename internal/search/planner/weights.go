package planner

import (
	"math"

	"tidewater/internal/model/query"
	"tidewater/internal/search/ask"
	"tidewater/internal/transport/wire"
)

const (
	// sizeSlack caps the records that an eligible archive's statistics count for, as a multiple of those in its
	// manifest. It is over 1 because statistics include deleted records.
	sizeSlack = 2
	// lengthSlack caps the mean length of an eligible archive's records, as a multiple of the mean over the other
	// archives.
	lengthSlack = 8
)

// weighed is a member whose records count towards the weights.
type weighed struct {
	id       wire.NodeID
	eligible bool
	size     int64      // its records, by its manifest
	stats    *ask.Stats // nil unless it has replied
}

// figures are word statistics. The elements at the indexes records and words count all records and all their words.
// From the index holding on, there is one for each scored word: the records that hold it.
type figures []float64

const records, words, holding = 0, 1, 2

// estimateWeights returns BM25's weights for the whole alliance.
//
// Each report is capped, so that one member's false statistics cannot set the weights. A bystander counts in each
// figure for no more than all the others together. An eligible member's own records are among those ranked, so it may
// instead count for up to sizeSlack times the records in its signed manifest.
func estimateWeights(members []weighed, scored int) query.Weights {
	scales := sampleScales(members)
	reports, total := make([]figures, len(members)), make(figures, holding+scored)
	for i, m := range members {
		if m.stats == nil {
			continue
		}
		for k, n := range append([]int64{m.stats.Records, m.stats.Words}, m.stats.Holding...) {
			reports[i] = append(reports[i], float64(n)*scales[one(m.eligible)])
			total[k] += reports[i][k]
		}
	}
	sum := make(figures, len(total))
	for i, report := range reports {
		if m := members[i]; report != nil {
			report.limit(total, m.eligible, sizeSlack*float64(m.size)*scales[1])
		}
		for k, n := range report {
			sum[k] += n
		}
	}
	w := query.Weights{MeanWords: float32(min(max(sum[words]/max(sum[records], 1), 1), query.MaxWeight))}
	for _, n := range sum[holding:] {
		w.IDF = append(w.IDF, query.IDF(int64(math.Round(sum[records])), int64(math.Round(n))))
	}
	return w
}

// limit applies those caps to one member's report. total is the sum of all reports, this one included, and signed is
// the cap on records that follows from the member's manifest.
func (f figures) limit(total figures, eligible bool, signed float64) {
	otherRecords, otherWords := total[records]-f[records], total[words]-f[words]
	if otherRecords <= 0 || f[records] == 0 {
		return
	}
	mostRecords, mostWords := otherRecords, otherWords
	if eligible {
		mostRecords = max(otherRecords, signed)
		mostWords = lengthSlack * max(otherWords/otherRecords, 1) * min(mostRecords, f[records])
	}
	share := min(mostRecords/f[records], 1)
	for k, n := range f {
		if f[k] = n * share; k >= holding && !eligible {
			f[k] = min(f[k], max(total[k]-n, 1))
		}
	}
	f[words] = min(f[words], mostWords)
}

// sampleScales returns the factors that scale the sampled statistics up to all bystanders (index 0) and to all eligible
// members (index 1). The largest member is taken to be no larger than the others together.
func sampleScales(members []weighed) (scales [2]float64) {
	var all, largest float64
	for _, m := range members {
		all, largest = all+float64(m.size), max(largest, float64(m.size))
	}
	var whole, told [2]float64
	for _, m := range members {
		size := max(min(float64(m.size), all-largest), 1)
		if whole[one(m.eligible)] += size; m.stats != nil {
			told[one(m.eligible)] += size
		}
	}
	return [2]float64{whole[0] / max(told[0], 1), whole[1] / max(told[1], 1)}
}
