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

// askForRest asks for a whole page wherever a short reply ended before the page does. No call may be open.
func (s *search) askForRest(f index.Fetch) error {
	hits := s.result.Hits
	again := slices.DeleteFunc(s.short, func(r shortReply) bool {
		return len(hits) == s.page.Limit && !before(&r.last, &hits[len(hits)-1])
	})
	if len(again) == 0 {
		return nil
	}
	s.chosen = s.chosen[:0]
	for _, r := range again {
		s.chosen = append(s.chosen, r.segments...)
	}
	s.shares, s.page.Count = shares{}, false
	s.prepare(len(again), s.page.Limit, f)
	return s.ask(s, cheap, s.chosen)
}
