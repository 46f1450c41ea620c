package shelf

import (
	"slices"
	"time"
)

const (
	// One call in hedgeEvery may be an early hedge, so that an overload is not made worse. Up to hedgeBurst can be had in advance.
	hedgeEvery, hedgeBurst = 20, 50
	// crowded is how many more open calls a segment's first shelf must have than another, for that to be asked instead.
	crowded = 6
	// tryEvery is how often a shelf that is avoided is tried, to learn when it is well again.
	tryEvery = time.Second
)

// unused returns a bit for each of a segment's copies that is not being asked, and has not failed.
func (s *scatter) unused(segment int) uint8 {
	return uint8(1<<len(s.table.Segments[segment].Copies)-1) &^ (s.copies[segment].asked | s.copies[segment].failed)
}

// choose returns the shelf that is best asked about a segment, or -1 if each has been.
func (s *scatter) choose(segment int, now time.Duration) (best int) {
	const silence = 1 << 20
	best, least, unused := -1, 0, s.unused(segment)
	for i, shelf := range s.table.Segments[segment].Copies {
		if unused>>i&1 == 0 {
			continue
		}
		if len(s.table.Segments[segment].Copies) == 1 {
			return shelf
		}
		p := s.peers[shelf]
		burden := int(p.open.Load()) + min(i, 1)*crowded
		if s.class == costly { // each segment is then as much work as a call
			burden += len(s.groups[shelf]) / 2
		}
		if s.silent(&s.table.Shelves[shelf], p, now) {
			burden += silence
		} else if now < time.Duration(p.calledAt.Load())+tryEvery && s.inferior(p, segment) {
			burden += silence / 2
		}
		if burden <= crowded {
			return shelf
		}
		if best < 0 || burden < least {
			best, least = shelf, burden
		}
	}
	return best
}

// inferior reports whether another copy of a segment is much faster or steadier than a shelf.
func (s *scatter) inferior(p *peer, segment int) bool {
	return slices.ContainsFunc(s.table.Segments[segment].Copies, func(other int) bool {
		return p.lagsBehind(s.peers[other]) || p.halts() && !s.peers[other].halts()
	})
}

// patience returns how long a call may take before it is slow. It leaves the other copies half of the time, and a trial nearly all.
func (s *scatter) patience(c *call) time.Duration {
	if c.trial {
		return leastPatience[cheap]
	}
	return max(min(s.peers[c.shelf].patience(c.class), (s.deadline-c.sentAt)/2), leastPatience[cheap])
}

// interval returns how soon to look whether a call is slow. It is the same for all of a wide wave, which then wakes its caller once.
func (s *scatter) interval(c *call) time.Duration {
	if (c.class == cheap || c.trial) && !c.sole {
		return s.patience(c)
	}
	return pollEvery
}

// hedge puts the segments of each slow call to their other copies too, and returns when to look again.
func (s *scatter) hedge(now time.Duration) (next time.Duration) {
	next = s.deadline
	for _, c := range s.calls {
		if c.hedged || c.sole && now >= c.slowAt {
			c.slowAt = s.deadline
		} else if now >= c.slowAt {
			c.slowAt = now + s.interval(c)/2
			due, free := s.dueAHedge(c, now)
			if before := len(s.calls); due && s.sendAt(c.depth+1, s.wanted(c.segments)) {
				c.slowAt, c.hedged, s.hedged = s.deadline, true, true
				if s.Stats.Hedges.Add(1); !free {
					s.debt.Add(hedgeEvery * int64(len(s.calls)-before))
				}
			}
		}
		next = min(next, c.slowAt)
	}
	return next
}

// dueAHedge reports whether a call is to be hedged now, and whether that is free. The savings only decide how early a slow one is:
// with none it waits for a quarter of its time. But where most shelves are behind, another copy would be no faster.
func (s *scatter) dueAHedge(c *call, now time.Duration) (due, free bool) {
	if s.silent(&s.table.Shelves[c.shelf], s.peers[c.shelf], now) {
		return true, true
	}
	age := now - c.sentAt
	if age < s.patience(c) {
		return false, false
	}
	free = (c.trial || age >= (s.deadline-c.sentAt)/4) && s.Backlog() == 0
	return free || s.debt.Load() < hedgeEvery*hedgeBurst, free
}
