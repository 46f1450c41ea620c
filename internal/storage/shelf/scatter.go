package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/transport/admission"
)

// Patience says how a caller waits for shelves. The zero value waits for defaultWithin.
type Patience struct {
	// Stop, if not nil, is polled. Once it says so, the read ends with index.ErrStopped.
	Stop func() bool
	// Within is how long the read may take.
	Within time.Duration
	// Idle, if not nil, is called before each wait. Little work is left for the caller's CPU after the first.
	Idle func()
	// Bid is what a search offers shelves that are behind. With none they turn it away only if they could not answer in time.
	Bid admission.Bid
}

const (
	defaultWithin = 10 * time.Second
	// overdue is how old an open call must be at the end of its read, for its shelf to have missed it.
	overdue = 50 * time.Millisecond
	// One call in hedgeEvery may be a hedge, so that an overload is not made worse. Up to hedgeBurst can be saved up.
	// Those that stand in for a silent shelf are free.
	hedgeEvery, hedgeBurst = 20, 50
	// crowded is how many more open calls a segment's first shelf must have than another, for that to be asked instead.
	crowded = 6
	// wideCalls is how many calls at once are Unhurried.
	wideCalls = 12
)

// question is what a scatter asks about some segments.
type question interface {
	// request returns the request for them, but for its Parts and Within.
	request(segments []int) Request
	// take uses the reply. If it returns an error, it has used none of it.
	take(segments []int, payload []byte) error
}

// ranked is a question whose replies can make those about other segments needless.
type ranked interface {
	// outranks reports whether that has happened to a segment. It then stays so.
	outranks(segment int) bool
}

// scatter puts a question to one copy of each of some segments, with one call for each shelf. It turns to other copies
// when a call fails or is slow. The question takes exactly one reply for each segment that it has not outranked, since calls
// that share a segment with a reply are cancelled. It belongs to one goroutine.
type scatter struct {
	*Client
	Patience
	table    *layout.Table
	peers    []*peer
	deadline time.Duration
	question question
	class    cost
	hedged   bool // two calls of the question may share a segment

	copies  []copies // by segment
	calls   []*call  // those that are open
	lost    []loss
	inbox   inbox[*call]
	arrived []arrival[*call]
	// Buffers.
	groups       [][]int // by shelf
	parts, frame []byte
}

// copies has a bit for each of a segment's Copies.
type copies struct{ asked, failed uint8 }

// loss is some segments that no copy has answered for.
type loss struct {
	segments []int
	shelf    int // that was asked last
	cause    error
}

type call struct {
	shelf    int
	segments []int
	sentAt   time.Duration
	slowAt   time.Duration // when to consider a hedge
	class    cost
	lane     Lane
	whole    bool // it carries all their deletions
	sole     bool // one of its segments has no other copy to turn to
	cancel   func()
}

// interval returns how soon to look whether a call is slow. It is the same for all of a wide wave, which then wakes its caller once.
func (s *scatter) interval(c *call) time.Duration {
	if c.class == cheap && !c.sole {
		return s.patience(c)
	}
	return pollEvery
}

var scatters = sync.Pool{New: func() any { return new(scatter) }}

// newScatter returns a scatter that the caller closes.
func (c *Client) newScatter(t *layout.Table, p Patience) *scatter {
	s := scatters.Get().(*scatter)
	if s.Client != c {
		s = &scatter{Client: c, inbox: inbox[*call]{signal: c.host.NewSignal()}}
	}
	s.Patience, s.table, s.peers = p, t, c.peersOf(t.Placement)
	s.renew()
	s.copies = append(s.copies[:0], make([]copies, len(t.Segments))...)
	s.groups = slices.Grow(s.groups[:0], len(t.Shelves))[:len(t.Shelves)]
	return s
}

// renew starts the time that the read may take anew.
func (s *scatter) renew() { s.deadline = s.host.Now() + cmp.Or(s.Within, defaultWithin) }

