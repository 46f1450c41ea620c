package link

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// A peer within nearTrip is taken to be on this side of the uplink. What goes there is neither counted nor paced, unless the operator has set a cap.
	nearTrip = 4 * time.Millisecond
	// headStart is how much the pacer lets wait in the line's own queue, where nothing can pass it.
	headStart = 10 * time.Millisecond
	// From crowdedWait of queued datagrams on, nothing is sent merely in case of a loss.
	crowdedWait = 30 * time.Millisecond
	// maxParcels bounds the bytes of datagrams that wait. The rest take the stream, which has limits of its own.
	maxParcels = 8 << 20
	// What a line carries beyond a datagram, and beyond a frame: the headers of Ethernet, IP and UDP or TCP.
	datagramHeaders = 46
	frameHeaders    = 70

	unlimited = math.MaxInt
)

// A deferral is added to the time at which something joins the queue, and the earliest sum leaves first. So
// short and urgent things pass long ones, and nothing waits for ever.
const (
	controlDeferral = 150 * time.Millisecond
	requestDeferral = 300 * time.Millisecond
	// A request is also deferred by nthDeferral for each earlier one of its search, which is about twice its time on a poor line.
	nthDeferral = 1500 * time.Microsecond
	// A long reply is also deferred by byteDeferral for each byte, so that when not all can be in time, most are.
	replyDeferral = 500 * time.Millisecond
	byteDeferral  = 5 * time.Microsecond
	// Bulk is also deferred for each turn that waits. However many links have some, it then gets only one part in bulkParts of a line that is full.
	bulkParts    = 5
	bulkDeferral = 1500 * time.Millisecond
)

func (p *parcel) deferral() time.Duration {
	switch {
	case laneOf(p.kind) == controlLane, p.form != requestChunk && len(p.body) <= maxPayload:
		return 0
	case p.form == requestChunk:
		return requestDeferral + time.Duration(p.nth)*nthDeferral
	}
	return replyDeferral + time.Duration(len(p.body))*byteDeferral
}

func (p *pacer) deferral(m *message) time.Duration {
	switch {
	case m.counted: // it has had its turn
		return 0
	case laneOf(m.kind) == controlLane, m.kind == circuitKind:
		return controlDeferral
	case laneOf(m.kind) == bulkLane:
		p.mu.Lock()
		defer p.mu.Unlock()
		return bulkDeferral + time.Duration(len(p.turns))*bulkParts*max(p.timeFor(MaxFrame), headStart)
	case m.kind != wire.Ask && len(m.body) > maxPayload:
		return replyDeferral
	}
	return requestDeferral
}

// pacer is the one queue in front of the machine's uplink, which all its links share. While it knows of no limit, or
// the line has room, nothing waits in it and it has no timer.
type pacer struct {
	core *Core
	// rate is the bytes a second that may leave: the lesser of the operator's cap and what the gauge has found, or zero for no limit.
	rate    atomic.Int64
	parcels atomic.Int64 // the bytes of those that wait
	alarm   *alarm

	mu sync.Mutex
	// busyUntil is when the line will have carried all that has left.
	busyUntil time.Duration
	turns     []turn        // the earliest first
	ringAt    time.Duration // when the alarm is due, or zero
	serving   bool          // ring is running
	gauge     gauge
}

// turn is a place in the queue, for a parcel or else for a connection's backlog.
type turn struct {
	due    time.Duration
	conn   *Conn
	parcel *parcel
}

func (p *pacer) init(m *Core) {
	p.core, p.alarm, p.gauge.alarm = m, m.newAlarm(p.ring), m.newAlarm(p.sound)
	p.gauge.credit = &m.credit
	p.rate.Store(m.cfg.Uplink)
}

func (p *pacer) governs(l *link) bool { return p.core.cfg.Uplink != 0 || l.roundTrip() >= nearTrip }

// timeAt returns how long some bytes take at a rate, which may be zero for no limit.
func timeAt(rate int64, bytes int) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(int64(bytes) * int64(time.Second) / rate)
}

func (p *pacer) timeFor(bytes int) time.Duration { return timeAt(p.rate.Load(), bytes) }
func (p *pacer) crowded() bool                   { return p.timeFor(int(p.parcels.Load())) >= crowdedWait }
func (p *pacer) takesParcels() bool              { return p.parcels.Load() < maxParcels }

// room returns the bytes that may leave for a peer now, without a turn. The last packet may go beyond it.
func (p *pacer) room(l *link, now time.Duration) int {
	if p.rate.Load() == 0 || !p.governs(l) {
		return unlimited
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.turns) > 0 {
		return 0
	}
	return p.allowanceLocked(now)
}

func (p *pacer) allowanceLocked(now time.Duration) int {
	rate := p.rate.Load()
	if rate == 0 {
		return unlimited
	}
	return int(math.Ceil((headStart - max(p.busyUntil-now, 0)).Seconds() * float64(rate)))
}

// spend counts bytes that leave for a peer.
func (p *pacer) spend(l *link, now time.Duration, bytes int) {
	if l.sentAt.Store(int64(now)); !p.governs(l) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busyUntil = max(p.busyUntil, now) + p.timeFor(bytes)
	p.gauge.count(now, bytes, len(p.turns) > 0 || p.serving)
}

func (p *pacer) enqueue(now time.Duration, t turn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.insertLocked(t, -1)
	p.setAlarmLocked(now)
}

// insertLocked puts a turn after others that are due at the same time if tie is -1, and before them if it is 1.
func (p *pacer) insertLocked(t turn, tie int) {
	i, _ := slices.BinarySearchFunc(p.turns, t.due, func(e turn, due time.Duration) int { return cmp.Or(cmp.Compare(e.due, due), tie) })
	p.turns = slices.Insert(p.turns, i, t)
}

func (p *pacer) setAlarmLocked(now time.Duration) {
	if len(p.turns) > 0 && !p.serving {
		at := max(p.busyUntil-headStart/2, now)
		p.ringAt = min(cmp.Or(p.ringAt, at), at)
		p.alarm.by(now, at)
	}
}

// ring gives out turns while the line has room.
func (p *pacer) ring(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.serving {
		return
	}
	if p.ringAt != 0 && now-p.ringAt >= queuedWait {
		p.gauge.stoodStill(now)
		p.applyLocked()
	}
	for p.serving, p.ringAt = true, 0; len(p.turns) > 0; now = p.core.now() {
		t, allowance := p.turns[0], p.allowanceLocked(now)
		if allowance <= 0 {
			break
		}
		p.turns[0], p.turns = turn{}, p.turns[1:]
		p.mu.Unlock()
		more := t.take(allowance, now)
		if p.mu.Lock(); more {
			p.insertLocked(t, 1)
		}
	}
	p.serving = false
	p.setAlarmLocked(now)
}

// take reports whether the turn goes on. A backlog joins the queue anew after each.
func (t turn) take(allowance int, now time.Duration) (more bool) {
	t.conn.link.mu.Lock()
	defer t.conn.link.mu.Unlock()
	if t.parcel != nil {
		return t.conn.session.takeTurnLocked(t.parcel, allowance, now)
	}
	t.conn.takeTurnLocked(t.due, allowance, now)
	return false
}

// load returns the rate, and the percentage of it that left in the last second.
func (p *pacer) load(now time.Duration) (rate uint32, used uint8) {
	limit := p.rate.Load()
	if limit == 0 {
		return 0, 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return uint32(min(limit, math.MaxUint32)), uint8(min(100*p.gauge.sent.within(now, time.Second)/limit, 100))
}
