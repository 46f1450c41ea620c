package netsim

import (
	"slices"
	"time"
)

// outbound is the sending half of a stream, while it has anything that is not acknowledged.
type outbound struct {
	waiting []chunk
	cut     int // the bytes of the first of those that have been sent
	unsent  int // the bytes of all of them that have not
	full    bool

	flight       []inFlight // from the oldest that is not acknowledged
	pipe, lost   int        // how many of those are on their way, and wait to be sent again
	recovering   bool
	recoverUntil uint32 // the number of the first segment that was sent after the loss was seen

	due          time.Duration // when to give up waiting for an acknowledgement
	timeouts     int           // since the last one, counting the probe for a lost tail
	waitingSince time.Duration
}

// inFlight is a segment that has been sent.
type inFlight struct {
	chunks []chunk
	sent   time.Duration
	size   int
	fate   fate
}

type fate uint8

const (
	onItsWay fate = iota
	isLost
	hasCome
)

func (s *Stream) queue(c chunk) {
	if s.out == nil {
		s.out = new(outbound)
	}
	s.out.waiting, s.out.unsent = append(s.out.waiting, c), s.out.unsent+c.size
}

// oldest returns the number of the first segment in flight.
func (s *Stream) oldest() uint32 { return s.next - uint32(len(s.out.flight)) }

// transmit sends what the window allows, lost segments first, and sets the timer.
func (s *Stream) transmit() {
	defer s.arm()
	o, now := s.out, s.now()
	if o == nil {
		return
	}
	if len(o.flight) == 0 {
		s.restartAfterIdle(now)
		o.waitingSince = now
	}
	for i := 0; o.lost > 0 && float32(o.pipe) < s.window; i++ {
		if o.flight[i].fate == isLost {
			o.lost--
			s.put(i, Retransmits)
		}
	}
	for o.unsent > 0 && float32(o.pipe) < s.window {
		o.flight, s.next = append(o.flight, o.nextSegment()), s.next+1
		if s.put(len(o.flight)-1, StreamData); o.timeouts == 0 {
			o.due = now + s.patience()
		}
	}
	if o.full && o.unsent <= s.process.UnsentLimit/2 {
		o.full = false
		s.process.notify(Notice{Kind: Writable, Stream: s})
	}
}

func (o *outbound) nextSegment() (f inFlight) {
	f.size = min(o.unsent, SegmentSize)
	whole := 0
	for o.unsent, o.cut = o.unsent-f.size, o.cut+f.size; whole < len(o.waiting) && o.waiting[whole].size <= o.cut; whole++ {
		o.cut -= o.waiting[whole].size
	}
	f.chunks, o.waiting = slices.Clip(o.waiting[:whole]), o.waiting[whole:]
	return f
}

// put sends a segment that is not on its way.
func (s *Stream) put(i int, use Use) {
	f := &s.out.flight[i]
	f.sent, f.fate, s.out.pipe, s.sentAt = s.now(), onItsWay, s.out.pipe+1, s.now()
	s.emit(use, f.size, segment{flag: data, number: s.oldest() + uint32(i), chunks: f.chunks})
}

func (o *outbound) settle(f *inFlight, as fate) {
	switch f.fate {
	case onItsWay:
		o.pipe--
	case isLost:
		o.lost--
	}
	if f.fate = as; as == isLost {
		o.lost++
	}
}

