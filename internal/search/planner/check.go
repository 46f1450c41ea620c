package planner

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/ask"
)

// Comparing two shapes can take quadratic time, and a step cannot look at the clock. So the polygon edges that it
// compares are counted against the time that the search has left.
const (
	// edgeTime is about four times what one edge takes.
	edgeTime = 40 * time.Nanosecond
	// lastEdges is how many may still be compared once the time is up.
	lastEdges = 1 << 21
	// edgesPerByte is how many take as long as checking one byte of a record.
	edgesPerByte = 2
)

var errUnchecked = errors.New("there was no time to check its footprint")

// checker verifies that the records which members send match the search, and have the ranks claimed for them.
type checker struct {
	query  *query.Query // a copy whose regions take their work from edges
	page   *query.Page
	scored []string
	edges  *int
}

// newChecker takes the count of the edges that may yet be compared.
func newChecker(q *query.Query, page *query.Page, edges *int) *checker {
	c := &checker{page: page, edges: edges}
	c.query = q.Metered(func(compared int) bool {
		*edges -= compared
		return *edges < 0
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
	}
	before := *c.edges
	switch matches := q.Match(r); {
	case *c.edges < min(before, 0): // the comparison was cut short, and its result means nothing
		return errUnchecked
	case !matches:
		return errors.New("it does not match the search")
	}
	return nil
}
