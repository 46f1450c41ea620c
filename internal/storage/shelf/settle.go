package shelf

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// A reply is about all its call's segments together, so a count can use a slow call or its hedges, and never some of each.
// The replies to hedges are therefore held until they have made the slow call needless, and dropped if it answers first.

// answer is the payload of a call's reply.
type answer struct {
	*call
	payload []byte
}

// wants reports whether a segment has no answer, and the question has not outranked it.
func (s *scatter) wants(segment int) bool {
	q, isRanked := s.question.(ranked)
	return !s.copies[segment].answered && (!isRanked || !q.outranks(segment))
}

func (s *scatter) wanted(segments []int) []int {
	return slices.DeleteFunc(slices.Clone(segments), func(segment int) bool { return !s.wants(segment) })
}

func (s *scatter) needless(segments []int) bool { return !slices.ContainsFunc(segments, s.wants) }

// leaveStragglers ends the calls that are needless. It also ends those that wait for a shelf which was down, once
// that has had time to show that it is back: a planner can do more with a failure than with silence.
func (s *scatter) leaveStragglers(now time.Duration) {
	for _, c := range slices.Backward(s.calls) {
		if s.needless(c.segments) {
			s.leave(c)
		} else if c.sole && s.peers[c.shelf].down.Load() && now-c.sentAt > (s.deadline-c.sentAt)/4 {
			c.cancel()
			s.inbox.put(arrival[*call]{call: c, err: ErrUnreachable})
		}
	}
}

// leave cancels a call, and counts it against its shelf if it was slow.
func (s *scatter) leave(c *call) {
	s.end(c)
	if c.cancel(); c.hedged {
		s.peers[c.shelf].ended(true)
	}
}

// bearLosses returns an error if a segment that was lost is needed.
func (s *scatter) bearLosses() error {
	for _, l := range s.lost {
		if !s.needless(l.segments) {
			return s.giveUp(l.shelf, l.cause)
		}
	}
	s.lost = nil
	return nil
}

func (s *scatter) receive(a arrival[*call]) error {
	c, err := a.call, a.err
	if !s.end(c) {
		return nil
	}
	var payload []byte
	if err == nil {
		payload, err = payloadOf(a.reply)
	}
	failed := c.segments
	switch {
	case err == nil:
		s.peers[c.shelf].confirm(s.table, c.segments)
		s.peers[c.shelf].took(c.class, a.at-c.sentAt)
		s.peers[c.shelf].ended(false)
		return s.accept(answer{c, payload})
	case errors.Is(err, errLacksDeletions) && !c.whole:
		c.whole, c.lane = true, Quick
		s.call(c, s.host.Now())
		return nil
	case errors.Is(err, errLacksFile) && len(a.reply) > 1:
		failed = nil
		for r := wire.NewReader(a.reply[1:]); r.Len() > 0 && r.Err() == nil; {
			failed = append(failed, c.segments[r.Int(len(c.segments)-1)])
		}
	}
	return s.fail(c, failed, err)
}

// accept takes an answer, or holds it in place of those of its own hedges.
func (s *scatter) accept(a answer) error {
	if _, isRanked := s.question.(ranked); isRanked || !s.hedged {
		return s.use(a)
	}
	s.held = append(slices.DeleteFunc(s.held, func(h answer) bool { return h.standsIn(a.call) }), a)
	s.mark(a.segments, true)
	for _, c := range slices.Backward(s.calls) {
		if c.standsIn(a.call) {
			s.leave(c)
		}
	}
	return nil
}

// standsIn reports whether a call is a hedge of another, or of one of its hedges.
func (c *call) standsIn(other *call) bool {
	return c.depth > other.depth && slices.Contains(other.segments, c.segments[0])
}

// takeHeld takes the answers that share no segment with an open call.
func (s *scatter) takeHeld() error {
	for at, a := range slices.Backward(s.held) {
		if s.copies[a.segments[0]].asked == 0 {
			s.held = slices.Delete(s.held, at, at+1)
			s.mark(a.segments, false)
			if err := s.use(a); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scatter) use(a answer) error {
	if err := s.question.take(a.segments, a.payload); err != nil {
		return s.fail(a.call, a.segments, err)
	}
	s.mark(a.segments, true)
	return nil
}

func (s *scatter) mark(segments []int, answered bool) {
	for _, segment := range segments {
		s.copies[segment].answered = answered
	}
}

// fail notes that a call's shelf cannot answer for some of its segments, and asks again about all that no hedge has taken on.
func (s *scatter) fail(c *call, failed []int, cause error) error {
	s.Stats.Failures.Add(1)
	s.peers[c.shelf].missed.Add(1)
	for _, segment := range failed {
		s.copies[segment].failed |= s.bit(segment, c.shelf)
	}
	var again, lost []int
	for _, segment := range s.wanted(c.segments) {
		switch {
		case slices.ContainsFunc(s.calls, func(h *call) bool { return h.depth > c.depth && slices.Contains(h.segments, segment) }):
		case s.unused(segment) != 0:
			again = append(again, segment)
		case s.copies[segment].asked == 0:
			lost = append(lost, segment)
		}
	}
	if s.sendAt(c.depth, again); lost == nil {
		return nil
	}
	if _, isRanked := s.question.(ranked); !isRanked {
		return s.giveUp(c.shelf, cause)
	}
	s.lost = append(s.lost, loss{lost, c.shelf, cause})
	return nil
}

func (s *scatter) giveUp(shelf int, cause error) error {
	s.Stats.Unavailable.Add(1)
	return fmt.Errorf("%w: %w", ErrUnavailable, blame(&s.table.Shelves[shelf], cause))
}
