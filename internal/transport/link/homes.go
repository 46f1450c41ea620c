package link

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// maxHomes is how many near relays a machine calls through. One that cannot be dialled also tells its peers
	// to send envelopes through them, and so keeps its router open to them.
	maxHomes = 3
	// A call that may need more goes on to the last other relay that had a way, and then to drawnRelays at random.
	drawnRelays = 2
	allRelays   = maxHomes + 1 + drawnRelays
	// A relay in use is pinged every other watchEvery, and at each while any is silent. One is lost once it
	// has been silent at maxStrikes of those at which another answered. If none answers, the fault is likelier to be here.
	watchEvery = 400 * time.Millisecond
	maxStrikes = 3
	// reviewEvery is how often a home may give way to a much better one.
	reviewEvery = 10 * time.Second
)

var errSilentRelay = errors.New("the relay does not answer")

// homes chooses this machine's relays, and finds out soon if one is lost. It has no timer while none is in use.
type homes struct {
	core  *Core
	alarm *alarm

	mu       sync.Mutex
	chosen   []*link
	reviewed time.Duration
	calls    int   // so far, which take the homes in turn
	helper   *link // the last relay that had a way where the homes had none, or nil
	watched  []*watched
}

// watched is a relay that is pinged.
type watched struct {
	link *link
	// asked is when the first ping left that has had no pong, or zero. pinged is when the last did.
	asked, pinged time.Duration
	strikes       int
}

// distance ranks the members that could serve this one: by their round trip, and by what is known of their lines.
func (l *link) distance() time.Duration {
	const typicalBurst = 100 << 10
	return l.roundTrip() + time.Duration(bit(l.halts()))*wire.HaltTime + 10*time.Millisecond + timeAt(int64(load(l.uplink.Load()).rate()), typicalBurst)
}

// nearest returns up to n near links that suit. Chance has a part, so that neighbours do not all choose the same.
func (m *Core) nearest(n int, suits func(*link) bool) (best []*link) {
	type ranked struct {
		link *link
		rank time.Duration
	}
	var all []ranked
	for _, l := range m.linksThat(suits) {
		all = append(all, ranked{l, m.random.within(l.distance())})
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	for _, r := range all[:min(n, len(all))] {
		best = append(best, r.link)
	}
	return best
}

// anyOf returns up to n links that suit, drawn at random.
func (m *Core) anyOf(n int, suits func(*link) bool) []*link {
	all := m.linksThat(suits)
	m.random.shuffle(all)
	return all[:min(n, len(all))]
}

func (l *link) isRelay() bool {
	return l.reachable.Load() && !l.server.Load().is(jammed) && wire.Offers(l.offers.Load()).Has(wire.OffersRelay)
}

func (h *homes) isSpareLocked(l *link) bool { return l.isRelay() && !slices.Contains(h.chosen, l) }

// chooseLocked replaces homes that are gone, and now and then one that is far worse than another would be.
func (h *homes) chooseLocked(now time.Duration) {
	h.chosen = slices.DeleteFunc(h.chosen, func(l *link) bool { return !l.isRelay() })
	if len(h.chosen) == maxHomes && now-h.reviewed < reviewEvery {
		return
	}
	h.reviewed = now
	for _, l := range h.core.nearest(maxHomes, h.isSpareLocked) {
		if len(h.chosen) < maxHomes {
			h.chosen = append(h.chosen, l)
		} else if i := slices.IndexFunc(h.chosen, func(home *link) bool { return home.distance() > 2*l.distance()+farTrip }); i >= 0 {
			h.chosen[i] = l
		}
	}
}

// relaysFor returns the relays through which to call a machine, in order. After the homes come others, since a cut may part all that is near from that machine.
func (h *homes) relaysFor(to wire.MachineID, most int) (relays []*link) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.chooseLocked(h.core.now())
	h.calls++
	for i := range h.chosen {
		if l := h.chosen[(h.calls+i)%len(h.chosen)]; l.id != to {
			relays = append(relays, l)
		}
	}
	slices.SortStableFunc(relays, func(a, b *link) int { return h.strikesLocked(a) - h.strikesLocked(b) })
	if most > maxHomes {
		suits := func(l *link) bool { return l.id != to && l.isRelay() && !slices.Contains(relays, l) }
		if h.helper != nil && suits(h.helper) {
			relays = append(relays, h.helper)
		}
		relays = append(relays, h.core.anyOf(drawnRelays, suits)...)
	}
	return relays[:min(most, len(relays))]
}

