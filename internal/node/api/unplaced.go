package api

import (
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/bug"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

func (s *search) parseUnplaced(p params) error {
	wanted, err := p.flag("unplaced")
	if wanted && (s.Since != nil || isAggregation(s.http)) {
		return badRequest("unplaced belongs to a search, and not to /aggregate or /changes")
	} else if wanted {
		s.unplaced = new(int64)
	}
	return err
}

func (s *server) searchWithUnplaced(ctx context.Context, asked *search) (result planner.Result) {
	account := s.transit.Open()
	defer account.Release()
	result, *asked.unplaced = countBeside(asked.Request, asked.Query.Unplaced(),
		func(page planner.Request) planner.Result { return asked.lease.Search(ctx, page) },
		func(count planner.Request) planner.Result {
			count.Memory = account
			return s.node.Search(ctx, count)
		})
	return result
}

// countBeside runs a search and, at the same time, counts the matches of another query. An archive that either lacks has no part in the other.
func countBeside(req planner.Request, other *query.Query, search, count func(planner.Request) planner.Result) (planner.Result, int64) {
	began, page, second := time.Now(), req, req
	page.Explain, second.Explain = true, true
	second.Query, second.Page, second.Aggregate = other, query.Page{Count: true}, true
	if req.MaxFanout > 0 {
		page.MaxFanout, second.MaxFanout = req.MaxFanout-req.MaxFanout/2, req.MaxFanout/2
	}
	if req.MinCoverage < 1 { // which leaves time to get the page again
		second.Deadline -= req.Deadline / 3
	}
	var counted planner.Result
	var counting errgroup.Group
	counting.Go(func() (err error) {
		defer bug.Contain(&err)
		counted = count(second)
		return nil
	})
	found := search(page)
	if err := counting.Wait(); err != nil {
		panic(err) // in the request's own goroutine, it costs only that
	}
	if found.Refusal+counted.Refusal == "" && req.MinCoverage < 1 && slices.ContainsFunc(counted.Coverage.Missing, found.HasPartOf) {
		page.Archives.Except, page.Deadline = slices.Clone(page.Archives.Except), max(req.Deadline-time.Since(began), 0)
		for _, m := range counted.Coverage.Missing {
			page.Archives.Except = append(page.Archives.Except, m.Archive)
		}
		found = search(page)
	}
	return found.Beside(&counted, &req)
}

// appendUnplaced appends that member of a page and a comma, if it was wanted. A page that is withheld has no answers to count.
func (s *search) appendUnplaced(b []byte, result *planner.Result) []byte {
	if s.unplaced == nil || result.Coverage.Status == coverage.Refused {
		return b
	}
	count := *s.unplaced
	if result.Coverage.Answered == 0 {
		count = 0
	}
	return append(strconv.AppendInt(append(b, `"numberUnplaced":`...), count, 10), ',')
}
