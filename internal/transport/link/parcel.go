package link

import (
	"bytes"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// From farTrip on, a path may lose enough for things to be sent in case it does.
	farTrip = 20 * time.Millisecond
	// From dearTrip on, a retry takes time that the later stages of a search would miss.
	dearTrip = 100 * time.Millisecond
)

// parcel is one try of a request or a reply, on its way out as datagrams. It is copied to the heap only if it must wait for the pacer.
type parcel struct {
	form   chunkType
	kind   wire.Kind
	use    use
	try    uint8
	nth    uint16 // as in wire.Request
	number uint64
	// arrived is when the try that a reply answers came. expires is the deadline of a request,
	// or the last time at which a reply is worth sending, or never.
	arrived, expires time.Duration

	body    []byte
	cut     cut // unless it is in letters
	count   int // of its pieces or letters, without parities
	pending set // those that have yet to leave, with any parities
}

func (p *parcel) label() label { return label{p.number, p.form != requestChunk} }

// until returns the time that is left, as a message has it: zero stands for never.
func until(expires, now time.Duration) time.Duration {
	if expires == never {
		return 0
	}
	return max(expires-now, time.Microsecond)
}

// divide makes all of a parcel pending, in pieces of at most room bytes. It reports false if datagrams cannot carry it.
func (p *parcel) divide(room int) bool {
	if p.form != letterChunk {
		p.cut = cutInto(len(p.body), room)
		p.count = p.cut.count()
		p.pending = below(p.count)
		return p.count <= maxPieces && (len(p.body) <= maxRequest || p.form == replyChunk && len(p.body) <= maxReply)
	}
	r := wire.NewReader(p.body)
	for p.count = 0; r.Len() > 0; p.count++ {
		if len(r.Bytes()) > room {
			return false
		}
	}
	p.pending = below(p.count)
	return r.Err() == nil && p.count > 0 && p.count <= wire.MaxLetters
}

// addParity has the parities sent too. That of a body in one piece is a second copy.
func (p *parcel) addParity() {
	if p.form != letterChunk {
		p.pending = below(p.count + p.cut.groups())
	}
}

// appendNext moves the next pending piece to dst, or as many letters as fit in the room of one.
func (p *parcel) appendNext(dst []byte, room int, now time.Duration) []byte {
	head := [...]uint64{uint64(p.kind), p.number, uint64(p.try), micros(min(now-p.arrived, time.Minute)), 0, 0}
	const timeField, totalField, indexField = 3, 4, 5
	if p.form == requestChunk {
		head[timeField] = micros(until(p.expires, now))
	}
	if p.form != letterChunk {
		index, fields := p.pending.first(), head[:indexField]
		if p.pending.remove(index); !p.cut.whole() {
			head[totalField], head[indexField], fields = uint64(p.cut.length), uint64(index), head[:]
		}
		return p.cut.appendPiece(appendChunkHead(dst, p.form, p.cut.size, fields...), p.body, index)
	}
	start, r := len(dst), wire.NewReader(p.body)
	for i := range p.count {
		if letter := r.Bytes(); p.pending.has(i) {
			if len(dst) > start && len(dst)-start+len(letter) > room {
				break
			}
			p.pending.remove(i)
			head[totalField], head[indexField] = uint64(p.count), uint64(i)
			dst = appendChunk(dst, letterChunk, letter, head[:]...)
		}
	}
	return dst
}

// streamLocked sends all of a parcel on the stream, under its number.
func (s *session) streamLocked(p *parcel, now time.Duration) {
	p.divide(wire.MaxBody)
	s.conn.streamOwnLocked(message{kind: exchangeKind, use: forChase, within: until(p.expires, now), body: p.appendNext(nil, wire.MaxBody, now)})
}

// guardsLocked reports whether redundancy is worth its bytes just now.
func (s *session) guardsLocked(now time.Duration) bool {
	return s.link.roundTrip() >= farTrip && !s.losslessLocked(now) && !s.core.pacer.crowded()
}

