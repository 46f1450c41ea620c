package planner

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// shortestTurn and longestTurn limit a turn, which otherwise lasts until its pieces have come and are checked. A search
// costs this node nothing while it waits for a member that is distant, slow or paused, so a turn lapses after
// shortestTurn. Only if this node is itself slow to read messages does it last longer.
const shortestTurn, longestTurn = 50 * time.Millisecond, 300 * time.Millisecond

// turns limits how many searches fetch pieces at once, so that large pages cannot take all the CPU from other searches.
// A turn is the right to ask for one round of pieces, and for more while one of those is open. The search with the fewest bytes left to fetch goes first, so a
// small page overtakes large ones, and large ones finish one by one instead of all missing their deadlines. It is safe
// for concurrent use.
type turns struct {
	places int // how many turns may run at once; 0 means 1

	mu   sync.Mutex
	line []*turn // in order of first request
}

// turn is one search's place in the line.
type turn struct {
	wake func()
	// turns.mu guards the rest.
	owed    int // bytes that the search has yet to fetch
	waiting bool
	ends    time.Duration // when its turn lapses; zero while it waits
}

// take ends any turn that t holds, and reports whether t may begin another now. If not, t waits in the line, and is
// woken when it may be next. Nothing wakes it when another's turn lapses, so the caller must also try again after a
// while.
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
