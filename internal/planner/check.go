package planner

import (
	"errors"
	"fmt"

	"tidewater/internal/ask"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// maxEdges bounds the geometry that one search spends on checking its records, at some tens of milliseconds.
// Comparing two shapes can take quadratic time. Past the bound, owners are trusted that their records match.
const maxEdges = 1 << 22

// checker holds a member's records against the search that they were sent for.
type checker struct {
	query  *query.Query // whose regions count their work in edges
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
func (c *checker) check(hit *ask.Hit) error {
	if err := c.fault(hit); err != nil {
		return fmt.Errorf("record %.80q: %w", hit.ID, err)
	}
	return nil
}

func (c *checker) fault(hit *ask.Hit) error {
	r, err := record.ParseSent(hit.Body)
	switch {
	case err != nil:
		return err
	case r.ID != string(hit.ID):
		return fmt.Errorf("its own id is %.80q", r.ID)
	case c.page.Rank(r, c.scored) != hit.Rank:
		return errors.New("it does not have the rank that was claimed for it")
	case !c.query.Match(r) && c.edges <= maxEdges:
		return errors.New("it does not match the search")
	}
	return nil
}
