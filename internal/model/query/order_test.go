package query

import "testing"

func TestAWordInNearlyAllRecordsStillRanksThem(t *testing.T) {
	for _, records := range []int64{3, 5_000_000, 60_000_000_000} {
		for _, holders := range [][]int64{{records}, {records - 1}, {records, 1}} {
			w := WeightsOf(records, 20*records, holders)
			once, twice, short := w.Rank([]uint32{1}, 20), w.Rank([]uint32{2}, 20), w.Rank([]uint32{1}, 10)
			if once == 0 || twice <= once || short <= once && len(holders) == 1 {
				t.Errorf("%v of %d: ranks %d, %d with the word twice, and %d if short", holders, records, once, twice, short)
			}
			last := len(holders) - 1
			if w.IDF[last] > MaxWeight || w.IDF[last]/w.IDF[0] != IDF(records, holders[last])/IDF(records, holders[0]) {
				t.Errorf("%v of %d: weights %v", holders, records, w.IDF)
			}
		}
	}
}
