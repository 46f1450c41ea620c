package gossip

import (
	"math"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
)

// Frames and pulls are sent at the ticks of three rounds. Each round is a multiple of the fast one, so that one wake-up
// serves every link. Pulls and pushes of pressing versions wait at most for the fast round, other pushes of versions
// and pressing notices for the middle one, and everything else for the slow one.
const (
	fastRound   = 350 * time.Millisecond
	middleRound = 2 * fastRound
	slowRound   = 2 * middleRound
	never       = time.Duration(math.MaxInt64)
	// sweepEvery is how long a link takes to repeat a notice of every origin.
	sweepEvery = time.Minute
)

// haste says under which condition a frame may be sent before its round.
type haste uint8

const (
	noHaste haste = iota
	ifIdle        // it has a version: send it now if the network is idle
	ifAtAll       // it has a pressing version: send it now if the network is idle or hastyFrames allows
)

var (
	// idleVersions measures how busy the network is. Each version that is pushed to this node takes one token, and the
	// network counts as idle while the bucket is at least half full.
	idleVersions = ratelimit.Limit{PerSecond: 8, Burst: 60}
	// hastyFrames limits the frames with pressing versions that are sent early while the network is busy.
	hastyFrames = ratelimit.Limit{PerSecond: 8, Burst: 40}
)

// schedule holds the times at which something is due.
type schedule struct {
	phase       time.Duration // of this node's rounds, so that nodes do not wake together
	nextRound   time.Duration // the next slow one
	nextPull    time.Duration
	nextTick    time.Duration    // when the caller was last told to call Tick; zero once it has been woken
	idle, hasty ratelimit.Bucket // under idleVersions and hastyFrames
}

// onRound returns the first tick of a round that comes after t.
func (s *schedule) onRound(t, round time.Duration) time.Duration {
	return t + round - (t+s.phase)%round
}

// hurry makes l's next frame leave before the slow round.
func (g *Gossip) hurry(l *link, h haste) {
	round := middleRound
	if h == ifAtAll {
		round = fastRound
	}
	l.due, l.haste = min(l.due, g.onRound(g.now.Mono, round)), max(l.haste, h)
}

// startRound begins a slow round if one is due, and reports whether it was.
func (g *Gossip) startRound() bool {
	now := g.now.Mono
	if now < g.nextRound {
		return false
	}
	// If this node was paused, it could not hear its neighbours, so that time does not count as their silence.
	if g.nextRound > 0 && now-g.nextRound > slowRound {
		for _, l := range g.links {
			g.peer(l.id).aliveUntil += now - g.nextRound
			l.heardAt = min(l.heardAt+now-g.nextRound, now)
		}
	}
	g.nextRound = g.onRound(now, slowRound)
	g.choose(true)
	g.renewClocks()
	g.assignRoles()
	g.readGauge()
	g.releaseBases()
	for _, l := range g.links {
		for range 1 + len(g.origins)/int(sweepEvery/slowRound) {
			l.sweep = (l.sweep + 1) % wire.NodeID(len(g.origins))
			l.owedNotice.add(l.sweep)
		}
		if now-l.sentAt >= middleRound {
			l.due = 0
		}
	}
	return true
}

// act sends the pulls and frames that are due.
func (g *Gossip) act() {
	now := g.now.Mono
	if g.nextPull <= now {
		g.pullOverdue()
	}
	for _, l := range g.links {
		if l.due <= now ||
			l.haste >= ifIdle && idleVersions.Has(g.idle, now, idleVersions.Burst/2) ||
			l.haste == ifAtAll && hastyFrames.Take(&g.hasty, now, 1) {
			g.flush(l)
		}
		l.haste = noHaste
	}
}

func (g *Gossip) nextDue() time.Duration {
	due := min(g.nextRound, g.nextPull)
	for _, l := range g.links {
		due = min(due, l.due)
	}
	return due
}

// wakeBy makes sure of a Tick no later than t.
func (g *Gossip) wakeBy(t time.Duration) {
	if t < g.nextTick {
		g.nextTick = 0 // one request is enough until it comes
		g.cfg.Wake()
	}
}
