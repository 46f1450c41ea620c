package link

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

// An exchange is a request and a reply that go as datagrams. The reply is the request's only acknowledgement and has none itself,
// so an exchange wakes each end once. This file is the asker's part, retry.go what it does when a reply is overdue,
// and reply.go the replier's part.

// replyRoom is the part of the socket's buffer that is reckoned for each awaited reply.
const replyRoom = 8 << 10

var errReplyLost = errors.New("a reply was lost")

// asking is a session's own requests.
type asking struct {
	last uint64     // the number of the latest
	open []*request // oldest first. Their numbers span less than a window
	// answered has those of which any reply has been delivered. A short reply to one that was given up is still taken.
	answered window
	held     time.Duration // how long the peer took over its last reply
}

// request is one that is open: it has not been answered, given up, or left to the stream.
type request struct {
	session  *session
	number   uint64
	id       uint64 // the caller's
	deadline time.Duration
	body     []byte
	kind     wire.Kind
	use      use

	stage stage
	tries int                       // that have left, or were skipped
	sent  [maxTry + 1]time.Duration // when each did
	// silent counts the tries since anything was heard of it.
	silent int
	wait   waitKind

	draft   *draft // of a reply in pieces, or nil
	letters set    // that have been delivered

	// due is when to look at it again. It is written under both link.mu and retries.mu, and the latter guards place.
	due   time.Duration
	place int // in retries.heap, or -1
}

// stage is how far a request is known to have got.
type stage uint8

const (
	unheard  stage = iota // nothing is known
	received              // the peer has it
	replying              // some of its reply has come
	chasing               // it has been repeated on the stream, which will resolve it
)

var spareRequests = sync.Pool{New: func() any { return new(request) }}

// requestLocked sends a request as datagrams, or reports that it must take the stream.
func (s *session) requestLocked(out *message) bool {
	m, now := s.core, s.core.now()
	if !s.mayAskLocked(now) {
		return false
	}
	p := parcel{form: requestChunk, kind: out.kind, use: out.use, nth: out.nth, number: s.last + 1, expires: never, body: out.body}
	if out.within != 0 {
		p.expires = now + out.within
	}
	if !s.divideLocked(&p, now) {
		return false
	}
	s.last++
	r := spareRequests.Get().(*request)
	*r = request{session: s, number: s.last, id: out.name, deadline: p.expires, body: append(r.body[:0], out.body...), kind: out.kind, use: out.use, place: -1}
	s.open = append(s.open, r)
	m.awaited.Add(1)
	m.exchanged.Add(1)
	if p.count > 1 && s.lossIsDearLocked(p.expires-now-s.link.roundTrip(), now) && s.guardsLocked(now) {
		p.addParity()
	}
	if !s.postLocked(&p, now) {
		s.awaitLocked(r, now)
	}
	return true
}

// timedLocked returns a request that takes the stream, with its deadline if it is a search's. It has the number zero.
func (s *session) timedLocked(out message) message {
	if out.role == isRequest && out.within != 0 && laneOf(out.kind) == searchLane && len(out.body) <= maxRequest && s.link.backlog == nil {
		out.kind, out.body = exchangeKind, appendChunk(nil, requestChunk, out.body, uint64(out.kind), 0, 0, max(micros(out.within), 1), 0)
	}
	return out
}

// mayAskLocked reports whether a request can go as datagrams. If the path is in doubt it may send a trial.
func (s *session) mayAskLocked(now time.Duration) bool {
	if _, ok := s.routeLocked(now); !ok {
		return false
	}
	if s.unanswered >= silentTries && now-s.silentSince > 2*s.patienceLocked(1, now) && !s.watcher().slow() {
		s.link.proven.Store(false) // so a peer that is paused or cut off meets TCP's flow control and timeouts
	}
	if !s.link.proven.Load() {
		s.tryLocked(now)
		return false
	}
	m := s.core
	return (len(s.open) == 0 || s.last+1-s.open[0].number < setSize) && m.awaited.Load() < int64(m.cfg.Port.Buffer()/replyRoom) && m.pacer.takesParcels()
}

