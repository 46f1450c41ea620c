package planner

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/suggest"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

// Suggestions is what some archives have for the words of Request.Typed. It is an estimate, so no coverage is promised.
type Suggestions struct {
	Found suggest.Found
	// Asked are the archives that were, and Missing those of them that did not answer.
	Asked   []string
	Missing []coverage.Missing
}

// suggester is the stage that gets suggestions, in place of the asker. It asks as many targets as it may, drawn by their size.
type suggester struct {
	fanout
	members []advisor
	payload []byte
	found   suggest.Found
}

type advisor struct {
	*target
	asking
}

func newSuggester(now time.Duration, j *job, q *queue) *suggester {
	s := &suggester{fanout: newFanout(now, j), payload: suggest.AppendTyped(nil, j.Typed), found: suggest.NewFound(j.Typed)}
	slices.SortStableFunc(q.waiting, func(a, b prospect) int {
		return cmp.Or(one(a.last)-one(b.last), cmp.Compare(b.promise, a.promise))
	})
	for _, p := range q.take(noFloor, q.left(), anyProspect) {
		s.members = append(s.members, advisor{target: p.target})
	}
	for i := range s.members {
		m := &s.members[i]
		s.reach(m.target)
		s.post(m.target, &m.asking, i)
	}
	return s
}

// step waits a little longer than an owner works, since one that has stopped must not hold up somebody who is typing.
func (s *suggester) step(now time.Duration) (next time.Duration, done bool) {
	if next = min(s.ends(now), s.times.Began+s.Deadline/3+2*s.times.Slowest); !s.beginStep(now, next) {
		return now, true
	}
	if !s.flush(now, s) {
		return now, false
	}
	return next, s.open == 0
}

func (s *suggester) compose(member int) (int, ask.Request) {
	return member, ask.Request{Op: ask.OpSuggest, Linger: s.Linger, Payload: s.payload, Bid: s.ticket.bid}
}

func (s *suggester) wants(member int) bool { return s.members[member].pending }

func (s *suggester) onReply(member int, reply *ask.Reply) error {
	defer s.Memory.Give(len(reply.Payload))
	found, err := suggest.ParseFound(reply.Payload, s.Typed)
	if m := &s.members[member]; err == nil {
		s.found.Add(found)
		s.settle(&m.asking)
		m.answered = true
	}
	return err
}

func (s *suggester) onFailure(member int, why coverage.Reason) {
	s.members[member].reason = why
	s.settle(&s.members[member].asking)
}

func (s *suggester) conclude(_ time.Duration, o *outcome, tooLate bool) {
	s.prober.stop()
	if o.suggestions.Found = s.found; tooLate {
		o.suggestions.Found = suggest.NewFound(s.Typed)
	}
	for _, m := range s.members {
		if o.suggestions.Asked = append(o.suggestions.Asked, m.archive); tooLate || !m.answered {
			o.suggestions.Missing = append(o.suggestions.Missing, coverage.Missing{Archive: m.archive, Reason: cmp.Or(m.reason, coverage.TimedOut)})
		}
	}
}
