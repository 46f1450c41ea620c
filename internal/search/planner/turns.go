package planner

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A turn lasts until its pieces have come and are checked. But a search costs this node nothing while it waits for a
// member that is distant or paused, so such a turn lapses after distantTurn, and any after longestTurn.
const distantTurn, longestTurn = 50 * time.Millisecond, 300 * time.Millisecond

// turns lets a few searches at a time fetch a round of pieces, so that however many want large pages, other
// searches wait behind little of their work. The search with the least left to fetch goes first: a page of
// a few pieces passes those of fifty, and those end one by one instead of all missing their deadlines.
// It is safe for concurrent use.
type turns struct {
	places int

	mu   sync.Mutex
	line []*turn // in order of first request
}

// turn is one search's place in the line.
type turn struct {
	wake func()
	// turns.mu guards the rest.
	owed    int // bytes
	waiting bool
	ends    time.Duration // when it no longer holds a place
}

// take ends any turn that t holds, and reports whether it has the next. If not, it is woken
// when that may have changed, unless by the lapse of another's turn.
func (ts *turns) take(now time.Duration, t *turn, owed int, lasts time.Duration) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if !slices.Contains(ts.line, t) {
		ts.line = append(ts.line, t)
	}
	t.owed, t.waiting, t.ends = owed, true, 0
	if ts.nextLocked(now) == t {
		t.waiting, t.ends = false, now+lasts
	}
	ts.wakeLocked(now)
	return !t.waiting
}

// leave takes t out of the line.
func (ts *turns) leave(now time.Duration, t *turn) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.line = slices.DeleteFunc(ts.line, func(other *turn) bool { return other == t })
	ts.wakeLocked(now)
}

func (ts *turns) wakeLocked(now time.Duration) {
	if next := ts.nextLocked(now); next != nil {
		next.wake()
	}
}

// nextLocked returns who may begin a turn now, or nil.
func (ts *turns) nextLocked(now time.Duration) (next *turn) {
	free := cmp.Or(ts.places, 1)
	for _, t := range ts.line {
		if t.ends > now {
			free--
		} else if t.waiting && (next == nil || t.owed < next.owed) {
			next = t
		}
	}
	if free <= 0 {
		return nil
	}
	return next
}
