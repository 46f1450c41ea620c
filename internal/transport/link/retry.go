package link

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"sync"
	"time"
)

const (
	// A reply is overdue after a round trip and replySlack. From a near peer it is so no sooner than
	// minPatience: such a path seldom loses anything, and asking a peer that is merely busy adds to its work.
	replySlack  = 30 * time.Millisecond
	minPatience = 150 * time.Millisecond
	// The slack doubles with each try, up to maxSlack, so a reply that is made late and then lost is asked for while it is kept.
	maxSlack = keepReplies / 2
	// lastSlack is the time that the last useful try leaves the peer, and minGap the least between two tries. Losses come in bursts of about 10 ms.
	lastSlack = 40 * time.Millisecond
	minGap    = 15 * time.Millisecond
	// After silentTries of which nothing is heard, a request is chased: it is repeated on the stream. One with no deadline
	// is chased after as many whatever is heard, since it may never get a reply.
	silentTries = 2

	// Each request earns a part in retryCost of a retry, and up to savedRetries are saved. One that proves to have been needed is free.
	// So when replies are late because machines are busy, retries add no more than that part to their work.
	retryCost    = 10
	savedRetries = 200
)

// waitKind says why a request is due when it is.
type waitKind uint8

const (
	ordinaryWait waitKind = iota
	extendedWait          // it was overdue while datagrams lay unread
	lastChance            // it is not overdue, but a later try could not be answered by the deadline
)

// patienceLocked returns how long after its nth try a request is overdue.
func (s *session) patienceLocked(tries int, now time.Duration) time.Duration {
	rtt := s.link.roundTrip()
	slack := rtt/16 + replySlack + s.held
	if rtt < nearTrip {
		slack = max(slack+s.held, minPatience)
	}
	if s.losslessLocked(now) {
		slack = max(slack, stallSlack+s.held)
	}
	return rtt + min(slack<<min(tries-1, maxTry), maxSlack)
}

// gapLocked returns how long after one piece of a reply the next is overdue.
func (s *session) gapLocked(size int, now time.Duration) time.Duration {
	gap := replySlack
	if s.losslessLocked(now) {
		gap = stallSlack
	} else if s.link.roundTrip() < nearTrip {
		gap = minPatience
	}
	return gap + min(timeAt(int64(load(s.link.uplink.Load()).rate()), 4*size), maxSlack)
}

// awaitLocked starts the wait for a try that has just left.
func (s *session) awaitLocked(r *request, now time.Duration) {
	if s.unanswered++; s.unanswered == 1 {
		s.silentSince = now
	}
	r.silent++
	s.waitLocked(r, now)
}

func (s *session) waitLocked(r *request, now time.Duration) {
	r.sent[r.try()] = now
	r.tries++
	due, rtt := now+s.patienceLocked(r.tries, now), s.link.roundTrip()
	r.wait = ordinaryWait
	if last := r.deadline - rtt - lastSlack; rtt >= farTrip && last < due && (r.tries == 1 || last >= now+minGap) && !s.losslessLocked(now) {
		due, r.wait = max(last, now+minGap), lastChance
	}
	s.core.retries.schedule(r, now, min(due, r.deadline))
}

// try returns the number of the next.
func (r *request) try() uint8 { return uint8(min(r.tries, maxTry)) }

func (r *request) parcel() parcel {
	return parcel{form: requestChunk, kind: r.kind, use: forRetry, try: r.try(), number: r.number, expires: r.deadline, body: r.body}
}

// overdueLocked acts on a request that is due. None is while a try of it waits in the pacer.
func (s *session) overdueLocked(r *request, now time.Duration) {
	switch {
	case now >= r.deadline:
		if r.stage == unheard && r.tries > 0 && now-r.sent[0] > doubtPingAfter {
			s.missedLocked(r, now) // a queue may have lengthened the round trip so much that it was never overdue
		}
		suspect := r.stage == unheard && r.tries >= silentTries && s.unanswered > 0 && !s.watcher().slow()
		if s.giveUpLocked(r, now); suspect {
			s.nudgeLocked()
		}
	case r.deadline-now < s.link.roundTrip():
		s.missedLocked(r, now)
		s.core.retries.schedule(r, now, r.deadline)
	case r.wait == ordinaryWait && (now-r.due >= minHalt || s.core.cfg.Port.Unread()): // this machine is behind, and the reply may be in it
		r.wait = extendedWait
		s.core.retries.schedule(r, now, min(now+replySlack, r.deadline))
	default:
		s.pursueLocked(r, now)
	}
}

// missedLocked tells the peer's server of a request that is due, unless it is not yet overdue.
func (s *session) missedLocked(r *request, now time.Duration) (mayRetry, mayStream bool) {
	if r.wait == lastChance && now < r.deadline {
		return !s.watcher().slow(), false
	}
	if mayRetry, mayStream = s.watcher().missed(r.sent[0], now); !mayStream {
		s.link.spared.Store(true)
	}
	return mayRetry, mayStream
}

