package link

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

// A server is a host at which the roster has several machines, with crowdedFrom links or more among them. They share its
// network. When that is slow, each of those links would by itself retry, write to its stream, lose that and dial again: twenty
// packets in place of one, which keep the network full for good. So the links to a server pool what they learn of it, and
// send less while it is slow. journal/jams.md has the measurements.
const (
	crowdedFrom = 1000

	// An answer is prompt if it takes at most promptWithin beyond the least round trip, and passable within passableWithin.
	promptWithin   = 150 * time.Millisecond
	passableWithin = 500 * time.Millisecond
	// A process that is behind itself waits up to longestExcuse more for one.
	longestExcuse = time.Second
	// A jam ends with a prompt answer, so that the queue empties first. A part in lenience of its age is allowed too, up
	// to a passable answer, since the queue may be of other people's traffic.
	lenience = 50
	// assumedTrip is the least round trip until one is measured. Each answer that is not prompt adds tripCreep, since the route may have changed.
	assumedTrip = 400 * time.Millisecond
	tripCreep   = time.Millisecond

	// freeMisses is how many requests may be tried again between two prompt answers.
	freeMisses = 2
	// A server in doubt is pinged once, after doubtPingAfter. A jammed one is pinged ever more seldom, up to an interval in proportion to the alliance.
	doubtPingAfter    = 400 * time.Millisecond
	pingWaitPerMember = 4 * time.Millisecond
	// A server that is found by a dial has so many others tested at once, in case the fault was at this end.
	wakesOthers = 4
)

// condition is what is known of the way to a server.
type condition uint32

const (
	flowing condition = iota
	// inDoubt: something is unanswered, and no passable answer has come since. No request moves from datagrams to a stream.
	inDoubt
	// jammed: that has lasted for longer than a passable answer takes. Streams are not written, so they do not time out, and
	// dials fail at once. Only pings go there, a rare test dial, and the first request of each link.
	jammed
)

// server is the shared state of the links to one. A nil one is always flowing.
type server struct {
	core  *Core
	links []*link
	// These are written under mu. since is when the unanswered thing left, unless the server is flowing.
	condition atomic.Uint32
	since     atomic.Int64

	mu      sync.Mutex
	least   time.Duration // round trip
	heardAt time.Duration // of the last prompt answer
	lastAt  time.Duration // of the last answer, however late
	misses  int           // the tries that were overdue since then, and the answers that were late
	timer   Timer         // of step; nil until it is first needed
	stepAt  time.Duration // when that is due
	testAt  time.Duration // when a jammed server is next dialled
	turn    int           // the link that was last pinged or tested
	dials   serverDials
}

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr) // the roster has checked it
	return host
}

// groupByServer gives each link its server, or none. It returns the servers, and how many machines are at this one's own host.
// No network lies between those.
func (m *Core) groupByServer(links []*link, ownAddr string) (servers []*server, neighbours int) {
	byHost, total := map[string][]*link{}, 0
	for _, l := range links {
		if l != nil {
			host := hostOf(l.addr)
			byHost[host], total = append(byHost[host], l), total+1
		}
	}
	own := hostOf(ownAddr)
	for _, l := range links {
		if l == nil {
			continue
		}
		var s *server
		switch host := hostOf(l.addr); {
		case len(byHost[host]) < 2 || len(byHost[host])*total < crowdedFrom || host == own:
		case l != byHost[host][0]:
			s = byHost[host][0].server.Load()
		default:
			if s = l.server.Load(); s == nil || !slices.Equal(s.links, byHost[host]) {
				s = &server{core: m, links: byHost[host], least: assumedTrip, turn: m.self.Index()}
			}
			servers = append(servers, s)
		}
		if was := l.server.Swap(s); was != s && was.is(jammed) {
			l.resume(byDatagram)
		}
	}
	return servers, len(byHost[own]) + 1
}

// watcher returns the server whose condition the session shows and obeys, or nil. The way to a peer behind NAT or a relay is another.
func (s *session) watcher() *server {
	if server := s.link.server.Load(); server != nil && s.link.reachable.Load() {
		return server
	}
	return nil
}

func (s *server) is(c condition) bool {
	if s == nil {
		return c == flowing
	}
	return condition(s.condition.Load()) == c
}

// jammedFor returns zero unless the server is jammed.
func (s *server) jammedFor() time.Duration {
	if !s.is(jammed) {
		return 0
	}
	return s.core.now() - time.Duration(s.since.Load())
}

// slow reports whether anything has been late or overdue since the last prompt answer.
func (s *server) slow() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.misses > 0 || s.is(jammed)
}

// missed takes the time at which a request left that is overdue, and reports what may be done for it. If the server has
// answered promptly since, the fault is that of one packet or one process.
func (s *server) missed(sent, now time.Duration) (mayRetry, mayStream bool) {
	if s == nil {
		return true, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heardAt > sent+s.least && !s.is(jammed) {
		return true, true
	}
	s.doubtLocked(sent, now)
	s.misses++
	return s.misses <= freeMisses, false
}

func (s *server) doubtLocked(sent, now time.Duration) {
	if s.is(flowing) {
		s.since.Store(int64(max(sent, now-doubtPingAfter)))
		s.condition.Store(uint32(inDoubt))
		s.stepInLocked(sent + doubtPingAfter - now)
	}
}

func (s *server) stepInLocked(wait time.Duration) {
	if s.stepAt = s.core.now() + max(wait, 0); s.timer == nil {
		s.timer = s.core.cfg.Host.AfterFunc(wait, s.step)
	} else {
		s.timer.Reset(wait)
	}
}

// heard takes the round trip of an answer, less the time that the peer took. With byStream it is that of a dial.
func (s *server) heard(trip, now time.Duration, by way) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastAt = now
	if s.least = min(s.least, max(trip, 0)); trip <= s.least+promptWithin {
		s.heardAt, s.misses = now, 0
	} else {
		s.least, s.misses = s.least+tripCreep, s.misses+1
	}
	switch {
	case s.is(flowing):
	case trip > s.least+passableWithin, s.is(jammed) && trip > s.least+promptWithin+s.jammedFor()/lenience:
		s.testAt = max(s.testAt, now+s.core.longestTestWait()/2) // the way is only slow, and a dial would show no more
	default:
		if s.is(jammed) {
			s.core.cfg.Host.AfterFunc(0, func() { s.resume(by) })
		}
		s.condition.Store(uint32(flowing))
		s.timer.Stop()
	}
}

