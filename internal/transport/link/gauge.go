package link

import (
	"cmp"
	"math"
	"time"
)

// The gauge finds the uplink's rate. After a burst it takes a sounding: it pings two near members with good lines, whose
// pongs say when the pings arrived. The excess of that delay over the least seen is how long the pings waited behind the burst.
// The lesser of the two counts, since only the uplink is on the way to both.
//
// If B bytes left in the time T before a ping that waited W, the line carries at least B/(T+W). If the ping waited at all,
// the line was busy throughout some such time, so the highest of those quotients is its rate.
//
// A busy CPU cannot pass for a queue. Arrivals are timed by the peer's kernel, and the time that this process took to send is taken off the wait.
const (
	// A burst is minBurst bytes within burstTime. Soundings are at least that far apart in both.
	minBurst  = 6 << 10
	burstTime = 50 * time.Millisecond
	// For activeFor after a burst there is also one every routineEvery, which keeps the least delays fresh.
	activeFor    = 10 * time.Second
	routineEvery = 2 * time.Second

	// A wait under calmWait shows that the line has room, and the rate may rise to growth times what it has just carried.
	calmWait = 15 * time.Millisecond
	growth   = 1.25
	// After cautiousRaises with no cut, it grows twice as fast.
	cautiousRaises = 5
	// A wait of queuedWait shows that it has none. The rate then becomes drain times what the line carried, which empties its queue.
	// A satellite's handover adds 20 ms.
	queuedWait = 30 * time.Millisecond
	drain      = 0.9
	// One sounding takes the rate, and what the line is known to have carried, down to no less than deepestCut of itself.
	deepestCut = 0.6
	// But it leaves them at no more than maxDoubt times what it shows.
	maxDoubt = 4
	// A wait that a cut does not cure is a longer route, or other people's traffic. Unless it grows by half, it causes no other
	// cut for cutAgainAfter. And waits alone take the rate only slowly under leastShare of the most that the line has carried.
	cutAgainAfter = 2 * time.Second
	leastShare    = 0.2
	// A full queue drops pings too, and the rate then falls further, by the share of the last recentSoundings that had no answer.
	// It falls even with no wait once lostSoundings of them had none. A satellite's handover loses two or three in a row, so those count as one.
	lostSoundings   = 2
	recentSoundings = 8
	// A wait is explained by what left in the last lookBack, at most.
	lookBack = 600 * time.Millisecond

	// One wait may be no queue at all (noise.go), so the first cut is to no less than firstRate.
	firstRate = 250e3

	// In memoryTime, what the line is known to have carried falls by a factor of e, and a rate that meets no queue rises as much.
	memoryTime = 2 * time.Minute
	// Rates are found between these, in bytes a second. Above maxRate there is no limit.
	minRate = 16e3
	maxRate = 125e6

	// referencesFor is how long the same two members are pinged.
	referencesFor = 30 * time.Second
)

// gauge is guarded by pacer.mu.
type gauge struct {
	alarm  *alarm // takes a sounding
	credit *lossCredit
	sent   history
	// found is the rate, or zero. carried is the most that the line has lately carried with no queue.
	found, carried float64
	floor          float64       // see leastShare
	aged           time.Duration // when those two last were
	noise          noise
	changedAt      time.Duration // when found was last raised
	cutAt          time.Duration // when found was last lowered
	cutFor         time.Duration // the wait that caused that, or zero if the line has been calm since
	raises         int           // since that cut, of a rate that was in full use
	emptyAt        time.Duration // when the last pause for the line's queue ended
	heldSince      time.Duration // from when all that has left had to wait its turn, or zero
	uneasy         bool          // the last sounding met a queue, or the one before was lost
	sure           bool          // the limit has shown itself by more than waits: see presumesRoom
	blocked        bool          // no pong has come since the least rate failed to bring any
	burstAt        time.Duration // when the last burst was, or zero

	soundings    [40]sounding // the latest first
	references   []*link
	halfAnswered int // the soundings in a row that wait for their second pong
	chosenAt     time.Duration
}

