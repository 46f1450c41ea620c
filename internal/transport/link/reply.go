package link

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// maxNumber is the highest that a request can have.
const maxNumber = 1<<40 - 1

// timedName marks the Exchange of a request that came by the stream. The rest of it is when the reply expires.
const timedName = 1 << 63

// answering is a session's part in the peer's requests. It has no timer.
type answering struct {
	seen   window
	owed   []debt // oldest first
	drafts unfinished
}

// debt is a request that has been delivered, and whose sender waits for datagrams.
type debt struct {
	number           uint64
	arrived, expires time.Duration // as in a parcel
	try              uint8
	// pressed says that it has been tried again meanwhile, so the asker may have no time for another try.
	pressed bool
}

// exchangeName is the Exchange of the return address of a request with this number. Each connection counts from one,
// so the name also says which connection is meant.
func (l *link) exchangeName(number uint64) uint64 {
	return uint64(l.connections)*(maxNumber+1) + number&maxNumber
}

func (s *session) takeRequestLocked(p *piece, in *arrival) (got delivery) {
	name, expires := label{number: p.number}, never
	if p.time != 0 {
		expires = in.at + p.time - s.sureTripLocked(in.now)
	}
	if p.number == 0 && in.way == byStream {
		return delivery{kind: p.kind, body: p.bytes, exchange: timedName | uint64(max(expires, 0))}
	}
	if s.seen.has(p.number) {
		if p.try > 0 && p.index == 0 { // once for each try
			s.repeatLocked(p.number, p.try, set{}, in)
		}
		return got
	}
	if got.body = p.bytes; !p.cut().whole() {
		got.draft = s.drafts.of(name)
		if got.body = got.draft.add(p.cut(), p.index, p.bytes); got.body == nil {
			return delivery{}
		}
	}
	got.kind = p.kind
	s.drafts.drop(name)
	if s.seen.add(p.number); in.way == byStream {
		s.settleLocked(p.number, recovered)
		return got
	}
	// Some requests never get a reply. If one does after all, that takes the stream.
	for len(s.owed) == setSize || len(s.owed) > 0 && in.now-keepReplies > s.owed[0].expires {
		s.owed = slices.Delete(s.owed, 0, 1)
	}
	s.owed, got.exchange = append(s.owed, debt{number: p.number, arrived: in.at, expires: expires, try: p.try}), s.link.exchangeName(p.number)
	return got
}

// settleLocked ends an exchange by the stream.
func (s *session) settleLocked(number uint64, how status) {
	s.writeLocked(exchangeKind, forChase, appendChunk(nil, statusChunk, nil, number, uint64(how)))
}

// replyLocked sends a reply as datagrams, or reports that it must take the stream. The connection may have broken by then.
func (s *session) replyLocked(out *message) bool {
	if out.name >= timedName {
		out.within = until(time.Duration(out.name-timedName), s.core.now())
		return false
	}
	i := slices.IndexFunc(s.owed, func(d debt) bool { return s.link.exchangeName(d.number) == out.name })
	if i < 0 {
		return false
	}
	m, d, now := s.core, s.owed[i], s.core.now()
	s.owed = slices.Delete(s.owed, i, i+1)
	p := parcel{form: replyChunk, kind: out.kind, use: out.use, try: d.try, number: d.number, arrived: d.arrived, expires: d.expires, body: out.body}
	if out.role == isLetters {
		p.form = letterChunk
	}
	if _, ok := s.routeLocked(now); !ok || !s.divideLocked(&p, now) || !m.pacer.takesParcels() ||
		!m.replies.keep(keptReply{to: s.conn, number: d.number, sent: now, expires: d.expires, kind: p.kind, form: p.form}, p.body) {
		s.settleLocked(d.number, streamed)
		out.within = until(p.expires, now)
		return false
	}
	if (p.count > 1 && s.lossIsDearLocked(d.expires-now, now) || d.pressed) && s.guardsLocked(now) {
		p.addParity()
	}
	s.postLocked(&p, now)
	return true
}

func (s *session) takeAgainLocked(value []byte, in *arrival) bool {
	r := wire.NewReader(value)
	number, try := r.Uvarint(), uint8(r.Int(maxTry))
	var bits [setSize / 8]byte
	var got set
	copy(bits[:], r.Take(r.Len()))
	for i := range got {
		got[i] = binary.LittleEndian.Uint64(bits[8*i:])
	}
	if r.Err() == nil && s.seen.has(number) {
		s.repeatLocked(number, try, got, in)
	}
	return r.Err() == nil
}

// repeatLocked answers a further try of a request that has been delivered. got has the pieces of the reply that the asker does not need.
// A second copy of a reply never joins a queue that holds the first.
func (s *session) repeatLocked(number uint64, try uint8, got set, in *arrival) {
	owed, queued := slices.IndexFunc(s.owed, func(d debt) bool { return d.number == number }), s.queuedLocked(label{number, true})
	switch {
	case in.way == byStream:
		s.answerChaseLocked(number, try, owed, queued, in)
		return
	case owed >= 0:
		s.owed[owed].pressed = true
	case queued == nil && s.resendLocked(number, try, got, in):
		return
	}
	s.sayLocked(in.now, forRetry, statusChunk, nil, number, uint64(working))
}

// keptLocked returns a reply that has been sent, as an answer to another try.
func (s *session) keptLocked(number uint64, try uint8, in *arrival) (p parcel, k keptReply, ok bool) {
	k, body, ok := s.core.replies.find(s.conn, number)
	return parcel{form: k.form, kind: k.kind, use: forRetry, try: try, number: number, arrived: in.at, expires: k.expires, body: body}, k, ok
}

// crossedLocked reports whether something left the peer before a reply that was sent at some time could be there.
func (s *session) crossedLocked(sent time.Duration, in *arrival) bool {
	return in.at-sent < s.sureTripLocked(in.now)*7/8
}

// resendLocked reports whether it has sent what the asker lacks, without a wait.
func (s *session) resendLocked(number uint64, try uint8, got set, in *arrival) bool {
	p, k, ok := s.keptLocked(number, try, in)
	if ok && (try > 1 || !s.losslessLocked(in.now)) && (got.empty() || p.form == letterChunk) { // letters differ in size
		s.noteLossLocked(k, in)
	}
	if !ok || in.now > p.expires || !s.divideLocked(&p, in.now) || !s.core.pacer.takesParcels() {
		return false
	}
	// A try that has crossed the reply shows no loss. Only a short reply is worth repeating on the chance of one.
	if s.crossedLocked(k.sent, in) && (p.count > 1 || !s.guardsLocked(in.now)) {
		return false
	}
	if p.pending.removeAll(got); p.pending.empty() { // the asker has pieces of another cut
		p.pending = below(p.count)
	}
	if s.postLocked(&p, in.now) {
		return false
	}
	s.core.replies.noteSent(s.conn, number, in.now, false)
	return true
}

func (s *session) answerChaseLocked(number uint64, try uint8, owed int, queued *parcel, in *arrival) {
	if owed >= 0 {
		s.owed = slices.Delete(s.owed, owed, owed+1)
		s.settleLocked(number, streamed)
	} else if queued != nil {
		p := *queued
		s.unqueueLocked(queued)
		s.streamLocked(&p, in.now)
	} else if p, _, ok := s.keptLocked(number, try, in); ok {
		s.streamLocked(&p, in.now)
	} else {
		s.settleLocked(number, forgotten)
	}
}
