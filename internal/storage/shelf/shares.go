package shelf

import (
	"slices"
	"time"

	"tidewater/internal/storage/index"
)

// Each hit costs its shelf a read of the disk, and of all that a wave's calls list, the head keeps one page. So only the call with
// the best segment asks for a whole page. The others share sharedPages, and each gets at least leastShare.
const sharedPages, leastShare = 3, 2

// shares is the part of a search that asks shelves for less than a page. Any that may have more of the page is asked once more, at
// the end. Both replies are of the search's table, whichever copy gives them, so the second lists the hits of the first again.
type shares struct {
	share  int  // how many hits a call of the present wave asks for, unless it has the best segment
	shared bool // some call may have asked for less than a page
	short  []shortReply
}

// shortReply is one that had more matches than its share.
type shortReply struct {
	segments []int
	last     index.Hit
}

// shareOfChosen returns the share of a wave. It is the whole page unless there is time to ask again, and that is cheap.
func (s *search) shareOfChosen(now time.Duration) int {
	limit := s.page.Limit
	if limit <= leastShare || len(s.chosen) <= sharedPages || !s.page.Order.ByTime() || len(s.page.Groupings) > 0 || s.deadline-now < timeForTwo {
		return limit
	}
	calls, called := 0, make([]bool, len(s.peers))
	for _, segment := range s.chosen {
		if shelf := s.choose(segment, now); shelf >= 0 && !called[shelf] {
			calls, called[shelf] = calls+1, true
		}
	}
	if calls <= sharedPages {
		return limit
	}
	return max((sharedPages*limit+calls-1)/calls, leastShare)
}

// endsEarly reports whether a short reply ended before the page does.
func (s *search) endsEarly(r shortReply) bool {
	hits := s.result.Hits
	return len(hits) < s.page.Limit || before(&r.last, &hits[len(hits)-1])
}

// chooseRest prepares to ask for a whole page wherever a reply ended early. It reports whether any did.
func (s *search) chooseRest(f index.Fetch) bool {
	again := slices.DeleteFunc(s.short, func(r shortReply) bool { return !s.endsEarly(r) })
	if s.short = nil; len(again) == 0 {
		return false
	}
	s.chosen = s.chosen[:0]
	for _, r := range again {
		s.chosen = append(s.chosen, r.segments...)
	}
	slices.Sort(s.chosen)
	s.chosen, s.page.Count = slices.Compact(s.chosen), false
	s.prepare(len(again), s.page.Limit, f)
	return true
}

// awaitWithRest ends a search in waves, of which w was the last. It asks for the rest before it waits for a straggler or
// counts a loss, since the rest may outrank those.
func (s *search) awaitWithRest(w wave, f index.Fetch) error {
	for s.shared {
		if err := s.awaitWave(&w); err != nil {
			return err
		}
		var ok bool
		if s.chooseRest(f) {
			if w, ok = s.sendWave(s.chosen); !ok {
				return ErrUnavailable
			}
		} else if s.leaveStragglers(s.host.Now()); len(s.calls) == 0 {
			break
		} else {
			w = wave{endsIf: func() bool { return slices.ContainsFunc(s.short, s.endsEarly) }}
		}
	}
	s.leaveStragglers(s.host.Now())
	return s.await()
}
