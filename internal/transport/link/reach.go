package link

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

// Reach says whether others can dial a machine.
type Reach uint8

// The verdicts.
const (
	Untested Reach = iota
	Dialable
	OutboundOnly
)

func (r Reach) String() string { return [...]string{"untested", "dialable", "outbound-only"}[r] }

const (
	// A machine tests its reach by asking up to testers members to dial its address in the roster. Most of them decide.
	testers = 3
	// The first test comes firstTestAfter the first connection, unless a distant member has dialled by then.
	firstTestAfter = 500 * time.Millisecond
	// A test ends after testTime. A member dials another for it no more often than that.
	testTime = ConnectTimeout + 2*time.Second
	// A verdict is tested again once a connection belies it, and OutboundOnly in any case. The wait doubles between these.
	minTestWait = 10 * time.Second
	maxTestWait = 10 * time.Minute
	// moveWait is the least time between two tests of all connections.
	moveWait = 3 * time.Second
)

var errTested = errors.New("the dial was only a test")

// reach finds out whether this machine can be dialled, and when its outside address has changed.
type reach struct {
	core             *Core
	state            atomic.Uint32 // a Reach
	alarm, moveAlarm *alarm

	mu sync.Mutex
	// doubted says that a test is wanted, which may begin at nextTest.
	doubted  bool
	nextTest time.Duration
	wait     time.Duration
	// endsAt is when the test under way does, or zero. asked has the members that have yet to report, and lead is those
	// that got through less those that did not.
	endsAt        time.Duration
	asked         []*link
	lead, reports int
	applied       Reach // the verdict that the connections were last fitted to

	seenAs  netip.Addr // the latest address that this machine is said to have moved to
	movedAt time.Duration
}

func (r *reach) init(m *Core) {
	r.core, r.alarm, r.moveAlarm, r.movedAt = m, m.newAlarm(r.ring), m.newAlarm(r.testConnections), -moveWait
}

func (r *reach) verdict() Reach {
	if r.core.table.Load().unlisted {
		return OutboundOnly
	}
	return Reach(r.state.Load())
}

// connectedLocked learns from a link's new connection. One from nearby may have come from behind the same router.
func (r *reach) connectedLocked(c *Conn, now time.Duration) {
	_, from := c.stream.Addrs()
	accepted := !c.dialled && c.circuit == nil
	r.mu.Lock()
	defer r.mu.Unlock()
	switch is := r.verdict(); {
	case is == Untested && accepted && (from.IsLoopback() || c.link.roundTrip() >= farTrip):
		r.state.Store(uint32(Dialable))
		r.doubted = false
	case is == Untested, is == OutboundOnly && accepted, is == Dialable && !c.dialled && !accepted:
		r.doubted = true
	case is == r.applied:
		return
	}
	r.alarm.by(now, now+firstTestAfter)
}

// doubt has the verdict tested again.
func (r *reach) doubt(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.doubted, r.wait, r.nextTest = true, 0, now+testTime // by when the members have the roster
	r.alarm.by(now, now)
}

func (r *reach) ring(now time.Duration) {
	m := r.core
	ask, changed := r.step(now)
	for _, l := range ask {
		l.withSession(func(s *session) { s.writeLocked(controlKind, forHandshake, appendChunk(nil, dialMeChunk, nil)) })
	}
	if changed {
		m.eachSession((*session).keepAliveLocked)
		m.homes.alarm.by(now, now)
		if r.verdict() == OutboundOnly {
			m.cfg.Log.Info("other members cannot dial this machine, so it dials them, and uses relays")
		}
	}
}

// step ends or begins a test, if that is due. It returns whom to ask, and whether the verdict has changed.
func (r *reach) step(now time.Duration) (ask []*link, changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.endsAt != 0 && now >= r.endsAt {
		r.endsAt, r.asked, r.nextTest = 0, nil, now
		if r.doubted = r.reports == 0 || r.lead < 0; r.reports > 0 {
			r.state.Store(uint32(Dialable + Reach(bit(r.lead < 0))))
			r.wait = min(max(2*r.wait, minTestWait), maxTestWait)
			r.nextTest += r.wait
		}
	}
	switch {
	case r.endsAt != 0:
		r.alarm.by(now, r.endsAt)
	case !r.doubted || r.core.table.Load().unlisted:
	case now < r.nextTest:
		r.alarm.by(now, r.nextTest)
	default:
		ask = r.core.anyOf(testers, (*link).isTester)
		if len(ask) > 0 || r.verdict() != Untested { // otherwise the next connection sets the alarm
			r.endsAt, r.asked, r.lead, r.reports = now+testTime, slices.Clone(ask), 0, 0
			r.alarm.by(now, r.endsAt)
		}
	}
	changed, r.applied = r.applied != r.verdict(), r.verdict()
	return ask, changed
}

