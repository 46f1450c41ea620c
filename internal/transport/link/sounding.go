package link

import (
	"cmp"
	"slices"
	"time"
)

// sounding is one pair of pings, by which the gauge learns of the queue in front of the uplink.
type sounding struct {
	at, took time.Duration // took is how long the sending did, or never until that is known
	total    int64         // of the history, then
	awaited  [2]*link      // whose pongs have yet to come
	wait     time.Duration // the least so far
	doubled  bool          // its pings went on the streams too
	heldTo   float64       // the rate that was found, if that had been holding bytes back for burstTime
}

// count notes bytes that leave, and has a sounding taken if it would show something.
func (g *gauge) count(now time.Duration, bytes int, queued bool) {
	g.sent.add(now, bytes)
	g.heldSince = cmp.Or(g.heldSince, now) * time.Duration(bit(queued))
	last, recent := &g.soundings[0], g.sent.within(now, burstTime)
	isBurst := queued || recent >= minBurst && (g.uneasy || float64(recent) > g.carried*burstTime.Seconds() && !g.presumesRoom())
	if isBurst {
		g.burstAt = now
	}
	since := now - last.at
	if isBurst && since >= burstTime && g.sent.total-last.total >= minBurst ||
		since >= routineEvery && (recent >= minBurst || g.burstAt != 0 && now-g.burstAt < activeFor) {
		g.alarm.by(now, now+time.Millisecond) // by when the rest of the burst has left
	}
}