func (s *scatter) close() {
	for len(s.calls) > 0 {
		if c := s.calls[0]; s.host.Now()-c.sentAt > overdue {
			s.peers[c.shelf].missed.Add(1)
		}
		s.abandon(s.calls[0])
	}
	clear(s.arrived)
	s.Patience, s.table, s.question, s.lost = Patience{}, nil, nil, nil
	scatters.Put(s)
}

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
		} else if s.avoids(p, segment, now) {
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

// avoids reports whether another copy of a segment is much faster or steadier than a shelf. It is still tried now and then, to learn when that ends.
func (s *scatter) avoids(p *peer, segment int, now time.Duration) bool {
	const tryEvery = time.Second
	return now < time.Duration(p.calledAt.Load())+tryEvery &&
		slices.ContainsFunc(s.table.Segments[segment].Copies, func(other int) bool {
			return p.lagsBehind(s.peers[other]) || p.halts() && !s.peers[other].halts()
		})
}

// patience returns how long a call may take before it is slow. It goes by the fastest copy, since a shelf that is always slow is never
// slower than usual, and leaves the others half of the time.
func (s *scatter) patience(c *call) time.Duration {
	least := min(s.peers[c.shelf].patience(c.class), (s.deadline-c.sentAt)/2)
	for _, other := range s.table.Segments[c.segments[0]].Copies {
		if s.peers[c.shelf].lagsBehind(s.peers[other]) {
			least = min(least, s.peers[other].patience(c.class))
		}
	}
	return max(least, leastPatience[cheap])
}

// begin starts on a question. No call of an earlier one may be open.
func (s *scatter) begin(q question, class cost) { s.question, s.class, s.hedged = q, class, false }

// send asks about segments. If one has no copy left to ask, it sends nothing and reports false.
func (s *scatter) send(segments []int) bool {
	now := s.host.Now()
	for i := range s.groups {
		s.groups[i] = s.groups[i][:0]
	}
	calls, class, lane := 0, s.class, Quick
	for _, segment := range segments {
		shelf := s.choose(segment, now)
		if shelf < 0 {
			return false
		}
		if s.groups[shelf] = append(s.groups[shelf], segment); len(s.groups[shelf]) == 1 {
			calls++
		}
	}
	if calls >= wideCalls {
		class, lane = max(class, wide), Unhurried
	}
	all := make([]int, 0, len(segments))
	for shelf, group := range s.groups {
		if all = append(all, group...); len(group) > 0 {
			s.call(&call{shelf: shelf, segments: all[len(all)-len(group):], class: class, lane: lane}, now)
		}
	}
	return true
}

func (s *scatter) call(c *call, now time.Duration) {
	p, req := s.peers[c.shelf], s.question.request(c.segments)
	s.parts = p.appendParts(s.parts[:0], s.table, c.segments, c.whole)
	req.Parts, req.Within, req.TellsLag = s.parts, s.deadline-now, true
	s.frame = req.Append(s.frame[:0])
	for _, segment := range c.segments {
		s.copies[segment].asked |= s.bit(segment, c.shelf)
		c.sole = c.sole || s.unused(segment) == 0
	}
	c.sentAt = now
	c.slowAt, s.calls = now+s.interval(c), append(s.calls, c)
	p.calledAt.Store(int64(now))
	s.Stats.Calls.Add(1)
	if s.spare.Load() < hedgeEvery*hedgeBurst {
		s.spare.Add(1)
	}
	p.open.Add(1)
	p.waiting.CompareAndSwap(0, int64(now)+1)
	client := s.Client
	c.cancel = s.host.Call(&s.table.Shelves[c.shelf], c.lane, s.frame, func(reply []byte, err error) {
		at := client.host.Now()
		lag, reply := cutLag(reply)
		p.heard(err == nil)
		client.backlog.hear(p, at, lag)
		s.inbox.put(arrival[*call]{c, reply, err, at})
	})
}

func (s *scatter) bit(segment, shelf int) uint8 {
	return 1 << slices.Index(s.table.Segments[segment].Copies, shelf)
}

// end takes a call off the open ones, and reports whether it was among them.
func (s *scatter) end(c *call) bool {
	at := slices.Index(s.calls, c)
	if at < 0 {
		return false
	}
	s.calls = slices.Delete(s.calls, at, at+1)
	s.peers[c.shelf].open.Add(-1)
	for _, segment := range c.segments {
		s.copies[segment].asked &^= s.bit(segment, c.shelf)
	}
	return true
}

func (s *scatter) abandon(c *call) {
	s.end(c)
	c.cancel()
}

// ask is begin, send and await.
func (s *scatter) ask(q question, class cost, segments []int) error {
	if s.begin(q, class); !s.send(segments) {
		return ErrUnavailable
	}
	return s.await()
}

// await returns once the question has taken a reply for each segment that was sent.
func (s *scatter) await() error { return s.awaitWave(&wave{}) }

// awaitWave is await, but may return once a wave is over.
func (s *scatter) awaitWave(w *wave) error {
	for prompt := len(s.calls) == 0 || s.calls[0].sentAt >= w.sentAt; ; {
		s.arrived = s.inbox.take(s.arrived)
		for _, a := range s.arrived {
			if err := s.receive(a); err != nil {
				return err
			}
		}
		now := s.host.Now()
		if !prompt || len(s.lost) > 0 {
			s.leaveStragglers(now)
		}
		if len(s.calls) == 0 {
			return s.bearLosses()
		}
		if s.Stop != nil && s.Stop() {
			return index.ErrStopped
		}
		if now >= s.deadline {
			return s.giveUp(s.calls[0].shelf, ErrUnreachable)
		}
		awaited, until := w.awaits(s.calls, now)
		if awaited == 0 {
			return nil
		}
		next := min(s.hedge(now), now+pollEvery, s.deadline, until)
		if s.Idle != nil {
			s.Idle()
		}
		// Until a call is slow or fails, nothing is to be done before so many have been answered.
		answers := 1
		if prompt && len(s.lost) == 0 && !s.hedged {
			answers = awaited
		}
		prompt = s.inbox.wait(answers, next-now) && prompt
	}
}

// needless reports whether the question has outranked all of some segments.
func (s *scatter) needless(segments []int) bool {
	q, ok := s.question.(ranked)
	return ok && !slices.ContainsFunc(segments, func(segment int) bool { return !q.outranks(segment) })
}

// leaveStragglers ends the calls that are needless. It also ends those that wait for a shelf which was down, once
// that has had time to show that it is back: a planner can do more with a failure than with silence.
func (s *scatter) leaveStragglers(now time.Duration) {
	for _, c := range slices.Backward(s.calls) {
		if s.needless(c.segments) {
			s.abandon(c)
		} else if c.sole && s.peers[c.shelf].down.Load() && now-c.sentAt > (s.deadline-c.sentAt)/4 {
			c.cancel()
			s.inbox.put(arrival[*call]{call: c, err: ErrUnreachable})
		}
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
	if err == nil {
		err = s.question.take(c.segments, payload)
	}
	failed := c.segments
	switch {
	case err == nil:
		s.peers[c.shelf].confirm(s.table, c.segments)
		s.peers[c.shelf].took(c.class, a.at-c.sentAt)
		s.peers[c.shelf].ended(false)
		s.cancelRivals(c)
		return nil
	case errors.Is(err, errLacksDeletions) && !c.whole:
		s.call(&call{shelf: c.shelf, segments: c.segments, class: c.class, whole: true}, s.host.Now())
		return nil
	case errors.Is(err, errLacksFile) && len(a.reply) > 1:
		failed = nil
		for r := wire.NewReader(a.reply[1:]); r.Len() > 0 && r.Err() == nil; {
			failed = append(failed, c.segments[r.Int(len(c.segments)-1)])
		}
	}
	s.Stats.Failures.Add(1)
	s.peers[c.shelf].missed.Add(1)
	for _, segment := range failed {
		s.copies[segment].failed |= s.bit(segment, c.shelf)
	}
	var lost []int
	s.send(slices.DeleteFunc(s.unasked(c.segments, nil), func(segment int) bool {
		if s.unused(segment) == 0 {
			lost = append(lost, segment)
		}
		return s.unused(segment) == 0
	}))
	if lost == nil {
		return nil
	}
	if _, may := s.question.(ranked); !may {
		return s.giveUp(c.shelf, err)
	}
	s.lost = append(s.lost, loss{lost, c.shelf, err})
	return nil
}

func (s *scatter) giveUp(shelf int, cause error) error {
	s.Stats.Unavailable.Add(1)
	return fmt.Errorf("%w: %w", ErrUnavailable, blame(&s.table.Shelves[shelf], cause))
}

// unasked returns those of some segments that are neither in an open call nor among the answered.
func (s *scatter) unasked(segments, answered []int) (left []int) {
	for _, segment := range segments {
		if s.copies[segment].asked == 0 && !slices.Contains(answered, segment) {
			left = append(left, segment)
		}
	}
	return left
}

// cancelRivals ends the calls that share a segment with one that was answered, and asks again about their other segments.
func (s *scatter) cancelRivals(answered *call) {
	for _, segment := range answered.segments {
		for s.copies[segment].asked != 0 {
			rival := s.calls[slices.IndexFunc(s.calls, func(c *call) bool { return slices.Contains(c.segments, segment) })]
			if s.abandon(rival); rival.sentAt < answered.sentAt {
				s.peers[rival.shelf].ended(true)
			}
			s.send(s.unasked(rival.segments, answered.segments)) // the rival's own shelf is left to ask
		}
	}
}

// hedge puts the segments of each slow call to their other copies too, and returns when to look again.
func (s *scatter) hedge(now time.Duration) (next time.Duration) {
	next = s.deadline
	for _, c := range s.calls {
		if p := s.peers[c.shelf]; now >= c.slowAt && c.sole {
			c.slowAt = s.deadline
		} else if now >= c.slowAt {
			c.slowAt = now + s.interval(c)/2
			silent, before := s.silent(&s.table.Shelves[c.shelf], p, now), len(s.calls)
			if (silent || now-c.sentAt >= s.patience(c) && s.spare.Load() >= hedgeEvery) && s.send(c.segments) {
				c.slowAt, s.hedged = s.deadline, true
				if s.Stats.Hedges.Add(1); !silent {
					s.spare.Add(-hedgeEvery * int64(len(s.calls)-before))
				}
			}
		}
		next = min(next, c.slowAt)
	}
	return next
}