func (s *server) step() {
	ping, test := s.advance()
	ping.withSession(func(session *session) { session.pingLocked(s.core.now()) })
	if test == nil {
		return
	}
	if machine, ok := s.core.table.Load().roster.Machine(test.id); ok {
		s.core.runErrand(machine, &errand{test: true, server: s, done: func(uint64, error) { s.seekWayRound(test) }})
	}
}

// advance sets the timer, and returns a link to ping and one whose peer to dial. Either may be nil.
// Such a dial finds a server that has restarted, or that datagrams do not reach.
func (s *server) advance() (ping, test *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m, now := s.core, s.core.now()
	if s.is(flowing) || m.closed.Load() || !slices.Contains(m.table.Load().servers, s) {
		return nil, nil
	}
	if late := now - s.stepAt; s.is(inDoubt) && late >= minHalt { // this process stood still, and could neither ping nor hear
		s.since.Add(int64(late))
	}
	age := now - time.Duration(s.since.Load())
	if s.is(inDoubt) && s.excusesLocked(age, now) {
		s.stepInLocked(minHalt)
		return nil, nil
	}
	ping = s.nextLocked(func(l *link) bool { return l.reachable.Load() && l.proven.Load() })
	if left := s.least + passableWithin - age; left > 0 && s.is(inDoubt) {
		s.stepInLocked(left)
		return ping, nil
	}
	if s.is(inDoubt) || now >= s.testAt {
		wait := m.longestTestWait()
		if s.is(inDoubt) { // the first test is as soon as the alliance's size allows, in case only datagrams are blocked
			wait = m.longestIdleWait()
		}
		if ping == nil {
			wait = min(wait, max(age, ConnectTimeout))
		}
		if s.testAt = now + m.random.within(wait); s.is(inDoubt) {
			m.jams.Add(1)
		} else {
			test = s.nextLocked(func(l *link) bool { return !l.outboundOnly.Load() })
		}
	}
	s.condition.Store(uint32(jammed))
	s.stepInLocked(m.random.within(max(min(age, time.Duration(m.table.Load().roster.Slots())*pingWaitPerMember), doubtPingAfter)))
	return ping, test
}

// excusesLocked reports whether a server that has been silent for too long is given more time, since this process is behind and its answer may be here.
func (s *server) excusesLocked(age, now time.Duration) bool {
	m, over := s.core, age-s.least-passableWithin
	return over >= 0 && over < longestExcuse && (now-s.stepAt >= minHalt || m.Lag() >= minHalt || m.cfg.Port != nil && m.cfg.Port.Unread())
}

func (m *Core) longestTestWait() time.Duration { return max(m.longestIdleWait(), 2*ConnectTimeout) }

// nextLocked takes the links that suit in turn, and returns nil if none does.
func (s *server) nextLocked(suits func(*link) bool) *link {
	for range s.links {
		if s.turn = (s.turn + 1) % len(s.links); suits(s.links[s.turn]) {
			return s.links[s.turn]
		}
	}
	return nil
}

// resume follows the end of a jam.
func (s *server) resume(by way) {
	for _, l := range s.links {
		l.resume(by)
	}
	if by != byStream {
		return
	}
	for _, l := range s.core.anyOf(wakesOthers, func(l *link) bool { return l.server.Load().is(jammed) }) {
		l.server.Load().testNow()
	}
}

func (s *server) testNow() {
	if s.is(jammed) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.testAt = 0
		s.stepInLocked(0)
	}
}

// resume sends what a jam has held back. If a dial found the server where pings did not, the link's datagrams need a new trial.
func (l *link) resume(by way) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spared.Store(false)
	if s := l.sessionLocked(); s != nil {
		if s.unanswered = 0; by == byStream {
			l.proven.Store(false)
		}
		l.conn.awaitTurnLocked(l.core.now())
	} else if l.state() == wire.Down {
		l.dialLocked(firm)
	}
}

// heldLocked reports whether the stream must not be written just now. The first time, the peer is pinged, since the
// server's silence may be only that of its other processes.
func (c *Conn) heldLocked(now time.Duration) bool {
	s := c.session
	if s == nil || !s.watcher().is(jammed) || !c.link.proven.Load() {
		return false
	}
	if !c.link.spared.Swap(true) {
		s.pingLocked(now)
	}
	return true
}

// sparedFor returns how long the peer's server has been jammed, if this link too has had no answer, and otherwise zero.
func (l *link) sparedFor() time.Duration {
	if !l.spared.Load() {
		return 0
	}
	return l.server.Load().jammedFor()
}

// sheds reports whether a message is dropped for a jam: a request once that has outlasted its deadline, and
// anything once the stream would have timed out.
func (l *link) sheds(out *message) bool {
	jam := l.sparedFor()
	return jam >= AckTimeout || out.role == isRequest && out.within != 0 && jam > out.within
}
