package judge

import (
	"slices"
	"testing"

	"tidewater/internal/testing/tidebench/history"
)

// How much a reply tells of who was outranked.
const (
	bare      = "without explain"
	explained = "with explain"
	named     = "with the outranked named"
)

// outrank returns a complete search whose full page of the ids is from one archive, while the other is outranked.
func (s *story) outrank(telling, archive string, sent float64, ids ...string) *history.Search {
	search := s.search(sent, ids...)
	c := search.Coverage
	search.Options.Limit, search.Next, c.Asked, c.Answered, c.Outranked = len(ids), true, 1, 1, 1
	if telling != bare {
		search.Options.Explain, c.EligibleArchives = true, s.Archives
	}
	if telling == named {
		c.OutrankedArchives = []string{archive}
	}
	return search
}

// At 75 the order is b2, b1, a1. Archive b writes b3 at 80.
func TestWronglyOutrankedArchivesAreCaught(t *testing.T) {
	for _, telling := range []string{bare, explained, named} {
		for _, silent := range []bool{false, true} {
			ofA := func(s *story, sent float64, ids ...string) *history.Search {
				return s.outrank(telling, "b", sent, ids...)
			}
			oldest := func(s *story) *history.Search {
				search := ofA(s, 75, "a1")
				search.Options.Order = history.Oldest
				return search
			}
			for name, c := range map[string]struct {
				doctor func(*story)
				want   []Check
			}{
				"rightly":                     {func(s *story) { oldest(s) }, nil},
				"hiding old records":          {func(s *story) { ofA(s, 75, "a1") }, []Check{Lease}},
				"hiding a write before as_of": {func(s *story) { ofA(s, 86, "a1").Query.IDs = []string{"a1", "b3"} }, []Check{AsOf}},
				"hiding one after as_of":      {func(s *story) { ofA(s, 84, "a1").Query.IDs = []string{"a1", "b3"} }, nil},
				"hiding one named in after": {func(s *story) {
					search := ofA(s, 84, "a1")
					search.Query.IDs, search.Options.After = []string{"a1", "b3"}, []string{"t5"}
				}, []Check{After}},
				"hiding one on a later page": {func(s *story) { ofA(s, 75, "a1").Previous = &s.items("b2")[0] }, []Check{Lease}},
				"past its last record":       {func(s *story) { ofA(s, 75, "a1").Previous = &s.items("b1")[0] }, nil},
				"in a count":                 {func(s *story) { search := oldest(s); search.Options.Count, search.Matched = true, new(3) }, []Check{TrueCoverage}},
				"by relevance":               {func(s *story) { oldest(s).Options.Order = history.Relevance }, []Check{TrueCoverage}},
				"on a short page":            {func(s *story) { oldest(s).Options.Limit++ }, []Check{TrueCoverage}},
				"with no next link":          {func(s *story) { oldest(s).Next = false }, []Check{TrueCoverage}},
				"left out of the ratio":      {func(s *story) { oldest(s).Coverage.Ratio = 0.5 }, []Check{TrueCoverage}},
				"called partial":             {func(s *story) { oldest(s).Coverage.Status = "partial" }, []Check{TrueCoverage}},
				"and missing too": {func(s *story) {
					oldest(s).Coverage.Missing = []history.Missing{{Archive: "b", Reason: "timeout"}}
				}, []Check{TrueCoverage}},
			} {
				s := newStory()
				if silent {
					for _, from := range []float64{74, 83} {
						s.note(from, history.Down)
						s.note(from+4, history.Up)
					}
					slices.SortFunc(s.Faults, func(a, b *history.Fault) int { return int(a.At - b.At) })
				}
				c.doctor(s)
				if report, err := s.judged(false); err != nil || !slices.Equal(report.Violated(), c.want) {
					t.Errorf("%s, %s, silent %t: want %q violated: %v\n%v", name, telling, silent, c.want, err, report)
				}
			}
		}
	}
}

func TestWhoIsOutrankedIsJudged(t *testing.T) {
	for name, c := range map[string]struct {
		doctor func(*story)
		want   []Check
	}{
		"a tie goes to the outranked": {func(s *story) {
			s.write(0, 40, "t7", "a3")
			s.Searches, s.Polls = nil, nil
			s.outrank(named, "a", 75, "b2")
		}, []Check{Lease}},
		"it shows a record": {func(s *story) { s.outrank(named, "b", 75, "b2") }, []Check{TrueCoverage}},
		"a dead node is said to answer in a refusal": {func(s *story) {
			search := s.outrank(explained, "b", 75, "b2")
			search.Status, search.Items, search.Next, search.Coverage.Status = 503, nil, false, "refused"
			s.Faults = append([]*history.Fault{{At: at(74), Kind: history.Down, Archives: s.Archives}, {At: at(76), Kind: history.Up, Archives: s.Archives}}, s.Faults...)
		}, []Check{TrueCoverage}},
		"unsupported is a reason": {func(s *story) { s.partial.Coverage.Missing[0].Reason = "unsupported" }, nil},
	} {
		s := newStory()
		c.doctor(s)
		slices.SortStableFunc(s.Writes, func(a, b *history.Write) int { return int(a.Sent - b.Sent) })
		if report, err := s.judged(false); err != nil || !slices.Equal(report.Violated(), c.want) {
			t.Errorf("%s: want %q violated: %v\n%v", name, c.want, err, report)
		}
	}
}
