package sim

import (
	"io"
	"slices"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

// RunFollowing is RunHiding with readers who keep copies by their changes alone, at any node.
func RunFollowing(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, following)
}

// RunFollowingNarrowly is RunFollowing with conditions that manifests often rule out.
func RunFollowingNarrowly(seed uint64, members int, log io.Writer) *World {
	return run(seed, members, log, following|narrowly)
}

// copyKeeper is a client that keeps a copy of a search's matches.
type copyKeeper struct {
	request planner.Request
	cursor  string
	copies  map[string]map[string][]byte // by archive and id
	open    *Search
	level   bool // its last page was complete, and had no more
}

func newCopyKeeper(req planner.Request) *copyKeeper {
	return &copyKeeper{request: req, cursor: new(changes.Cursor).Encode(nil), copies: map[string]map[string][]byte{}}
}

func newCopyKeepers() []*copyKeeper {
	return []*copyKeeper{newCopyKeeper(Ask("", nil, 0)), newCopyKeeper(Ask("common1 OR common2", nil, 0))}
}

func narrowCopyKeepers() []*copyKeeper {
	return []*copyKeeper{
		newCopyKeeper(Ask("common3 new1*", nil, 0)), newCopyKeeper(Ask("new3* OR new5*", nil, 0)),
		newCopyKeeper(Ask("common0", &[2]float64{60, 0}, 60)), newCopyKeeper(Ask("", &[2]float64{-40, 20}, 40)),
	}
}

// poll asks a node for the next page, unless the last may yet come.
func (k *copyKeeper) poll(n *Node, limit int) {
	if k.open != nil && !k.open.Done && n.world.now-k.open.began < time.Second {
		return
	}
	req := k.request
	cursor, _ := changes.ParseCursor(k.cursor, nil)
	req.Since, req.Page.Limit, k.level = &planner.Since{Cursor: cursor}, limit, false
	from := k.cursor
	k.open = n.searchThen(req, nil, func(s *Search, _ *process) {
		if s.Changes != nil && k.cursor == from {
			k.take(s)
		}
	})
}

func (k *copyKeeper) take(s *Search) {
	w, c := s.planner.world, s.Changes
	for _, n := range w.Nodes {
		if k.copies[n.Archive] == nil {
			k.copies[n.Archive] = map[string][]byte{}
		}
		if id, ok := n.idIn(s.roster); ok && slices.Contains(c.Forgotten, n.Archive) {
			if c.Cursor.Places[id] = (changes.Place{}); !n.restored && !n.rolledBack {
				w.violate("%s has forgotten its changes, though it lost no disk", n.Archive)
			}
			clear(k.copies[n.Archive])
		}
	}
	if len(s.Hits)+len(c.Deleted) > s.request.Page.Limit {
		w.violate("a page has too many changes: %v", s)
	}
	for _, d := range c.Deleted {
		delete(k.copies[d.Archive], d.ID)
	}
	for _, hit := range s.Hits {
		k.copies[hit.Archive][hit.ID] = slices.Clone(hit.Body)
	}
	if k.cursor = c.Cursor.Encode(nil); !s.More && c.Forgotten == nil {
		if k.level = s.Coverage.Status == coverage.Complete; !s.planner.removed {
			k.judge(s)
		}
	}
}

// judge requires that the copy of each archive that a last page has covered is what a search could have found.
func (k *copyKeeper) judge(s *Search) {
	w := s.planner.world
	for _, n := range w.members() {
		if _, known := n.idIn(s.roster); !known || slices.ContainsFunc(s.Coverage.Missing, func(m coverage.Missing) bool { return m.Archive == n.Archive }) {
			continue
		}
		for _, id := range n.ids {
			held := k.copies[n.Archive][id]
			if !slices.ContainsFunc(n.possible(id, s.asOf(), nil), func(r *record.Record) bool {
				if matches := r != nil && s.request.Query.Match(r); held == nil {
					return !matches || !s.mustSee(n, r)
				}
				return sameRecord(held)(r) && s.maySee(n, r)
			}) {
				w.violate("a change of %s/%s was skipped: the copy has %q after %v", n.Archive, id, held, s)
			}
		}
	}
}

// checkCopies requires that every copy becomes level in an alliance that has healed.
func (w *World) checkCopies(keepers []*copyKeeper) {
	for _, k := range keepers {
		const mostPages = 60
		k.level = false
		for page := 0; page < mostPages && !k.level; page++ {
			k.poll(pick(w, w.members()), 50)
			w.Await(time.Second, func() bool { return k.open.Done })
		}
		if !k.level {
			w.violate("a reader of changes does not catch up: %v", k.open)
		}
	}
}
