package planner

import (
	"math"

	"tidewater/internal/model/query"
)

// A weight is made of a number of records, and of one other figure of those records.
type weight func(records, figure float64) float64

func meanLength(records, words float64) float64 {
	return min(max(words/max(records, 1), 1), query.MaxWeight)
}

func rarity(records, holding float64) float64 {
	return float64(query.IDF(int64(math.Round(records)), int64(math.Round(holding))))
}

// pool is the reports of the members that have records. It bounds how far any one of them sways a weight.
type pool struct {
	reports []figures
	total   figures
}

func newPool(reports []figures, scored int) pool {
	p := pool{total: make(figures, holding+scored)}
	for _, report := range reports {
		if report == nil || report[records] == 0 {
			continue
		}
		p.reports = append(p.reports, report)
		for k, n := range report {
			p.total[k] += n
		}
	}
	return p
}

// bounded returns the weight made of figure k over all reports, unless one member alone has moved it too far.
//
// For each member, the others give a range: their weights when each of them in turn is left out too. The result lies
// within a factor of slack of every such range. A member that lies has no part in its own range, and can only widen
// those of the others. Any two ranges share the weight without both their members, so some value lies in them all.
// Of two members, neither has a range: nothing shows which is right.
//
// If exempt is set, a member may decide a figure to which no other adds. Its weight then ranks only that member's records.
func (p pool) bounded(k int, of weight, slack float64, exempt bool) float64 {
	result := of(p.total[records], p.total[k])
	if len(p.reports) < 3 {
		return result
	}
	// A word that most records hold has a weight near 0, where a factor would allow next to nothing.
	above := func(w float64) float64 { return max(w*slack, w+math.Ln2) }
	below := func(w float64) float64 { return min(w/slack, w-math.Ln2) }
	for i, own := range p.reports {
		if w := of(p.total[records]-own[records], p.total[k]-own[k]); result >= below(w) && result <= above(w) {
			continue
		}
		var others [2]float64 // summed afresh, since a huge report rounds the total
		for j, f := range p.reports {
			if j != i {
				others[0], others[1] = others[0]+f[records], others[1]+f[k]
			}
		}
		if exempt && others[1] == 0 {
			continue
		}
		least, most := math.Inf(1), 0.0
		for j, f := range p.reports {
			if j != i {
				w := of(others[0]-f[records], others[1]-f[k])
				least, most = min(least, w), max(most, w)
			}
		}
		result = min(max(result, below(least)), above(most))
	}
	return result
}