func (g *gauge) judge(now time.Duration, s *sounding) {
	fade := math.Exp(-min(now-g.aged, memoryTime).Seconds() / memoryTime.Seconds())
	g.found, g.carried, g.aged = g.found/fade, g.carried*fade, now
	lost := g.lossesBefore(s)
	g.noise.read(now, s.wait)
	allowed := g.noise.allowance(now)
	wait, longest := s.wait-s.took-allowed, min(s.at-g.emptyAt, lookBack)
	g.uneasy = wait >= queuedWait || lost.last
	g.sure = g.sure && g.found != 0 || now >= g.noise.trustAt && (lost.last || now < g.noise.undoFrom)
	switch held := g.heldUp(s); {
	case g.presumesRoom():
		g.found, g.cutFor, g.noise.cutAt = 0, 0, 0
	case held-allowed >= queuedWait && lost.answered > drain*drain && now >= g.noise.undoFrom:
		g.found, g.cutAt, g.cutFor = g.noise.undo(now, held, g.found), now, 0
	case s.at <= g.cutAt:
	case wait >= calmWait && lost.answered > drain*drain && g.noise.explains(now, s, g.found):
		g.found, g.cutAt, g.cutFor = g.noise.undo(now, s.wait, g.found), now, 0
	case g.uneasy && now < g.noise.trustAt:
	case wait >= queuedWait && (lost.last || wait > g.cutFor*3/2 || now-g.cutAt >= cutAgainAfter):
		rate, bytes := g.sent.fastest(s, wait, 0, min(8*wait, longest))
		g.lower(now, wait, rate, bytes, lost.answered)
	case lost.last && lost.runs >= lostSoundings:
		rate, bytes := g.sent.fastest(s, 0, min(2*burstTime, longest), min(4*burstTime, longest))
		g.lower(now, 0, rate, bytes, max(lost.answered, deepestCut))
	case s.wait-allowed < calmWait && !lost.last:
		rate, _ := g.sent.fastest(s, s.wait, burstTime, burstTime)
		if g.carried, g.floor, g.cutFor = max(g.carried, rate), max(g.floor*fade, rate*leastShare), 0; g.found != 0 {
			// A process that is short of CPU sends far less than its rate, however much waits.
			g.raise(now, max(rate, s.heldTo))
		}
		g.noise.calm(now, min(rate, s.heldTo))
	}
	if g.found > maxRate {
		g.found = 0
	}
}

// presumesRoom reports whether waits are taken for stalls. So they are on a network that loses nothing, until a ping is lost
// or their steadiness shows a queue that stands.
func (g *gauge) presumesRoom() bool { return !g.sure && g.credit.lossless() }

// raise takes a rate at which bytes met no queue.
func (g *gauge) raise(now time.Duration, rate float64) {
	if g.raises += int(bit(rate > drain*g.found)); g.raises > cautiousRaises {
		rate *= growth
	}
	if growth*rate > g.found {
		g.found, g.changedAt = growth*rate, now
	}
}

// lower takes the rate at which some bytes met a queue, and the share of them that it is thought to have let through.
func (g *gauge) lower(now, wait time.Duration, rate float64, bytes int64, delivered float64) {
	if bytes < minBurst/2 { // so the queue is not of this machine's making
		return
	}
	// What the line is remembered to have carried softens a cut. But the line may have changed, and bytes that a socket took may not have left at once.
	rate = drain * min(rate, cmp.Or(g.found, maxRate))
	most := maxDoubt * rate
	if delivered < drain*drain {
		most = rate
	}
	g.carried, g.floor, g.raises = min(g.carried*deepestCut, most), min(g.floor*drain, most), 0
	least := minRate
	if g.found == 0 {
		least = firstRate
	}
	g.found, g.cutAt, g.cutFor = max(delivered*max(rate, min(deepestCut*g.found, maxDoubt*rate), g.carried, g.floor), least), now, wait
	g.noise.cut(now, g.found, delivered < fullShare)
}
