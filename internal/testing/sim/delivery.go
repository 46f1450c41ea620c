package sim

import (
	"slices"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/transport/ask"
)

// A search whose request has Linger is a remote client's. Its page is on its way for a while after the search has
// ended, and the planner's kernel sends it even while the planner is paused.

// resetAhead is how long before the archives may stop holding a page a real node resets its client's connection.
const resetAhead = 500 * time.Millisecond

// deliver takes a finished search's page to its client, and then has the planner release the records.
func (s *Search) deliver(p *process) {
	w := p.node.world
	// An archive that restarts holds its records only for as long as any search could run.
	most := min(ask.Linger, s.began+ask.MaxDeadline+ask.Hold-w.now) - resetAhead
	w.after(max(min(s.Transit, most), 0), nil, func() {
		if s.Transit <= most && !p.dead && !w.Unjudged {
			s.judgeArrival(w)
		}
		w.after(0, p, s.Release)
	})
}

// judgeArrival requires that no record reaches the client after its delete was acknowledged.
func (s *Search) judgeArrival(w *World) {
	for _, n := range w.Nodes {
		for _, hit := range s.Hits {
			if n.removed || hit.Archive != n.Archive {
				continue
			}
			if slices.ContainsFunc(n.possible(hit.ID, s.began, nil), func(r *record.Record) bool { return r != nil && sameRecord(hit.Body)(r) && n.deleted(r) }) {
				w.violate("%s/%s reaches its client after its delete was acknowledged; %s searched %v", n.Archive, hit.ID, s.planner.Archive, s)
			}
		}
	}
}
