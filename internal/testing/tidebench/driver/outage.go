package driver

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

// Outage says what the nodes that were down cost. All but its first two fields describe the checked searches that
// the baseline run has too. The ideal is to complete those for which no such node was eligible in the baseline.
type Outage struct {
	Down     int     `json:"down"`
	Writes   int     `json:"writes"` // requests that found their node down
	Compared int     `json:"compared"`
	Complete float64 `json:"complete"`
	Ideal    float64 `json:"ideal"`
	Ratio    float64 `json:"ratio"` // of those two; outranking can lift it above 1
	// IdealComplete is the share of the ideal's own searches that were complete.
	IdealComplete float64 `json:"ideal_complete"`
	// Spoiled counts, by archive, the ideal's searches that lacked it.
	Spoiled map[string]int `json:"spoiled"`
}

func numbersOf(cluster *testbed.Cluster, archives []string) ([]int, error) {
	var numbers []int
	all := cluster.Archives()
	for _, archive := range archives {
		number := slices.Index(all, archive)
		if number < 0 || slices.Contains(numbers, number) {
			return nil, fmt.Errorf("the archives that are down must be distinct members, and %q is not", archive)
		}
		numbers = append(numbers, number)
	}
	return numbers, nil
}

// toRunningNodes leaves out the writes that found their node down. Until its last reply a node was running.
func toRunningNodes(writes []WriteOutcome, down []int) []WriteOutcome {
	lastReply := map[int]int64{}
	for _, w := range writes {
		if w.Replied {
			lastReply[w.Archive] = max(lastReply[w.Archive], w.Ended)
		}
	}
	return slices.DeleteFunc(slices.Clone(writes), func(w WriteOutcome) bool {
		return w.Ended > lastReply[w.Archive] && slices.Contains(down, w.Archive)
	})
}

func (u *Outage) compare(sample map[string][]Judged, standard Standard) error {
	if standard.Baseline == nil {
		return nil
	}
	needed := map[uint64]bool{} // by the query's number: one of the archives was eligible
	for _, s := range standard.Baseline.Samples {
		eligible := gjson.GetBytes(s.Reply, "coverage.eligible_archives").Array()
		needed[s.Number] = slices.ContainsFunc(eligible, func(archive gjson.Result) bool { return slices.Contains(standard.Down, archive.Str) })
	}
	var complete, ideal, both int
	u.Spoiled = map[string]int{}
	for _, j := range slices.Concat(slices.Collect(maps.Values(sample))...) {
		needs, known := needed[j.Number]
		if !known || time.Duration(j.Second)*time.Second < standard.DownFrom {
			continue
		}
		u.Compared++
		done := 0
		if j.Coverage.Status == oracle.Complete {
			done = 1
		}
		if complete += done; !needs {
			ideal, both = ideal+1, both+done
			for _, m := range j.Coverage.Missing {
				u.Spoiled[m.Archive]++
			}
		}
	}
	if u.Compared == 0 {
		return errors.New("the baseline has none of this run's checked searches: give both the same seed")
	}
	u.Complete, u.Ideal, u.Ratio, u.IdealComplete = ratio(complete, u.Compared), ratio(ideal, u.Compared), ratio(complete, ideal), ratio(both, ideal)
	return nil
}

// String returns a few lines for people.
func (u *Outage) String() string {
	text := fmt.Sprintf("%d nodes down: %d more write requests found them so\n", u.Down, u.Writes)
	if u.Compared > 0 {
		text += fmt.Sprintf("of %d searches in the baseline too, %.1f%% were complete, ideal %.1f%%, ratio %.3f; of the ideal's own, %.1f%%\n",
			u.Compared, 100*u.Complete, 100*u.Ideal, u.Ratio, 100*u.IdealComplete)
	}
	worst := slices.SortedFunc(maps.Keys(u.Spoiled), func(a, b string) int { return cmp.Or(u.Spoiled[b]-u.Spoiled[a], cmp.Compare(a, b)) })
	for _, archive := range worst[:min(len(worst), 5)] {
		text += fmt.Sprintf("%8d x spoiled by %s\n", u.Spoiled[archive], archive)
	}
	return text
}
