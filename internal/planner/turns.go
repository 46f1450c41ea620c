package planner

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// longestTurn ends the turn of a search whose members are distant or paused, and so cost this node nothing meanwhile.
const longestTurn = 50 * time.Millisecond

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
// when that may have changed, but for the lapse of another's turn within longestTurn.
func (ts *turns) take(now time.Duration, t *turn, owed int) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if !slices.Contains(ts.line, t) {
		ts.line = append(ts.line, t)
	}
	t.owed, t.waiting, t.ends = owed, true, 0
	if ts.nextLocked(now) == t {
		t.waiting, t.ends = false, now+longestTurn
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
