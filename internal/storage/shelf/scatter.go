package shelf

import (
	"cmp"
	"slices"
	"sync"
	"time"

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

// ranked is a question whose replies can make those about other segments needless. It can take several about one segment.
type ranked interface {
	// outranks reports whether that has happened to a segment. It then stays so.
	outranks(segment int) bool
}

// scatter puts a question to one copy of each of some segments, with one call for each shelf. It turns to other copies
// when a call fails or is slow (hedge.go). No call is cancelled while one of its segments lacks an answer, so a hedge can only help.
// A question that is not ranked takes exactly one reply for each segment (settle.go). A scatter belongs to one goroutine.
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
	held    []answer // each waits for the end of a call that shares its segments
	lost    []loss
	inbox   inbox[*call]
	arrived []arrival[*call]
	// Buffers.
	groups       [][]int // by shelf
	parts, frame []byte
}

// copies is what has become of the calls about a segment.
type copies struct {
	asked, failed uint8 // a bit for each of its Copies
	answered      bool  // by a reply that was taken or is held
}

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
	// depth is how many slow calls it stands in for. Of two that share a segment, the deeper has only segments of the other.
	depth  int
	hedged bool // others stand in for it
	trial  bool // its shelf is one to avoid
	whole  bool // it carries all their deletions
	sole   bool // one of its segments has no other copy to turn to
	cancel func()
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
		s.leave(s.calls[0])
	}
	clear(s.arrived)
	s.Patience, s.table, s.question, s.held, s.lost = Patience{}, nil, nil, nil, nil
	scatters.Put(s)
}

// begin starts on a question. No call of an earlier one may be open.
func (s *scatter) begin(q question, class cost) { s.question, s.class, s.hedged = q, class, false }

// send asks about segments. If one has no copy left to ask, it sends nothing and reports false.
func (s *scatter) send(segments []int) bool { return s.sendAt(0, segments) }

// sendAt is send for calls of some depth.
func (s *scatter) sendAt(depth int, segments []int) bool {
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
	s.mark(segments, false)
	all := make([]int, 0, len(segments))
	for shelf, group := range s.groups {
		if all = append(all, group...); len(group) > 0 {
			s.call(&call{shelf: shelf, segments: all[len(all)-len(group):], class: class, lane: lane, depth: depth}, now)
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
		c.sole, c.trial = c.sole || s.unused(segment) == 0, c.trial || s.inferior(p, segment)
	}
	c.sentAt = now
	c.slowAt, s.calls = now+s.interval(c), append(s.calls, c)
	p.calledAt.Store(int64(now))
	s.Stats.Calls.Add(1)
	if s.debt.Load() > 0 {
		s.debt.Add(-1)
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

// ask is begin, send and await.
func (s *scatter) ask(q question, class cost, segments []int) error {
	if s.begin(q, class); !s.send(segments) {
		return ErrUnavailable
	}
	return s.await()
}

// await returns once the question has taken a reply for each segment that was sent.
func (s *scatter) await() error {
	if err := s.awaitWave(&wave{}); err != nil {
		return err
	}
	return s.bearLosses()
}

// awaitWave returns once no call is open, or a wave is over.
func (s *scatter) awaitWave(w *wave) error {
	for prompt := len(s.calls) == 0 || s.calls[0].sentAt >= w.sentAt; ; {
		s.arrived = s.inbox.take(s.arrived)
		for _, a := range s.arrived {
			if err := s.receive(a); err != nil {
				return err
			}
		}
		now := s.host.Now()
		if !prompt || len(s.lost) > 0 || s.hedged {
			s.leaveStragglers(now)
		}
		if err := s.takeHeld(); err != nil || len(s.calls) == 0 {
			return err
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