// lossIsDearLocked reports whether pieces need parity, given how much later they could leave and still be of use.
func (s *session) lossIsDearLocked(spare, now time.Duration) bool {
	return s.link.roundTrip() >= dearTrip || spare < 2*s.patienceLocked(1, now)
}

// postLocked sends what the pacer has room for, and queues the rest. It reports whether any was queued.
func (s *session) postLocked(p *parcel, now time.Duration) (queued bool) {
	pacer := &s.core.pacer
	if s.emitLocked(p, pacer.room(s.link, now), now); p.pending.empty() {
		return false
	}
	waiting := &parcel{
		form: p.form, kind: p.kind, use: p.use, try: p.try, number: p.number, arrived: p.arrived, expires: p.expires,
		body: bytes.Clone(p.body), cut: p.cut, count: p.count, pending: p.pending,
	}
	s.queued = append(s.queued, waiting)
	pacer.parcels.Add(int64(len(p.body) + messageCost))
	pacer.enqueue(now, turn{due: now + p.deferral(), conn: s.conn, parcel: waiting})
	return true
}

// emitLocked sends pending pieces until they have taken the allowance. Those that find no route, or a full socket, are as if lost.
func (s *session) emitLocked(p *parcel, allowance int, now time.Duration) {
	via, ok := s.routeLocked(now)
	for ok && allowance > 0 && !p.pending.empty() {
		b, room := newBatch(), s.roomLocked(now)
		for allowance > 0 && !p.pending.empty() && !b.full() {
			isParity := p.pending.first() >= p.count
			b.begin()
			b.bytes = p.appendNext(s.appendDueLoadLocked(b.bytes, now), room, now)
			b.end()
			size := len(b.bytes) - b.start
			if allowance -= size + datagramHeaders; isParity {
				s.core.sent.add(forParity, 1, 1, size)
			} else {
				s.core.sent.add(p.use, int(bit(p.pending.first() >= p.count)), 1, size)
			}
		}
		ok = s.transmitLocked(b, via, now)
		batches.Put(b)
	}
	if !ok {
		p.pending = set{}
	}
}

// takeTurnLocked sends more of a queued parcel, unless it would come too late. It reports whether any is left.
func (s *session) takeTurnLocked(p *parcel, allowance int, now time.Duration) (more bool) {
	if p.pending.empty() { // it has been withdrawn
		return false
	}
	needs := s.core.pacer.timeFor((p.pending.count() - 1) * p.cut.size)
	if p.pending.has(0) { // other things will pass it, and half a body is of no use
		needs *= 2
	}
	if p.form == requestChunk { // its reply must come by then too
		needs += s.link.roundTrip()
	}
	late := now+needs > p.expires
	if late {
		s.core.late.Add(1)
	} else if s.emitLocked(p, allowance, now); !p.pending.empty() {
		return true
	}
	if s.unqueueLocked(p); p.form != requestChunk {
		s.core.replies.noteSent(s.conn, p.number, now, late)
		if late {
			s.doubtTripLocked(p, now)
			s.core.pacer.doubtRate(now)
		}
	} else if r := s.find(p.number); r != nil {
		s.awaitLocked(r, now)
	}
	return false
}

// queuedLocked returns the parcel that waits in the pacer under a label, or nil.
func (s *session) queuedLocked(l label) *parcel {
	for _, p := range s.queued {
		if p.label() == l {
			return p
		}
	}
	return nil
}

// unqueueLocked withdraws a parcel, which may be nil. Its turn then does nothing.
func (s *session) unqueueLocked(p *parcel) {
	if i := slices.Index(s.queued, p); i >= 0 {
		s.queued = slices.Delete(s.queued, i, i+1)
		s.core.pacer.parcels.Add(-int64(len(p.body) + messageCost))
		p.pending, p.body = set{}, nil
	}
}
