package shelf

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"tidewater/internal/storage/shelf/layout"
)

// An id that looks random may be on any shelf, so each write of one calls them all. A call costs far more than an id in it.
// So while such rounds of calls are under way, the writes that come meanwhile share the next.
const (
	// openRounds is how many may be under way before a write waits, and gatherFor the longest that it does.
	openRounds, gatherFor = 2, 50 * time.Millisecond
	// sharedIDs is the most ids of one write that shares a round.
	sharedIDs = 256
)

// rounds is the wide rounds of a client's Finds.
type rounds struct {
	mu   sync.Mutex
	open int
	next *round // that has yet to begin, or nil
}

// round is the search for the ids of several writes. The first of those makes it, and the others wait.
type round struct {
	table   *layout.Table // the earliest of theirs. They have one placement, and so differ only by later deletions
	ids     []string
	waiters []Signal // the first is told when a round before has ended, and the others when this one has

	// These are set by the time that the others are told.
	found []foundID
	err   error
}

type foundID struct {
	id int
	at layout.Doc
}

// join adds some ids to the next round, and returns where they are in it. It returns no round if they are to be sought at once.
func (rs *rounds) join(t *layout.Table, ids []string, told Signal) (r *round, first int) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	switch r = rs.next; {
	case r == nil && rs.open >= openRounds:
		r = &round{table: t}
		rs.next = r
	case r == nil || r.table.Placement != t.Placement || len(r.ids)+len(ids) > mostIDs:
		rs.open++
		return nil, 0
	case t.Dead < r.table.Dead:
		r.table = t
	}
	first, r.ids, r.waiters = len(r.ids), append(r.ids, ids...), append(r.waiters, told)
	return r, first
}

// begin closes the next round to further writes.
func (rs *rounds) begin() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.next, rs.open = nil, rs.open+1
}

func (rs *rounds) end() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.open--; rs.next != nil && rs.open < openRounds {
		rs.next.waiters[0].Notify()
	}
}

// findTogether is find among all segments, for at least one id.
func (c *Client) findTogether(t *layout.Table, ids []string, p Patience, yield func(i int, at layout.Doc)) error {
	all, told, began := t.Since(layout.None.Placement), c.host.NewSignal(), c.host.Now()
	r, first := c.rounds.join(t, ids, told)
	if r == nil {
		defer c.rounds.end()
		return c.find(t, ids, all, p, yield)
	}
	within := cmp.Or(p.Within, defaultWithin)
	if first == 0 {
		told.Wait(gatherFor)
		c.run(r, all, within)
	} else {
		Await(told) // the round has a limit of its own
	}
	if p.Within = within - (c.host.Now() - began); r.err != nil && len(r.ids) > len(ids) && p.Within > 0 {
		return c.find(t, ids, all, p, yield) // only the others may have needed the shelf that failed
	}
	for _, f := range r.found {
		if i := f.id - first; r.err == nil && 0 <= i && i < len(ids) && !deletedSince(r.table, t, f.at) {
			yield(i, f.at)
		}
	}
	return r.err
}

func (c *Client) run(r *round, segments []int, within time.Duration) {
	c.rounds.begin()
	defer func() {
		c.rounds.end()
		for _, told := range r.waiters[1:] {
			told.Notify()
		}
	}()
	r.err = ErrUnavailable // in case of a panic
	r.err = c.find(r.table, r.ids, segments, Patience{Within: within}, func(id int, at layout.Doc) { r.found = append(r.found, foundID{id, at}) })
}

// deletedSince reports whether a doc is deleted in a table and not in an earlier one of the same placement.
func deletedSince(earlier, t *layout.Table, d layout.Doc) bool {
	segment, _ := t.Find(d.Segment)
	return slices.Contains(t.Deleted[segment].Docs[len(earlier.Deleted[segment].Docs):], d.Doc)
}
