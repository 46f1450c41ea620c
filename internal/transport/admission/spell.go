package admission

import "time"

// brief is a wait that ends a spell of long ones, and standing is how long such a spell must last to be no mere pause.
const brief, standing = Target / 2, waitMemory / 2

// spell follows how long waits have stayed long. What lay through a pause is all read at once, and says
// nothing of the load. So as in CoDel, a long wait counts only as far as its spell has lasted.
type spell struct {
	// wait is the last, which came at noted. began is when the first of the long waits in a row came.
	wait, noted, began time.Duration
}

// add takes a wait, and returns the most that it may count for.
func (s *spell) add(now, wait time.Duration) time.Duration {
	if now-s.noted > stillness || s.wait <= brief {
		s.began = now
	}
	s.wait, s.noted = wait, now
	return s.most(now)
}

func (s *spell) most(now time.Duration) time.Duration {
	return min(brief+max(now-s.began, 0)/3, maxWait)
}