func (l *link) isTester() bool {
	return l.state() == wire.Up && !l.relayed.Load()
}

func (r *reach) takeReport(from *link, reached bool, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.asked, from)
	if i < 0 || !reached && from.server.Load().slow() { // a dial that meets a full queue shows nothing
		return
	}
	r.asked, r.lead, r.reports = slices.Delete(r.asked, i, i+1), r.lead+2*int(bit(reached))-1, r.reports+1
	if len(r.asked) == 0 || max(r.lead, -r.lead) > len(r.asked) {
		r.endsAt = now
		r.alarm.by(now, now)
	}
}

// keepAliveLocked spares a machine that can be dialled the probes that keep a router's mappings.
func (s *session) keepAliveLocked() {
	if c := s.conn; c.dialled && s.core.reach.verdict() == Dialable {
		long := min(time.Duration(s.core.table.Load().roster.Slots())*keepAlivePerMember, longestKeepAlive)
		c.stream.KeepAlive(max(long, dialableKeepAlive), max(long, AckTimeout))
	} else if c.dialled {
		c.stream.KeepAlive(KeepAlive, AckTimeout)
	}
}

func (s *session) receiveOfReach(t chunkType, value []byte, now time.Duration) bool {
	switch t {
	case dialMeChunk:
		s.dialBack(now)
	case dialledChunk:
		r := wire.NewReader(value)
		s.core.reach.takeReport(s.link, r.Bool(), now)
	default:
		var is standing
		f := wire.NewFields(value)
		for f.Next() {
			is.read(&f)
		}
		s.link.mu.Lock()
		defer s.link.mu.Unlock()
		if s.conn.cause == nil {
			if is.poorRate != s.conn.peer.poorRate {
				s.link.uplink.Store(uint64(newLoad(is.poorRate, 0, now)))
			}
			s.conn.peer.standing = is
			s.link.publishLocked(now)
			s.nextTrial = 0 // there may be a new way
			s.tryLocked(now)
		}
		return !errors.Is(f.Err(), wire.ErrMalformed)
	}
	return true
}

// dialBack dials the peer's address in the roster, and no other, and tells the peer whether its key answered there.
func (s *session) dialBack(now time.Duration) {
	l := s.link
	l.mu.Lock()
	due := now >= l.nextDialBack
	if due {
		l.nextDialBack = now + testTime
	}
	l.mu.Unlock()
	if machine, ok := s.core.table.Load().roster.Machine(l.id); ok && due {
		s.core.runErrand(machine, &errand{test: true, done: func(_ uint64, err error) {
			l.mu.Lock()
			defer l.mu.Unlock()
			s.writeLocked(controlKind, forHandshake, appendChunk(nil, dialledChunk, nil, bit(errors.Is(err, errTested))))
		}})
	}
}

// seenElsewhere takes the address that a peer sees this machine at, which is another than at their last connection.
func (r *reach) seenElsewhere(addr netip.Addr, now time.Duration) {
	r.mu.Lock()
	news := addr != r.seenAs && now-r.movedAt >= moveWait
	r.seenAs = addr
	if r.mu.Unlock(); news {
		r.suspectMove(now)
	}
}

// suspectMove has every connection tested. If a router has a new address they are all dead, and an idle one would not show it.
func (r *reach) suspectMove(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moveAlarm.by(now, max(now, r.movedAt+moveWait))
}

func (r *reach) testConnections(now time.Duration) {
	r.mu.Lock()
	r.movedAt = now
	r.mu.Unlock()
	r.core.eachSession(func(s *session) {
		if s.conn.circuit == nil {
			s.nudgeLocked()
		}
	})
}
