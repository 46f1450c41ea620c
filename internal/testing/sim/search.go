package sim

import (
	"fmt"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/testing/cost"
)

// Search is one search that a client sent.
type Search struct {
	planner.Result
	Done bool
	Took time.Duration
	// Transit is how long the page takes to reach a remote client. It may be set until the world next advances.
	Transit time.Duration

	request  planner.Request
	planner  *Node
	after    *Write
	began    time.Duration
	skew     time.Duration // of the planner, then
	roster   *roster.Roster
	checked  bool // the planner was not recovering
	secluded bool // its machine had gone back to being alone, and no member had reached it
}

// Ask returns a request for the records with some words (unless "") within radius
// degrees of a place (unless nil). It takes a partial answer.
func Ask(text string, near *[2]float64, radius float64) planner.Request {
	var region *geo.Region
	words, err := query.ParseText(text)
	if near != nil && err == nil {
		var box geo.Shape
		if box, err = geo.BoxShape(near[0]-radius, near[1]-radius, near[0]+radius, near[1]+radius); err == nil {
			region, err = geo.NewRegion(box)
		}
	}
	if err != nil {
		panic(err)
	}
	return planner.Request{Query: query.All(words, query.Intersecting(region)), Page: query.Page{Limit: 20}, Deadline: 750 * time.Millisecond, MaxFanout: -1}
}

// Search sends the node a search that must see after, unless that is nil. The result is
// filled in and judged as the world advances, and is never Done if the node is not running or dies first.
func (n *Node) Search(req planner.Request, after *Write) *Search {
	return n.searchThen(req, after, (*Search).judge)
}

func (n *Node) searchThen(req planner.Request, after *Write, judge func(*Search, *process)) *Search {
	w, p := n.world, n.process
	req.Explain = n.Machine == nil
	if after != nil {
		req.After = []planner.Token{after.Token}
	}
	s := &Search{request: req, planner: n, after: after, began: w.now, skew: n.Skew}
	if !n.Running() {
		return s
	}
	if !w.Unjudged {
		p.auditVersions()
	}
	// The original of a clone must give up its lease, and its answer to a get is then a 503.
	refuses := n.original != nil && n.original.doubled && p.Reads() != nil
	s.roster, s.checked, s.secluded = p.chain.Current(), p.Witness.Status().Answers && !refuses, p.secluded()
	if p.Removed() { // no client of the simulation asks for an export
		if s.Result, s.Done = p.SearchRemoved(req, func() bool { return false }), true; s.Coverage.Status != coverage.Refused || len(s.Hits) > 0 {
			w.violate("%s knows that it is removed, and searched %v", n.Archive, s)
		}
		return s
	}
	var running *planner.Search
	var step func()
	var due time.Duration
	step = func() {
		if s.Done {
			return
		}
		wait, done := running.Step(p.clock())
		if at := w.now + max(wait, time.Microsecond); !done && at != due {
			due = at
			w.after(at-w.now, p, step)
		}
		if done {
			s.Result, s.Done, s.Took = running.Finish(p.clock()), true, w.now-s.began
			if s.Refusal == "" {
				p.spend(cost.Page)
			}
			w.logf("%s searched %v", n.Archive, s)
			if !w.Unjudged {
				judge(s, p)
			}
			if s.Release != nil {
				w.after(0, nil, func() { s.deliver(p) })
			}
		}
	}
	p.run(func() {
		req.Waited = w.now - s.began
		req.Deadline = max(req.Deadline-req.Waited, 0)
		running = p.Planner.Start(p.clock(), req, func() { w.after(w.upTo(taskDelay), p, step) })
		p.spend(cost.Request)
		step()
	})
	return s
}

func (s *Search) String() string {
	c := s.Coverage
	return fmt.Sprintf("since %v for %v after %v: %s, eligible %v, outranked %v, missing %v, %d hits as of %v",
		s.began, s.request.Query, s.request.After, c.Status, c.EligibleArchives, c.OutrankedArchives, c.Missing, len(s.Hits), s.asOf())
}

// asOf returns the coverage's as_of in true time.
func (s *Search) asOf() time.Duration { return s.trueTime(s.Coverage.AsOf) }

func (s *Search) trueTime(t time.Time) time.Duration {
	return time.Duration(t.UnixMicro()-epoch)*time.Microsecond - s.skew
}
