package sim

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// The figures that the promises name.
const (
	staleLimit = 30 * time.Second
	lateLimit  = 100 * time.Millisecond
)

// judge holds a finished search against every promise.
func (s *Search) judge(p *process) {
	w, c := p.node.world, &s.Coverage
	fail := func(format string, args ...any) {
		w.violate(format+"; %s searched %v", append(args, p.node.Archive, s)...)
	}
	strangers := s.strangers()
	for _, archive := range strangers {
		if !s.lacks(archive) {
			fail("%s has a token and is not in the roster, but is not missing", archive)
		}
	}
	members := len(s.roster.Members) + len(strangers)
	whole := c.Answered+c.Outranked == c.Eligible && !c.RosterInDoubt
	switch {
	case w.now > s.began+s.request.Deadline+lateLimit && p.resumedAt < s.began:
		fail("the answer is late")
	case c.Answered > c.Asked || c.Asked > c.Eligible || len(c.Missing) != c.Eligible-c.Answered-c.Outranked || c.Members != members,
		len(c.OutrankedArchives) != c.Outranked, s.request.MaxFanout >= 0 && c.Asked > s.request.MaxFanout:
		fail("the coverage does not add up")
	case s.asOf() < s.began-staleLimit:
		fail("as_of is too old")
	case c.Status == coverage.Complete && !whole, c.Status != coverage.Refused && c.Ratio < s.request.MinCoverage:
		fail("the status overstates the coverage")
	case c.Outranked > 0 && (s.request.Page.Count || c.Status != coverage.Refused && (len(s.Hits) < s.request.Page.Limit || !s.More)):
		fail("archives are outranked by a count, a short page or a last one")
	case !c.UnconfirmedSince.IsZero() && (c.Status == coverage.Complete || s.request.MinCoverage >= 1):
		fail("an unconfirmed answer passes for a whole one")
	case c.Status == coverage.Refused && len(s.Hits) > 0:
		fail("a refusal has records")
	case !slices.IsSortedFunc(s.Hits, func(a, b planner.Hit) int { return a.Compare(b.Position) }):
		fail("the page is out of order")
	}
	if c.Status == coverage.Refused || cmp.Or(p.node.original, p.node).removed {
		return
	}
	for _, n := range w.Nodes {
		if !n.removed {
			s.judgeArchive(n, fail)
		}
	}
}

// strangers returns the searched archives that a token names and the planner's roster does not.
func (s *Search) strangers() (strangers []string) {
	for _, t := range s.request.After {
		if _, known := s.roster.ByArchive(t.Archive); !known && s.request.Archives.Has(t.Archive) {
			strangers = append(strangers, t.Archive)
		}
	}
	slices.Sort(strangers)
	return slices.Compact(strangers)
}

func (s *Search) lacks(archive string) bool {
	return slices.ContainsFunc(s.Coverage.Missing, func(m coverage.Missing) bool { return m.Archive == archive })
}

func (s *Search) judgeArchive(n *Node, fail func(string, ...any)) {
	c, q := &s.Coverage, s.request.Query
	missing := s.lacks(n.Archive)
	answered := !missing && slices.Contains(c.EligibleArchives, n.Archive) && !slices.Contains(c.OutrankedArchives, n.Archive)
	returned, began, unconfirmed := map[string][]byte{}, s.began, s.unconfirmed(n) && n.doubled // only a copy can have written meanwhile
	if unconfirmed {
		began = min(began, s.trueTime(c.UnconfirmedSince))
	}
	for _, hit := range s.Hits {
		if hit.Archive != n.Archive {
			continue
		}
		possible := n.possible(hit.ID, began, nil)
		switch i := slices.IndexFunc(possible, sameRecord(hit.Body)); {
		case !answered || returned[hit.ID] != nil:
			fail("%s/%s is repeated, or comes from a node that did not answer", n.Archive, hit.ID)
		case i < 0 || possible[i] == nil || !q.Match(possible[i]):
			fail("%s/%s is deleted, replaced or no match: %s", n.Archive, hit.ID, hit.Body)
		case !s.maySee(n, possible[i]) || s.hiddenSince(n, possible[i]):
			fail("%s/%s is returned to a reader from whom it is hidden: %s", n.Archive, hit.ID, hit.Body)
		case n.deleted(possible[i]):
			fail("%s/%s is returned after its delete was acknowledged", n.Archive, hit.ID)
		}
		returned[hit.ID] = hit.Body
	}
	// A machine that was rolled back to when it was the only member thinks itself all that there is, until a member reaches it.
	_, known := n.idIn(s.roster)
	if missing || !known && (c.RosterInDoubt || s.secluded) {
		return
	}
	if !s.request.Archives.Has(n.Archive) {
		return
	}
	if s.after != nil && s.after.Node == n && s.after.forgiven && s.after.forgivenAt < s.began && answered && !n.has(s.after) {
		fail("%s answered although it has lost write %v", n.Archive, s.after.Token)
	}
	// A node that answered shows all that it had when the search began, and one that was ruled out or outranked all before as_of.
	// One that a sure planner has never heard of had nothing, since a get would call its records absent.
	since := s.asOf()
	if answered || !known && s.checked {
		since = began
	} else if unconfirmed {
		since = min(since, began)
	}
	for _, id := range n.ids {
		possible := n.known(s.planner, id, since, s.after)
		if answered || !known {
			possible = n.possible(id, since, s.after)
		}
		fits := sameRecord(returned[id])
		if returned[id] == nil {
			if fits = func(r *record.Record) bool { return !s.belongs(n, r) }; !slices.ContainsFunc(possible, fits) {
				fail("%s/%s is left out: %s", n.Archive, id, possible[0].JSON)
			}
		}
		if answered && !unconfirmed && !n.readForward(id, since, n.world.now, fits) {
			fail("%s/%s is as it was before a write that an earlier search has shown", n.Archive, id)
		}
	}
}

// belongs reports whether a record should be on the page.
func (s *Search) belongs(n *Node, r *record.Record) bool {
	if r == nil || !s.request.Query.Match(r) || !s.mustSee(n, r) {
		return false
	}
	page := s.request.Page
	page.Weights = s.Weights
	at := query.Position{Rank: page.Rank(r, s.request.Query.ScoredWords()), Archive: n.Archive, ID: r.ID}
	if page.After != nil && at.Compare(*page.After) <= 0 {
		return false
	}
	return !s.More || len(s.Hits) < page.Limit || at.Compare(s.Hits[len(s.Hits)-1].Position) < 0
}
