package link

import (
	"cmp"
	"math"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// The wait between trials of a path that loses datagrams doubles up to 2^maxFailures times firstTrialWait.
	firstTrialWait = 250 * time.Millisecond
	maxFailures    = 8
	// loadEvery is how often a peer that is sent datagrams is told of the uplink, and loadLife how long the share used is believed.
	loadEvery = time.Second
	loadLife  = 10 * time.Second
)

// trials is what a session knows of whether its datagrams get through, and how fast.
//
// A path is proven (link.proven) once a datagram has been answered by one. Until then requests take the stream, and a trial,
// which is a ping, goes beside one now and then. The dialler makes the first at once, and a ping prompts a trial in return.
type trials struct {
	nextTrial time.Duration
	// unanswered counts the tries of requests since the last proof, and silentSince is when the first of them left.
	silentSince time.Duration
	unanswered  uint32
	failures    uint8

	trips  [3]time.Duration // the last readings of the round trip, the latest first
	ponged time.Duration    // when the last pong came, by any way
	told   time.Duration    // when the peer was last told of a limit of the uplink, or zero
	least  leastDelay
}

// tryLocked sends a trial if one is needed and due.
func (s *session) tryLocked(now time.Duration) {
	if !s.link.proven.Load() && now >= s.nextTrial {
		s.nextTrial, s.failures = now+firstTrialWait<<s.failures, min(s.failures+1, maxFailures)
		s.pingLocked(now)
	}
}

func (s *session) pingLocked(now time.Duration) {
	s.sayLocked(now, forTrial, pingChunk, nil, micros(now))
}

func (s *session) pingByStreamLocked(now time.Duration) {
	s.writeLocked(controlKind, forTrial, appendChunk(nil, pingChunk, nil, micros(now)))
}

// proveLocked notes that something has been answered.
func (s *session) proveLocked(in *arrival) {
	if in.way == byStream {
		return
	}
	if s.unanswered = 0; !s.link.proven.Load() {
		s.link.proven.Store(true)
	}
}

// measureLocked takes a reading of the round trip, since the stream may be too quiet to. The lesser of
// the last two counts, because a process may be preempted between reading its clock and sending. On a lossless path a long
// reading is seldom of a queue and often of a stall, so the least of four does.
// The peer has held the request for some of the time that has passed. One that was paused for AckTimeout does not say for how much longer.
func (s *session) measureLocked(passed, held, now time.Duration) {
	if held >= AckTimeout {
		return
	}
	trip := passed - held
	if server := s.watcher(); server != nil {
		if server.heard(trip, now, byDatagram); server.is(jammed) {
			return // the queue will be gone by the time that the link is used again
		}
		s.link.spared.Store(false)
	}
	trip = min(max(trip, time.Microsecond), AckTimeout)
	least, earlier := trip, s.trips[:1]
	if s.losslessLocked(now) {
		earlier = s.trips[:]
	}
	for _, reading := range earlier {
		least = min(least, cmp.Or(reading, s.link.roundTrip()))
	}
	s.conn.setTripLocked(least, now)
	s.trips = [...]time.Duration{trip, s.trips[0], s.trips[1]}
}

func (s *session) receiveOfPath(t chunkType, value []byte, in *arrival) bool {
	r := wire.NewReader(value)
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	switch {
	case s.conn.cause != nil:
	case t == pingChunk:
		if sent := readTime(&r); r.Err() == nil {
			s.takePingLocked(sent, in)
		}
	case t == pongChunk:
		if sent, arrived, held, strange := readTime(&r), readTime(&r), readTime(&r), r.Bool(); r.Err() == nil {
			s.takePongLocked(sent, arrived, held, strange, in)
		}
	case t == missedChunk:
		if number := r.Uvarint(); r.Err() == nil {
			s.takeMissedLocked(number, in)
		}
	default:
		if rate, used := r.Int(math.MaxUint32), r.Int(100); r.Err() == nil {
			s.link.uplink.Store(uint64(newLoad(uint32(rate), uint8(used), in.now)))
			if rate != 0 { // a notice that the line is no longer poor would otherwise pass for one that it has no limit
				s.lossyUntil = max(s.lossyUntil, in.now+2*loadEvery)
			}
		}
	}
	return r.Err() == nil
}

func (s *session) takePingLocked(sent time.Duration, in *arrival) {
	pong := []uint64{micros(sent), micros(in.at), micros(in.now - in.at), bit(in.way == byStranger)}
	switch in.way {
	case byStream:
		s.writeLocked(controlKind, forTrial, appendChunk(nil, pongChunk, nil, pong...))
	case byStranger:
		b := newBatch()
		defer batches.Put(b)
		b.add(pongChunk, nil, pong...)
		if _, ok := s.out.seal(b, in.now); ok && s.conn.circuit == nil {
			s.core.sent.add(forTrial, 1, 1, len(b.bytes))
			s.core.cfg.Port.Send(s.out.from, in.from, b.datagrams)
		}
	default:
		s.sayLocked(in.now, forTrial, pongChunk, nil, pong...)
		s.tryLocked(in.now)
	}
	if s.conn.said.halting && !s.core.standing.Load().halting {
		s.noticeLocked()
	}
}

func (s *session) takePongLocked(sent, arrived, held time.Duration, strange bool, in *arrival) {
	switch s.ponged = in.now; {
	case in.way == byStream: // it may have waited at either end, so it shows only the most that the round trip can be
		trip := max(in.at-sent, time.Microsecond)
		if trip < s.leastTrip+queuedWait {
			s.core.pacer.takeCalmStream(sent)
		}
		if trip < s.link.roundTrip() {
			s.conn.setTripLocked(trip, in.now)
		}
	case strange:
		if s.link.proven.Swap(false) {
			s.core.reach.suspectMove(in.now)
		}
	case s.width.takePong(sent):
		s.proveLocked(in)
	default:
		s.proveLocked(in)
		s.measureLocked(in.at-sent, held, in.now)
		if in.way == byDatagram && s.conn.reachable() {
			if wait, known := s.least.excess(in.now, arrived-sent); known {
				s.core.pacer.takeReading(in.now, s.link, sent, wait)
			}
		}
	}
}

// appendDueLoadLocked appends a load chunk if one is due. A machine that knows no limit says so once.
func (s *session) appendDueLoadLocked(dst []byte, now time.Duration) []byte {
	p := &s.core.pacer
	if s.told == 0 && p.rate.Load() == 0 || s.told != 0 && now-s.told < loadEvery {
		return dst
	}
	return s.appendLoadLocked(dst, now)
}

func (s *session) appendLoadLocked(dst []byte, now time.Duration) []byte {
	rate, used := s.core.pacer.load(now)
	s.noteToldLocked(int64(rate), now)
	return appendChunk(dst, loadChunk, nil, uint64(rate), uint64(used))
}

func (s *session) noteToldLocked(rate int64, now time.Duration) {
	if s.told = now * time.Duration(bit(rate != 0)); isPoor(rate) {
		s.link.toldPoor.Store(true)
	}
}

// load is what a peer has said of its uplink, in one word.
//
//	| the second at which it came, 24 bits | the percentage used, 8 bits | bytes a second, 32 bits |
type load uint64

func newLoad(rate uint32, used uint8, now time.Duration) load {
	return load(now/time.Second)<<40 | load(used)<<32 | load(rate)
}

func (l load) rate() uint32 { return uint32(l) }

func (l load) used(now time.Duration) uint8 {
	if age := (newLoad(0, 0, now) - l>>40<<40) >> 40; time.Duration(age)*time.Second > loadLife {
		return 0
	}
	return uint8(l >> 32)
}
