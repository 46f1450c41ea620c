package planner

import (
	"tidewater/internal/model/query"
	"tidewater/internal/search/ask"
	"tidewater/internal/transport/wire"
)

const (
	// sizeSlack caps the records that an eligible archive's statistics count for, as a multiple of those in its
	// manifest. It is over 1 because statistics include deleted records.
	sizeSlack = 2
	// One member may move the mean length of records by a factor of lengthSlack, and a word's weight by weightSlack.
	lengthSlack, weightSlack = 8, 2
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
// Each report is capped first. A bystander counts in each figure for no more than all the others together. An eligible
// member's own records are among those ranked, so it may instead count for up to sizeSlack times the records in its
// signed manifest. Since that may be false too, each weight is then held near what the other members would give it.
func estimateWeights(members []weighed, scored int) query.Weights {
	scales := sampleScales(members)
	reports, heardAll := make([]figures, len(members)), true
	for i, m := range members {
		if m.stats == nil {
			heardAll = heardAll && !m.eligible
			continue
		}
		for _, n := range append([]int64{m.stats.Records, m.stats.Words}, m.stats.Holding...) {
			reports[i] = append(reports[i], float64(n)*scales[i])
		}
	}
	total := newPool(reports, scored).total
	for i, m := range members {
		if reports[i] != nil {
			reports[i].limit(total, m.eligible, sizeSlack*float64(m.size)*scales[i], longestBut(members, i))
		}
	}
	p := newPool(reports, scored)
	w := query.Weights{MeanWords: float32(p.bounded(words, meanLength, lengthSlack, false))}
	for k := range scored {
		w.IDF = append(w.IDF, float32(p.bounded(holding+k, rarity, weightSlack, heardAll)))
	}
	return w
}

// longestBut returns the greatest mean length of records that any member but one reports.
func longestBut(members []weighed, but int) float64 {
	longest := 1.0
	for i, m := range members {
		if i != but && m.stats != nil {
			longest = max(longest, meanLength(float64(m.stats.Records), float64(m.stats.Words)))
		}
	}
	return longest
}

// limit applies those caps to one member's report. total is the sum of all reports, this one included, and signed is
// the cap on records that follows from the member's manifest. longest is the greatest mean length in another
// report, which no other member can lower.
func (f figures) limit(total figures, eligible bool, signed, longest float64) {
	otherRecords, otherWords := total[records]-f[records], total[words]-f[words]
	if otherRecords <= 0 || f[records] == 0 {
		return
	}
	mostRecords, mostWords := otherRecords, otherWords
	if eligible {
		mostRecords = max(otherRecords, signed)
		mostWords = lengthSlack * longest * min(mostRecords, f[records])
	}
	share := min(mostRecords/f[records], 1)
	for k, n := range f {
		if f[k] = n * share; k >= holding && !eligible {
			f[k] = min(f[k], max(total[k]-n, 1))
		}
	}
	f[words] = min(f[words], mostWords)
}

// sampleScales returns, for each member that has replied, the factor that makes its statistics stand for its share of
// the members that have not. The eligible members and the bystanders are scaled separately.
//
// A manifest's size may be false. So the largest member of each set stands only for itself if it has replied, and
// otherwise is taken to be no larger than the rest of its set together.
func sampleScales(members []weighed) []float64 {
	scales := make([]float64, len(members))
	for _, eligible := range []bool{false, true} {
		largest := -1
		for i, m := range members {
			if m.eligible == eligible && (largest < 0 || m.size > members[largest].size) {
				largest = i
			}
		}
		if largest < 0 {
			continue
		}
		var rest, told float64
		for i, m := range members {
			if size := float64(max(m.size, 1)); m.eligible == eligible && i != largest {
				rest, told = rest+size, told+size*float64(one(m.stats != nil))
			}
		}
		if members[largest].stats == nil {
			rest += min(float64(members[largest].size), rest)
		}
		for i, m := range members {
			if m.eligible == eligible {
				scales[i] = rest / max(told, 1)
			}
		}
		scales[largest] = 1
	}
	return scales
}