func (s *session) find(number uint64) *request {
	for _, r := range s.open {
		if r.number == number {
			return r
		}
	}
	return nil
}

// closeLocked ends an open request, which must not be used again.
func (s *session) closeLocked(r *request, now time.Duration) {
	i := slices.Index(s.open, r)
	s.open = slices.Delete(s.open, i, i+1)
	s.unqueueLocked(s.queuedLocked(label{number: r.number}))
	s.core.awaited.Add(-1)
	s.core.retries.schedule(r, now, never)
	r.draft.release()
	r.session, r.draft = nil, nil
	spareRequests.Put(r)
}

// abandonLocked costs no message. The peer finds out by the deadline.
func (s *session) abandonLocked(gone wire.Request) {
	if i := slices.IndexFunc(s.open, func(r *request) bool { return r.id == gone.ID && r.use == use(gone.Purpose) }); i >= 0 {
		s.giveUpLocked(s.open[i], s.core.now())
	}
}

func (s *session) takeReplyLocked(p *piece, in *arrival) (got delivery) {
	s.proveLocked(in)
	r, whole := s.find(p.number), p.form == replyChunk && p.cut().whole()
	if r == nil {
		if whole && p.number <= s.last && !s.answered.has(p.number) {
			s.answered.add(p.number)
			got = delivery{kind: p.kind, body: p.bytes}
		}
		return got
	}
	if r.draft == nil && r.letters.empty() {
		s.replyBeginsLocked(r, p, in)
	}
	done := whole
	switch {
	case whole:
		got = delivery{kind: p.kind, body: p.bytes}
	case p.form == replyChunk:
		if r.draft == nil {
			r.draft = newDraft()
		}
		if body := r.draft.add(p.cut(), p.index, p.bytes); body != nil {
			got, r.draft, done = delivery{kind: p.kind, body: body, draft: r.draft}, nil, true
		}
	case !r.letters.has(p.index):
		r.letters.add(p.index)
		got, done = delivery{kind: p.kind, body: p.bytes}, r.letters.count() >= p.total
	}
	if done {
		if s.answered.add(p.number); in.way != byStream {
			s.failures, s.nextTrial = 0, 0
		}
		s.closeLocked(r, in.now)
	} else if r.stage != chasing {
		r.stage, r.silent, r.wait = replying, 0, ordinaryWait
		s.core.retries.schedule(r, in.now, min(in.now+s.gapLocked(len(p.bytes), in.now), r.deadline))
	}
	return got
}

// replyBeginsLocked learns from the first piece of a reply to come.
func (s *session) replyBeginsLocked(r *request, p *piece, in *arrival) {
	if p.try > 0 {
		s.core.lost.Add(1)
		s.core.retries.refund()
		s.noteLossyLocked(in.now)
	}
	if in.way != byStream && int(p.try) < min(r.tries, maxTry) {
		s.held = min(p.time, minPatience)
		s.measureLocked(in.at-r.sent[p.try], p.time, in.now)
	}
}

func (s *session) takeStatusLocked(value []byte, in *arrival) bool {
	read := wire.NewReader(value)
	r, said := s.find(read.Uvarint()), status(read.Int(int(forgotten)))
	if read.Err() != nil {
		return false
	}
	switch s.proveLocked(in); {
	case r == nil:
	case said == working:
		s.watcher().heard(in.at-r.sent[0], in.now, byDatagram) // which try it answers is not known
		r.stage, r.silent = max(r.stage, received), 0
	case said == forgotten && r.deadline == never:
		s.conn.breakLocked(errReplyLost)
	default:
		if said != streamed {
			s.core.lost.Add(1)
			s.noteLossyLocked(in.now)
		}
		s.closeLocked(r, in.now)
	}
	return true
}