// takeAck reads the acknowledgement in a segment.
func (s *Stream) takeAck(ack *segment) {
	o, now := s.out, s.now()
	if o == nil || len(o.flight) == 0 || ack.acked < s.oldest() {
		return
	}
	first, limited, news := s.oldest(), float32(2*o.pipe) >= s.window, 0
	for _, run := range [2][2]uint32{{first, ack.acked}, {max(ack.sackFrom, first), ack.sackTo}} {
		for n := run[1]; n > run[0]; n-- {
			if f := &o.flight[n-1-first]; f.fate != hasCome {
				o.settle(f, hasCome)
				news++
			}
		}
	}
	if news == 0 {
		return
	}
	s.measure(now - ack.echo)
	if o.flight = o.flight[ack.acked-first:]; ack.acked > first {
		o.waitingSince = now
	}
	if o.recovering = o.recovering && ack.acked < o.recoverUntil; ack.sackTo > 0 || o.recovering || o.timeouts > 0 {
		s.findLosses(ack)
	}
	if limited && (!o.recovering || s.window < s.threshold) {
		s.grow(now, news)
	}
	o.timeouts = 0
	if o.due = now + s.patience(); len(o.flight) > 0 || o.unsent > 0 {
		return
	}
	if s.out = nil; s.use == closed {
		s.forget()
	}
}

// findLosses takes for lost what was sent before a segment that has come, since a path keeps its order.
func (s *Stream) findLosses(ack *segment) {
	o, first, before := s.out, s.oldest(), s.out.lost
	for i := range o.flight {
		if f := &o.flight[i]; f.fate == onItsWay && (f.sent < ack.echo || f.sent == ack.echo && first+uint32(i) < ack.sackFrom) {
			o.settle(f, isLost)
		}
	}
	if o.lost > before && !o.recovering {
		o.recovering, o.recoverUntil = true, s.next
		s.shrink()
		o.lost--
		s.put(slices.IndexFunc(o.flight, func(f inFlight) bool { return f.fate == isLost }), Retransmits) // whatever the window
	}
}

// patience returns how long to wait for an acknowledgement: first until a probe for a lost tail, and then by doubling timeouts.
func (s *Stream) patience() time.Duration {
	// Members ask the kernel for about that cap, which Linux has had since 6.15.
	const longest = time.Second
	o := s.out
	if o.timeouts > 0 || o.recovering {
		return min(s.timeout()<<min(max(o.timeouts-1, 0), 8), max(longest, s.timeout()))
	}
	wait := 2*s.smoothed.duration() + 2*time.Millisecond
	if o.pipe == 1 {
		wait += leastTimeout // its acknowledgement may be delayed
	}
	return min(wait, s.timeout())
}

// arm makes sure that the stream's timer fires in time. The timer finds out for itself whether anything is still due.
func (s *Stream) arm() {
	due := s.ackAt
	if s.out != nil && (due == 0 || s.out.due < due) {
		due = s.out.due
	}
	if due != 0 && (s.timerAt == 0 || due < s.timerAt) {
		s.timerAt = max(due, s.now())
		s.process.host.timeline.At(s.timerAt, (*timer)(s))
	}
}

type timer Stream

func (t *timer) Fire() {
	s := (*Stream)(t)
	now := s.now()
	if now != s.timerAt || !s.exists() {
		return
	}
	if s.timerAt = 0; s.ackAt != 0 && now >= s.ackAt {
		s.emit(Control, 0, segment{})
	}
	switch o := s.out; {
	case o == nil || now < o.due:
		s.arm()
	case now-o.waitingSince >= s.process.AckTimeout:
		s.end(ErrTimeout)
	case s.state != established:
		s.sendOpening()
	default:
		s.timeOut()
	}
}

func (s *Stream) timeOut() {
	o := s.out
	if last := len(o.flight) - 1; o.timeouts == 0 && !o.recovering {
		o.settle(&o.flight[last], hasCome)
		s.put(last, Retransmits)
		o.timeouts = 1
	} else {
		for i := range o.flight {
			if o.flight[i].fate == onItsWay {
				o.settle(&o.flight[i], isLost)
			}
		}
		if !o.recovering {
			s.shrink()
		}
		o.recovering, o.recoverUntil, o.timeouts, s.window = true, s.next, max(o.timeouts, 1)+1, 1
	}
	o.due = s.now() + s.patience()
	s.transmit()
}