// noteWay takes a relay through which a call has been accepted.
func (h *homes) noteWay(l *link) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isSpareLocked(l) {
		h.helper = l
	}
}

func (h *homes) strikesLocked(l *link) int {
	if i := slices.IndexFunc(h.watched, func(w *watched) bool { return w.link == l }); i >= 0 {
		return h.watched[i].strikes
	}
	return 0
}

// watch has a relay pinged for as long as it carries a circuit that this end called.
func (h *homes) watch(l *link, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.watchLocked(l)
	h.alarm.by(now, now+watchEvery)
}

func (h *homes) watchesLocked(l *link) bool {
	return slices.ContainsFunc(h.watched, func(w *watched) bool { return w.link == l })
}

func (h *homes) watchLocked(links ...*link) {
	for _, l := range links {
		if !h.watchesLocked(l) {
			h.watched = append(h.watched, &watched{link: l})
		}
	}
}

func (h *homes) ring(now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.core
	silent := h.strikeLocked(now)
	if silent > 0 && silent == len(h.watched) && silent <= 2*maxHomes { // another's answer would show that they are at fault
		h.watchLocked(m.nearest(1, func(l *link) bool { return l.isRelay() && !h.watchesLocked(l) })...)
	}
	var announced []*link
	outboundOnly := m.reach.verdict() == OutboundOnly
	if outboundOnly {
		h.chooseLocked(now)
		announced = h.chosen
	}
	h.watchLocked(announced...)
	h.watched = slices.DeleteFunc(h.watched, func(w *watched) bool {
		needed := silent > 0 || slices.Contains(announced, w.link)
		connected := w.link.withSession(func(s *session) {
			if needed = needed || s.callsLocked(); needed && (silent > 0 || now-w.pinged > watchEvery*3/2) {
				w.pingLocked(s, now)
			}
		})
		return !connected || !needed
	})
	m.announce(outboundOnly, announced)
	if outboundOnly || len(h.watched) > 0 {
		h.alarm.by(now, now+watchEvery)
	}
}

// pingLocked uses the stream too if datagrams may not get through. TCP then gives up on a relay that has gone, whatever the others do.
func (w *watched) pingLocked(s *session, now time.Duration) {
	if s.pingLocked(now); w.asked != 0 || !s.link.proven.Load() {
		s.pingByStreamLocked(now)
	}
	w.asked, w.pinged = cmp.Or(w.asked, now), now
}

// strikeLocked ends the connections to lost relays, and so their circuits. It returns how many relays are silent.
func (h *homes) strikeLocked(now time.Duration) int {
	var silent []*watched
	answered := false
	for _, w := range h.watched {
		w.link.withSession(func(s *session) {
			switch {
			case w.asked == 0:
			case s.ponged >= w.asked:
				w.asked, w.strikes, answered = 0, 0, true
			case now-w.asked > 2*w.link.roundTrip():
				silent = append(silent, w)
			}
		})
	}
	for _, w := range silent {
		if w.strikes += int(bit(answered)); w.strikes >= maxStrikes {
			w.link.withSession(func(s *session) { s.conn.breakLocked(errSilentRelay) })
		}
	}
	return len(silent)
}

// announce tells every peer how this machine can be reached, if that has changed.
func (m *Core) announce(outboundOnly bool, homes []*link) {
	is := standing{outboundOnly: outboundOnly}
	for _, l := range homes {
		is.homes = append(is.homes, l.id)
	}
	if was := m.standing.Load(); was.outboundOnly != is.outboundOnly || !slices.Equal(was.homes, is.homes) {
		m.changeStanding(func(s *standing) { s.outboundOnly, s.homes = is.outboundOnly, is.homes })
		m.eachSession((*session).noticeLocked)
	}
}

func (m *Core) changeStanding(change func(*standing)) {
	for {
		was := m.standing.Load()
		is := *was
		if change(&is); m.standing.CompareAndSwap(was, &is) {
			return
		}
	}
}

// noticeLocked tells the peer of this machine's standing, unless it knows.
func (s *session) noticeLocked() {
	if is := s.core.standing.Load(); s.conn.said != is {
		s.conn.said = is
		s.writeLocked(controlKind, forHandshake, appendChunk(nil, noticeChunk, is.append(nil)))
	}
}

func (m *Core) eachSession(f func(*session)) {
	for _, l := range m.table.Load().links {
		l.withSession(f)
	}
}
