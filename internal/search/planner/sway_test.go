package planner

import (
	"math"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/search/ask"
)

func reporting(size, holding0, holding1 int64) weighed {
	return weighed{eligible: true, size: size, stats: &ask.Stats{Records: size, Words: 20 * size, Holding: []int64{holding0, holding1}}}
}

func TestAMemberWhoseManifestAgreesWithItsLieCannotSetTheWeights(t *testing.T) {
	const huge = 1 << 42
	for _, n := range []int{2, 8, 400} {
		honest := make([]weighed, n)
		for i := range honest {
			if honest[i] = reporting(10_000, 5000, 20); i >= sampleSize {
				honest[i].stats = nil
			}
		}
		want := estimateWeights(honest, 2)
		silent, terse := reporting(huge, 0, 0), reporting(huge, 0, 0)
		silent.stats, terse.stats.Words = nil, 1
		for i, liar := range []weighed{reporting(huge, 0, huge), reporting(huge, huge, huge), reporting(10_000, 0, 10_000), reporting(3, 3, 3), silent, terse} {
			got := estimateWeights(append(honest[:n:n], liar), 2)
			if got.IDF[1] < want.IDF[1]/2.01 || got.IDF[1] > want.IDF[1]*2.01 || got.IDF[0] > want.IDF[0]*2.01 || got.MeanWords < want.MeanWords/lengthSlack {
				t.Errorf("among %d, liar %d turns %+v into %+v", n, i, want, got)
			}
		}
	}
}

func TestUnevenHonestAlliancesGetTheWeightsOfOneIndex(t *testing.T) {
	for i, members := range [][]weighed{
		{reporting(1e6, 900_000, 3), reporting(10, 0, 1)},
		{reporting(1e6, 400_000, 3), reporting(10, 2, 0), reporting(10, 6, 0)},
		{reporting(1e4, 9000, 0), reporting(1e6, 0, 50), reporting(1e5, 0, 9), reporting(500, 0, 0)},
		{reporting(1e4, 1e4, 80), reporting(2e4, 2e4, 9), reporting(3e4, 2e4, 30)},
	} {
		var size int64
		var holding [2]int64
		for _, m := range members {
			size, holding[0], holding[1] = size+m.size, holding[0]+m.stats.Holding[0], holding[1]+m.stats.Holding[1]
		}
		for k, got := range estimateWeights(members, 2).IDF {
			if want := query.IDF(size, holding[k]); math.Abs(float64(got-want)) > 1e-6 {
				t.Errorf("alliance %d, word %d: got %v, want %v", i, k, got, want)
			}
		}
	}
}