// pursueLocked chases a request, tries it again, or goes on waiting.
func (s *session) pursueLocked(r *request, now time.Duration) {
	mayRetry, mayStream := s.missedLocked(r, now)
	if r.stage == unheard && r.wait != lastChance && isLong(len(r.body)) && (r.tries > 1 || !s.losslessLocked(now)) {
		s.surveyLocked(now)
	}
	switch m := s.core; {
	case mayStream && r.silent >= silentTries, r.deadline == never && r.tries >= silentTries:
		s.chaseLocked(r, now)
	case !mayRetry:
		s.waitLocked(r, now)
	case r.wait == lastChance && r.tries == 1 && s.guardsLocked(now), (r.wait != lastChance || !m.pacer.crowded()) && m.retries.spend(m.exchanged.Load()):
		s.retryLocked(r, now)
	default:
		s.waitLocked(r, now)
	}
}

// retryLocked sends the request again, or if the peer is known to have it, asks for what is missing of the reply.
func (s *session) retryLocked(r *request, now time.Duration) {
	if s.core.retried.Add(1); r.silent > 0 {
		s.rerouteLocked()
	}
	if r.stage != unheard {
		got, bits := r.letters, make([]byte, 0, setSize/8)
		if r.draft != nil {
			got = r.draft.got
		}
		for _, word := range got {
			bits = binary.LittleEndian.AppendUint64(bits, word)
		}
		s.sayLocked(now, forRetry, againChunk, bytes.TrimRight(bits, "\x00"), r.number, uint64(r.try()))
		s.awaitLocked(r, now)
	} else if p := r.parcel(); !s.divideLocked(&p, now) {
		s.chaseLocked(r, now)
	} else if !s.postLocked(&p, now) {
		s.awaitLocked(r, now)
	}
}

// chaseLocked leaves a request to the stream, where the peer answers with its reply or its status.
func (s *session) chaseLocked(r *request, now time.Duration) {
	if r.silent >= silentTries && s.unanswered > 0 && s.silentSince <= r.sent[min(r.tries-silentTries, maxTry)] {
		s.link.proven.Store(false)
	}
	r.stage = chasing
	s.core.chased.Add(1)
	s.core.retries.schedule(r, now, r.deadline)
	s.unqueueLocked(s.queuedLocked(label{number: r.number}))
	p := r.parcel()
	s.streamLocked(&p, now)
}

// retries has the open requests of all links by when they are due, and one alarm for them. A wave of requests sets it once, and their replies stop it.
type retries struct {
	alarm *alarm

	mu   sync.Mutex
	heap byDue
	// spent is the count of requests whose earnings have gone on retries.
	spent int64
}

func (q *retries) init(m *Core) { q.alarm, q.spent = m.newAlarm(q.ring), -savedRetries*retryCost }

// schedule sets when a request is due, which may be never.
func (q *retries) schedule(r *request, now, due time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if r.place >= 0 {
		heap.Remove(&q.heap, r.place)
	}
	if r.due = due; due != never {
		heap.Push(&q.heap, r)
	}
	q.setAlarmLocked(now)
}

// setAlarmLocked moves an alarm that is early only once it has come half way, so a steady flow of exchanges seldom touches it, and it never rings.
func (q *retries) setAlarmLocked(now time.Duration) {
	if len(q.heap) == 0 {
		q.alarm.stop()
	} else {
		due := q.heap[0].due
		q.alarm.between(now, min(now+(due-now)/2, due), due)
	}
}

func (q *retries) ring(now time.Duration) {
	for s, number := q.next(now); s != nil; s, number = q.next(now) {
		s.link.mu.Lock()
		if r := s.find(number); r != nil && r.due <= now {
			s.overdueLocked(r, s.core.now())
		}
		s.link.mu.Unlock()
	}
}

// next takes out a request that is due. It returns only its name, since it may be closed before its link is locked.
func (q *retries) next(now time.Duration) (_ *session, number uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.heap) == 0 || q.heap[0].due > now {
		q.setAlarmLocked(now)
		return nil, 0
	}
	r := heap.Pop(&q.heap).(*request)
	return r.session, r.number
}

// spend reports whether the requests so far have earned another retry.
func (q *retries) spend(requests uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.spent = max(q.spent, int64(requests)-savedRetries*retryCost)
	if q.spent+retryCost > int64(requests) {
		return false
	}
	q.spent += retryCost
	return true
}

func (q *retries) refund() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.spent -= retryCost
}

// byDue implements heap.Interface.
type byDue []*request

func (h byDue) Len() int           { return len(h) }
func (h byDue) Less(i, j int) bool { return h[i].due < h[j].due }

func (h byDue) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *byDue) Push(r any) {
	r.(*request).place = len(*h)
	*h = append(*h, r.(*request))
}

func (h *byDue) Pop() any {
	last := len(*h) - 1
	r := (*h)[last]
	(*h)[last], *h, r.place = nil, (*h)[:last], -1
	return r
}
