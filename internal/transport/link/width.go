package link

import (
	"cmp"
	"sync"
	"time"

	"tidewater/internal/base/ratelimit"
)

// A path may drop long datagrams without a word, while short ones keep it proven. So the loss of all of a long body
// has the path surveyed: one ping is padded to each of a few sizes, and pieces are then cut for the longest that is answered.
const (
	// relayedLimit is the longest datagram that a relay takes. Its own path to the peer is not known, so
	// what can be cut is cut for safeSize, which fits the least MTU of IPv6.
	relayedLimit = 1360
	safeSize     = 1200
	// leastSize fits the least MTU that IPv4 hosts must take.
	leastSize = 512

	// A link's surveys are at least surveyGap apart. What one has found, and what TCP has said, is believed for widthLife.
	surveyGap = time.Second
	widthLife = 30 * time.Second
	// All surveys together take at most a part in surveyParts of the uplink, and surveyRate bytes a second.
	surveyParts = 50
	surveyRate  = 64 << 10
)

// surveySizes are those of a survey's pings. The first stands for the most that TCP allows.
var surveySizes = [...]int{MaxDatagram, 1400, safeSize, leastSize}

var padding [MaxDatagram]byte

// width is what a session knows of how long its datagrams may be. Sizes include room for an envelope.
type width struct {
	segment    int // TCP's, or zero if it must be read again
	readAt     time.Duration
	passed     int           // the longest that a survey got through, or zero if none has been answered
	surveyedAt time.Duration // when the last began, or zero
	awaited    bool          // none of its pongs has come
}

// surveyBudget is shared by all links.
type surveyBudget struct {
	mu     sync.Mutex
	bucket ratelimit.Bucket
}

func (m *Core) admitsSurvey(now time.Duration, bytes int) bool {
	m.surveys.mu.Lock()
	defer m.surveys.mu.Unlock()
	rate := min(cmp.Or(m.pacer.rate.Load()/surveyParts, surveyRate), surveyRate)
	return ratelimit.Limit{PerSecond: rate, Burst: max(rate, int64(bytes))}.Take(&m.surveys.bucket, now, int64(bytes))
}

// widestLocked returns the longest datagram that is worth trying.
func (s *session) widestLocked(now time.Duration) int {
	w := &s.width
	if w.segment == 0 {
		w.segment, w.readAt = min(s.conn.stream.SegmentSize(), MaxDatagram), now
	}
	if !s.conn.reachable() {
		return min(w.segment, relayedLimit)
	}
	return w.segment
}

// roomLocked returns the most that a piece may have. It allows for an envelope, so a retry can change its route and keep its pieces.
func (s *session) roomLocked(now time.Duration) int {
	return max(min(s.widestLocked(now), cmp.Or(s.width.passed, MaxDatagram))-pieceOverhead, 1)
}

func isLong(size int) bool { return size > leastSize-pieceOverhead }

// divideLocked cuts a parcel for the path, and reports false if datagrams cannot carry it.
func (s *session) divideLocked(p *parcel, now time.Duration) bool {
	if w := &s.width; len(p.body) > s.roomLocked(now) { // the path may have widened
		if now-w.readAt >= widthLife {
			w.segment = 0
		}
		if w.passed != 0 && w.passed < s.widestLocked(now) && now-w.surveyedAt >= widthLife {
			s.surveyLocked(now)
		}
	}
	room := s.roomLocked(now)
	if p.form != letterChunk && !s.conn.reachable() {
		room = min(room, safeSize-pieceOverhead)
	}
	return p.divide(room)
}

// surveyLocked begins a survey, if the lines can spare one. Each ping is known by how much earlier it says that it left.
func (s *session) surveyLocked(now time.Duration) {
	w, m := &s.width, s.core
	if w.surveyedAt != 0 && now-w.surveyedAt < surveyGap+s.link.roundTrip() || s.watcher().slow() ||
		!m.admitsSurvey(now, s.widestLocked(now)+3*safeSize) {
		return
	}
	w.segment, w.surveyedAt, w.awaited = 0, now.Truncate(time.Microsecond), true
	widest := s.widestLocked(now)
	for i, size := range surveySizes {
		if i == 0 || size < widest {
			const pingHead = 7 // the least that its chunk takes beyond the padding, once a process has run for two seconds
			s.sayLocked(now, forTrial, pingChunk, padding[:max(min(size, widest)-overhead-envelopeRoom-pingHead, 0)], micros(now)-uint64(i+1))
		}
	}
}

// takePong reports whether a pong is of the survey.
func (w *width) takePong(sent time.Duration) bool {
	i := int((w.surveyedAt-sent)/time.Microsecond) - 1
	if i < 0 || i >= len(surveySizes) {
		return false
	}
	if w.awaited {
		w.passed, w.awaited = 0, false
	}
	w.passed = max(w.passed, surveySizes[i])
	return true
}

// giveUpLocked closes a request that has had no reply. Far away there may have been no time for a try that would show a loss.
func (s *session) giveUpLocked(r *request, now time.Duration) {
	switch rtt := s.link.roundTrip(); {
	case rtt < dearTrip || r.tries == 0 || r.stage > received || now-r.sent[0] < s.patienceLocked(1, now) || s.watcher().slow():
	case r.stage == unheard && isLong(len(r.body)):
		s.surveyLocked(now)
	case !s.core.pacer.crowded():
		s.sayLocked(now, forRetry, missedChunk, nil, r.number)
	}
	s.closeLocked(r, now)
}

// takeMissedLocked takes the peer's word that none of a reply has come.
func (s *session) takeMissedLocked(number uint64, in *arrival) {
	if _, k, ok := s.keptLocked(number, 0, in); ok {
		s.noteLossLocked(k, in)
	}
}

// noteLossLocked has the path surveyed, unless there is a plainer reason for the peer's lack of a reply.
func (s *session) noteLossLocked(k keptReply, in *arrival) {
	if isLong(int(k.end-k.start)) && !k.dropped && s.queuedLocked(label{k.number, true}) == nil && !s.crossedLocked(k.sent, in) {
		s.surveyLocked(in.now)
	}
}
