package planner

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/clock"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/transport/ask"
)

const (
	// pollUnits is how much matching, in the units of a work.Meter, is done between two readings of the clock.
	pollUnits = 4096
	// unitsPerByte is how many of those units take as long as checking one byte of an ordinary record.
	unitsPerByte = 2
	// smallBody is the largest record that is parsed within a step. Parsing cannot be stopped, and the worst text takes
	// a third of a microsecond for each byte.
	smallBody = 32 << 10
)

var errUnchecked = errors.New("there was no time to check it")

// checker verifies that the records which members send match the search, and have the ranks claimed for them. One legal
// record can take far longer than a search has, so each check has a time limit. A checker does not change.
type checker struct {
	clock  clock.Clock
	within func(time.Duration, func()) bool
	query  *query.Query
	page   query.Page
	scored []string
}

func newChecker(j *job) *checker {
	c := &checker{clock: j.clock, within: j.within, query: j.Query, page: j.Page}
	if j.Page.Order == query.Relevance {
		c.scored = j.Query.ScoredWords()
	}
	return c
}

// verdict is the outcome of a check. err is nil, errUnchecked, or what is wrong with the record.
type verdict struct {
	units int // of matching
	err   error
}

// check tests that a hit's body is a Feature with that id and rank which matches the search. It gives up after limit.
func (c *checker) check(hit ask.Hit, archive string, now, limit time.Duration) (v verdict) {
	if limit <= 0 {
		v.err = errUnchecked
	} else if len(hit.Body) <= smallBody || c.within == nil {
		v = c.judge(hit, archive, now+limit)
	} else if aside := new(verdict); c.within(limit, func() { *aside = c.judge(hit, archive, now+limit) }) {
		v = *aside
	} else {
		v.err = errUnchecked
	}
	if v.err != nil {
		v.err = fmt.Errorf("record %.80q: %w", hit.ID, v.err)
	}
	return v
}

// judge takes either release's words, since an archive or a shelf of 0.5.0 matches and ranks by its own.
func (c *checker) judge(hit ask.Hit, archive string, until time.Duration) verdict {
	v := c.judgeBy(record.ParseSent, hit, archive, until)
	if v.err == nil || errors.Is(v.err, errUnchecked) || record.SameTerms(words.BeforeReadings, hit.Body) {
		return v
	}
	earlier := c.judgeBy(record.ParseSentBeforeReadings, hit, archive, until)
	return verdict{v.units + earlier.units, earlier.err}
}

func (c *checker) judgeBy(parse func([]byte) (*record.Record, error), hit ask.Hit, archive string, until time.Duration) (v verdict) {
	defer bug.Contain(&v.err)
	r, err := parse(hit.Body)
	switch {
	case err != nil:
		return verdict{err: err}
	case r.ID != string(hit.ID):
		return verdict{err: fmt.Errorf("its own id is %.80q", r.ID)}
	case c.page.Position(r, archive, c.scored) != hit.Position(archive):
		return verdict{err: errors.New("it does not have the rank that was claimed for it")}
	}
	polled, stopped := 0, false
	matches := c.query.In(archive).MatchMetered(r, func(units int) bool {
		if v.units += units; v.units-polled >= pollUnits && !stopped {
			polled, stopped = v.units, c.clock().Mono >= until
		}
		return stopped
	})
	if stopped {
		v.err = errUnchecked
	} else if !matches {
		v.err = errors.New("it does not match the search")
	}
	return v
}
