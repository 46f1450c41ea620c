package api

import (
	"slices"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

func TestAnArchiveThatAnswersOnlyOneOfTwoSearchesHasNoPartInEither(t *testing.T) {
	// Each of a, b and c has one match of each search. The page lacks b, and the count c.
	without := func(lacking string) func(planner.Request) planner.Result {
		return func(req planner.Request) (r planner.Result) {
			r.Coverage.EligibleArchives = req.Archives.Of([]string{"a", "b", "c"})
			for _, archive := range r.Coverage.EligibleArchives {
				if archive == lacking {
					r.Coverage.Missing = append(r.Coverage.Missing, coverage.Missing{Archive: archive})
				} else {
					r.Hits = append(r.Hits, planner.Hit{Position: query.Position{Archive: archive}})
					r.Counts.AddArchive(archive, 1, nil, nil)
				}
			}
			return r
		}
	}
	r, counted := countBeside(planner.Request{MinCoverage: 0.3}, query.All(), without("b"), without("c"))
	c := r.Coverage
	if len(r.Hits) != 1 || counted != 1 || c.Status != coverage.Partial || !slices.Equal([]int{c.Eligible, c.Answered, len(c.Missing)}, []int{3, 1, 2}) {
		t.Errorf("%d were counted beside %+v", counted, r)
	}
	if withheld := r.Withheld().Coverage; len(withheld.Missing) != 3 {
		t.Errorf("a page that is withheld lacks %v", withheld.Missing)
	}
	if r, _ = countBeside(planner.Request{MinCoverage: 0.6}, query.All(), without("b"), without("c")); r.Coverage.Status != coverage.Refused || r.Hits != nil {
		t.Errorf("a third of the archives passed for 60%%: %+v", r)
	}
}
