package planner

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/ask"
)

// maxEdges bounds the polygon edges that one search compares while it checks records, which comes to some tens of
// milliseconds. Comparing two shapes can take quadratic time. Past the bound, footprints are checked only by their
// bounding boxes.
const maxEdges = 1 << 22

// checker verifies that the records which members send match the search, and have the ranks claimed for them.
type checker struct {
	query  *query.Query // a copy whose regions add their work to edges
	page   *query.Page
	scored []string
	edges  int
}

func newChecker(q *query.Query, page *query.Page) *checker {
	c := &checker{page: page}
	c.query = q.Metered(func(edges int) bool {
		c.edges += edges
		return c.edges > maxEdges
	})
	if page.Order == query.Relevance {
		c.scored = q.ScoredWords()
	}
	return c
}

// check returns an error unless a hit's body is a Feature with that id and rank which matches the search.
func (c *checker) check(hit *ask.Hit, archive string) error {
	if err := c.fault(hit, c.query.In(archive)); err != nil {
		return fmt.Errorf("record %.80q: %w", hit.ID, err)
	}
	return nil
}

func (c *checker) fault(hit *ask.Hit, q *query.Query) error {
	r, err := record.ParseSent(hit.Body)
	switch {
	case err != nil:
		return err
	case r.ID != string(hit.ID):
		return fmt.Errorf("its own id is %.80q", r.ID)
	case c.page.Rank(r, c.scored) != hit.Rank:
		return errors.New("it does not have the rank that was claimed for it")
	case !q.Match(r) && (c.edges <= maxEdges || !mayMatch(q, r)):
		return errors.New("it does not match the search")
	}
	return nil
}

// mayMatch is false only if r fails q for a reason that needs no comparison of outlines.
func mayMatch(q *query.Query, r *record.Record) bool {
	switch {
	case q.Op == query.And:
		return !slices.ContainsFunc(q.Kids, func(kid *query.Query) bool { return !mayMatch(kid, r) })
	case q.Region != nil:
		return len(r.Shape) > 0 && q.Region.Bounds().Intersects(r.Shape.Bounds())
	}
	return q.Has(query.Intersects, query.Within) || q.Match(r)
}
