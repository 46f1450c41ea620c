package sim

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// holdings has the records of each archive, in an alliance whose stores do not change.
type holdings map[string][]*record.Record

// scannedRecords bounds the work of one call of judge.
const scannedRecords = 3_000_000

// judge checks the coverage of every search, all of which must have demanded a complete answer. It also holds an
// even sample of the answers against a scan of all records.
func (h holdings) judge(t *testing.T, searches []*Search) {
	var answers []*Search
	for _, s := range searches {
		switch c := &s.Coverage; {
		case !s.Done:
		case c.Answered > c.Asked || c.Asked > c.Eligible || len(c.Missing) != c.Eligible-c.Answered-c.Outranked || s.asOf() < s.began-staleLimit:
			t.Fatalf("the coverage is wrong: %v", s)
		case c.Status == coverage.Complete && len(c.Missing) == 0:
			answers = append(answers, s)
		case c.Status != coverage.Refused || len(s.Hits) > 0:
			t.Fatalf("neither complete nor refused: %v", s)
		}
	}
	records := 0
	for _, held := range h {
		records += len(held)
	}
	for i := 0; i < len(answers); i += 1 + len(answers)/max(scannedRecords/records, 30) {
		s := answers[i]
		page, want := s.request.Page, h.scan(s)
		same := func(a, b planner.Hit) bool { return a.Position == b.Position && bytes.Equal(a.Body, b.Body) }
		if !slices.EqualFunc(s.Hits, want[:min(len(want), page.Limit)], same) || len(want) > page.Limit && !s.More || page.Count && int(s.Count) != len(want) {
			t.Fatalf("a scan finds %d matches, and another page or count: %v", len(want), s)
		}
	}
}

// scan returns all matches of a search, in its order.
func (h holdings) scan(s *Search) (hits []planner.Hit) {
	page, scored := s.request.Page, s.request.Query.ScoredWords()
	page.Weights = s.Weights
	for archive, records := range h {
		q := s.request.Query.In(archive)
		for _, r := range records {
			if q.Match(r) {
				hits = append(hits, planner.Hit{Position: query.Position{Rank: page.Rank(r, scored), Archive: archive, ID: r.ID}, Body: r.JSON})
			}
		}
	}
	slices.SortFunc(hits, func(a, b planner.Hit) int { return a.Compare(b.Position) })
	return hits
}
