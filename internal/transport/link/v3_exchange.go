package link

import (
	"cmp"
	"crypto/cipher"
	"net/netip"
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// The files whose names begin with v3 are the exchanges of version 3, which only a member of 0.3.0 needs. Nothing is sent
// twice as a datagram there: a request whose reply is overdue is chased over the stream, which resolves it.

const oldKeyLabel = "EXPORTER-tidewater-datagrams-1"

// exchanges is one connection's part in exchanges, in both directions. link.mu guards it.
type exchanges struct {
	aead  cipher.AEAD
	from  netip.Addr
	to    netip.AddrPort
	limit int // the longest datagram that the path carries whole

	// proven says that the last news of the path was a reply by datagram. Until then requests take the
	// stream, and a trial, which is an empty request that nobody chases, goes beside one now and then.
	// The dialler makes the first at once, and a trial prompts one in return.
	proven    bool
	failures  uint8
	trial     uint64 // the number of the last one
	nextTrial time.Duration

	last    uint64        // the number of our latest request
	open    []*oldRequest // not yet resolved, oldest first
	overdue int           // how many of them are being chased
	// held and trip are what the last reply showed of the peer's delay and of the path's.
	held, trip time.Duration

	seen   window
	owed   []oldDebt // oldest first
	drafts unfinished
}

// debt is a peer's request whose sender waits for a datagram.
type oldDebt struct {
	number  uint64
	arrived time.Duration
}

// request is one of ours. Its timer runs until it is resolved or overdue.
type oldRequest struct {
	conn     *Conn
	number   uint64
	kind     wire.Kind
	body     []byte
	sent     time.Duration
	timer    Timer
	overdue  bool
	extended bool // its timer has been set a second time
}

// exchangesLocked returns nil if the connection can have none.
func (c *Conn) exchangesLocked() *exchanges {
	if c.exchanges != nil || c.link.core.cfg.Port == nil {
		return c.exchanges
	}
	aead, err := c.stream.Cipher(oldKeyLabel, nil)
	if err != nil {
		return nil
	}
	c.exchanges = &exchanges{aead: aead}
	c.exchanges.from, c.exchanges.to = c.datagramAddrsLocked()
	return c.exchanges
}

// oldExchangeLocked sends a message as a request or a reply, or reports that it must take the stream.
// The connection may have broken by then.
func (c *Conn) oldExchangeLocked(out message) bool {
	if out.role == isRequest {
		return c.requestLocked(out)
	}
	return out.role == isReply && c.exchanges != nil && c.replyLocked(out)
}

func (c *Conn) requestLocked(out message) bool {
	m, x := c.link.core, c.exchangesLocked()
	if x == nil || !x.hasRoom() {
		return false
	}
	if !x.proven {
		c.tryLocked()
		return false
	}
	now := m.now()
	if m.awaited.Load() >= int64(m.cfg.Port.Buffer()/replyRoom) || m.pacer.room(c.link, now) <= 0 {
		return false
	}
	if x.last++; !c.postLocked(label{number: x.last}, oldLetter{kind: out.kind, body: out.body}, out.use) {
		return false
	}
	r := &oldRequest{conn: c, number: x.last, kind: out.kind, body: slices.Clone(out.body), sent: now}
	rtt := c.link.roundTrip()
	r.timer = m.cfg.Host.AfterFunc(max(rtt+rtt/8+replySlack+2*x.held, minPatience), r.chase)
	x.open = append(x.open, r)
	m.awaited.Add(1)
	m.exchanged.Add(1)
	return true
}

// hasRoom reports whether another request may be numbered.
func (x *exchanges) hasRoom() bool {
	return x.overdue == 0 && x.last < maxNumber && (len(x.open) == 0 || x.last+1-x.open[0].number < oldWindow)
}

// tryLocked sends a trial if one is needed and due.
func (c *Conn) tryLocked() {
	m := c.link.core
	if x, now := c.exchangesLocked(), m.now(); x != nil && !x.proven && x.hasRoom() && now >= x.nextTrial {
		x.nextTrial, x.failures = now+firstTrialWait<<x.failures, min(x.failures+1, maxFailures)
		x.last++
		x.trial = x.last
		c.postLocked(label{number: x.trial}, oldLetter{}, forTrial)
	}
}

// tryAheadLocked sends a trial before there is a request to need it. A mirror makes no requests.
func (c *Conn) tryAheadLocked() {
	if c.link.core.self.IsFirst() {
		c.tryLocked()
	}
}

func (c *Conn) replyLocked(out message) bool {
	m, x := c.link.core, c.exchanges
	i := slices.IndexFunc(x.owed, func(d oldDebt) bool { return c.link.exchangeName(d.number) == out.name })
	if i < 0 {
		return false
	}
	d, now := x.owed[i], m.now()
	x.owed = slices.Delete(x.owed, i, i+1)
	reply := oldLetter{out.kind, now - d.arrived, out.body}
	if len(out.body) < oldMaxLetter && m.pacer.room(c.link, now) > 0 &&
		m.replies.keep(keptReply{to: c, number: d.number, sent: now, kind: out.kind}, out.body) && c.postLocked(label{d.number, true}, reply, out.use) {
		return true
	}
	c.noteLocked(note{verb: hadCome, number: d.number})
	return false
}

// postLocked reports whether the kernel took enough datagrams for the letter to arrive.
// A label may be posted only once, whatever the outcome, since it makes the nonces.
func (c *Conn) postLocked(name label, l oldLetter, u use) bool {
	m, x := c.link.core, c.exchanges
	if x.limit == 0 {
		x.limit = c.stream.SegmentSize()
	}
	p := packets.Get().(*packet)
	defer packets.Put(p)
	far := c.link.roundTrip() >= farTrip
	if !p.encrypt(x.aead, oldHeader{label: name, from: m.self, dialler: c.dialled}, l, x.limit, far) {
		return false
	}
	whole := divideUp(letterHead+len(l.body), p.size-oldOverhead)
	took := m.cfg.Port.Send(x.from, x.to, p.datagrams)
	m.pacer.spend(c.link, m.now(), took*(p.size+datagramHeaders))
	if took < whole {
		m.sent.add(u, 0, took*p.size)
		x.limit = 0 // the path may have narrowed
		return false
	}
	if m.sent.add(u, 1, whole*p.size); took > whole {
		m.sent.add(forParity, took-whole, (took-whole)*p.size)
	}
	return true
}

// closeLocked ends the open request of that number, and reports whether there was one.
func (c *Conn) closeLocked(number uint64) bool {
	x := c.exchanges
	i := x.find(number)
	if i < 0 {
		return false
	}
	r := x.open[i]
	x.open = slices.Delete(x.open, i, i+1)
	x.drafts.drop(label{number, true})
	if r.overdue {
		x.overdue--
		return true
	}
	c.link.core.awaited.Add(-1)
	r.timer.Stop()
	return true
}

func (x *exchanges) find(number uint64) int {
	return slices.IndexFunc(x.open, func(r *oldRequest) bool { return r.number == number })
}

// endExchangesLocked goes with the end of the connection, whose LinkDown covers them.
func (c *Conn) endExchangesLocked() {
	if x := c.exchanges; x != nil {
		for len(x.open) > 0 {
			c.closeLocked(x.open[0].number)
		}
		c.exchanges, x.owed, x.drafts = nil, nil, nil
	}
}

func (l *link) receiveOldDatagram(datagram []byte, in *arrival) {
	h, ok := parseOldHeader(datagram)
	if !ok {
		return
	}
	if got, exchange, ok := l.open(h, datagram, in.at); ok {
		l.core.noteWait(in.now, in.now-in.at)
		l.core.deliver(wire.ReturnAddress{Machine: l.id, Exchange: exchange, Waited: in.now - in.at}, got.kind, got.body)
	}
}

// open returns the letter that a datagram completes, unless it is forged or has come before. For a request it also returns its exchangeName.
func (l *link) open(h oldHeader, datagram []byte, arrived time.Duration) (got oldLetter, exchange uint64, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.conn
	if c == nil || c.session != nil || h.dialler == c.dialled {
		return got, 0, false
	}
	x := c.exchangesLocked()
	if x == nil || !x.awaits(h.label) {
		return got, 0, false
	}
	encrypted := datagram[oldHeaderSize:]
	piece, err := x.aead.Open(encrypted[:0], datagram[:oldHeaderSize], encrypted, nil)
	if err != nil {
		return got, 0, false
	}
	whole := x.drafts.addOld(h, piece)
	if whole == nil {
		return got, 0, false
	}
	if got = parseLetter(whole); h.reply {
		c.takeReplyLocked(h.number, got.held, arrived)
	} else {
		c.takeRequestLocked(h.number, got.kind, arrived)
		exchange = l.exchangeName(h.number)
	}
	return got, exchange, true
}

func (x *exchanges) awaits(l label) bool {
	if l.reply {
		return l.number == x.trial && x.trial != 0 || x.find(l.number) >= 0
	}
	return !x.seen.has(l.number)
}

func (c *Conn) takeRequestLocked(number uint64, kind wire.Kind, arrived time.Duration) {
	x := c.exchanges
	if x.seen.add(number); !knownKind(kind) {
		c.postLocked(label{number, true}, oldLetter{}, forTrial)
		c.tryAheadLocked()
		return
	}
	if len(x.owed) == oldWindow { // no sound peer has so many open
		x.owed = slices.Delete(x.owed, 0, 1)
	}
	x.owed = append(x.owed, oldDebt{number, arrived})
}

// takeReplyLocked also measures the round trip, since the stream may now be too quiet to. It takes the
// lesser of two readings, because a process may be preempted between reading its clock and sending.
func (c *Conn) takeReplyLocked(number uint64, held, arrived time.Duration) {
	x := c.exchanges
	if x.proven = true; number == x.trial {
		x.trial = 0
		return
	}
	trip := max(arrived-x.open[x.find(number)].sent-held, time.Microsecond)
	c.link.rtt.Store(int64(min(trip, cmp.Or(x.trip, c.link.roundTrip()))))
	x.held, x.trip, x.failures, x.nextTrial = min(held, minPatience), trip, 0, 0
	c.closeLocked(number)
}