// sound takes a sounding.
func (p *pacer) sound(now time.Duration) {
	g := &p.gauge
	p.mu.Lock()
	if last := g.soundings[0]; last.unanswered() && now-last.at >= routineEvery {
		g.uneasy = true
	}
	blind := g.isBlind(now)
	doubled := blind && !g.blocked
	if doubled && now >= g.noise.trustAt && !g.presumesRoom() {
		g.cutBlindly(now)
		p.applyLocked()
	}
	if age := now - g.chosenAt; g.chosenAt == 0 || blind || age >= referencesFor || age >= routineEvery && (len(g.references) < 2 || g.halfAnswered > recentSoundings) {
		if fresh := p.core.nearest(2, (*link).isReference); len(fresh) > 0 {
			g.references = fresh
		}
		g.chosenAt, g.halfAnswered = now, 0
	}
	now = p.core.now().Truncate(time.Microsecond)
	copy(g.soundings[1:], g.soundings[:])
	g.soundings[0] = sounding{at: now, took: never, total: g.sent.total, wait: never, doubled: doubled}
	if g.heldSince != 0 && now-max(g.heldSince, g.emptyAt, g.changedAt) >= burstTime {
		g.soundings[0].heldTo = g.found
	}
	copy(g.soundings[0].awaited[:], g.references)
	references := g.references
	if now-g.burstAt < burstTime && len(references) > 0 { // the queue may be too full for this one
		g.alarm.by(now, now+burstTime)
	}
	p.mu.Unlock()

	for _, l := range references {
		l.withSession(func(s *session) {
			if s.pingLocked(now); doubled {
				s.pingByStreamLocked(now)
			}
		})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := g.soundingAt(now); s != nil {
		if s.took = p.core.now() - now; s.took > calmWait { // it can show nothing, and must not pass for lost
			s.awaited = [2]*link{}
		}
	}
}

// cutBlindly follows the loss of many soundings. If the least rate has not cured that, it is no queue that loses them.
func (g *gauge) cutBlindly(now time.Duration) {
	if g.found == minRate {
		g.found, g.blocked = 0, true
		return
	}
	sent := g.sent.within(now, time.Second)
	g.floor = 0
	g.lower(now, 0, float64(sent), sent, deepestCut)
}

// takeCalmStream takes the time of a ping that met no queue on a stream. If its datagrams were lost beside it, they are blocked.
func (p *pacer) takeCalmStream(sent time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.gauge.soundingAt(sent); s != nil && s.doubled && s.unanswered() {
		p.gauge.found, p.gauge.blocked = 0, true
		p.applyLocked()
	}
}

// doubtRate follows a reply that was dropped as late. What is dropped causes no sounding, so a rate that none has lately tested is raised until one does.
func (p *pacer) doubtRate(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if g := &p.gauge; g.found != 0 && now-max(g.aged, g.cutAt) >= activeFor {
		g.loosen()
		p.applyLocked()
	}
}

// distrustWaits follows a halt of this process. What carries its packets may be as short of CPU, and they then wait whatever the rate.
func (p *pacer) distrustWaits(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gauge.noise.trustAt = now + distrust
}

func (l *link) isReference() bool {
	return l.roundTrip() >= nearTrip && l.reachable.Load() && l.proven.Load()
}

func (s sounding) complete() bool { return s.awaited == [2]*link{} }

func (s sounding) unanswered() bool { return s.wait == never && !s.complete() }

func (g *gauge) soundingAt(at time.Duration) *sounding {
	if i := slices.IndexFunc(g.soundings[:], func(s sounding) bool { return s.at == at }); i >= 0 {
		return &g.soundings[i]
	}
	return nil
}

// takeReading takes the wait of a ping, which may be of a sounding.
func (p *pacer) takeReading(now time.Duration, from *link, sent, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := &p.gauge
	g.blocked = false
	s := g.soundingAt(sent)
	if s == nil || s.took > calmWait || !slices.Contains(s.awaited[:], from) || now-sent > historyTime-lookBack {
		return
	}
	s.awaited[slices.Index(s.awaited[:], from)], s.wait = nil, min(s.wait, wait)
	if s.wait < calmWait || g.lossesBefore(s).last { // either shows the uplink itself
		s.awaited = [2]*link{}
	}
	if s.complete() {
		// A long queue is left to empty. The next soundings then show the least delay, and count no bytes that were dropped.
		if g.judge(now, s); g.cutAt == now && p.busyUntil > now && (s.wait >= 2*queuedWait || s.wait < queuedWait) {
			p.busyUntil += min(max(s.wait, 2*queuedWait), lookBack/2)
			g.emptyAt = p.busyUntil - headStart
		}
		p.applyLocked()
		g.halfAnswered = 0
	} else {
		g.halfAnswered++
	}
}

func (p *pacer) applyLocked() {
	limit, found := p.core.cfg.Uplink, int64(p.gauge.found)
	rate := min(cmp.Or(limit, found), cmp.Or(found, limit))
	mended := isPoor(p.rate.Swap(rate)) && !isPoor(rate)
	if announced := p.core.standing.Load().poorRate; mended || poorRate(announced, rate) != announced {
		now := p.core.now()
		p.core.herald.alarm.by(now, now+routineEvery) // by when the rate has settled
	}
}

// isBlind reports whether many soundings since the last cut have long had no answer, and no later one has had any.
func (g *gauge) isBlind(now time.Duration) bool {
	lost := 0
	for _, s := range g.soundings {
		if !s.unanswered() || s.at <= g.cutAt || now-s.at > historyTime {
			break
		}
		lost += int(bit(now-s.at > s.awaited[0].roundTrip()+lookBack))
	}
	return lost >= recentSoundings
}

// losses is what the soundings shortly before one show. Their pongs would have come before its own.
type losses struct {
	runs     int     // of those with no answer
	last     bool    // the very last is among them
	answered float64 // the share that had one
}

func (g *gauge) lossesBefore(s *sounding) (l losses) {
	seen, lost, inRun := 0, 0, false
	for _, earlier := range g.soundings {
		if earlier.at >= s.at || earlier.at <= g.cutAt || s.at-earlier.at > historyTime || seen == recentSoundings {
			continue
		}
		if earlier.unanswered() {
			l.runs, l.last, lost = l.runs+int(bit(!inRun)), l.last || seen == 0, lost+1
		}
		inRun, seen = earlier.unanswered(), seen+1
	}
	l.answered = 1 - float64(lost)/float64(max(seen+1, recentSoundings/2))
	return l
}
